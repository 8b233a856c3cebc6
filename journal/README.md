# Journal

The journal records [decisions](#decisions), [runs](#runs) and [bugs](#bugs). Each file describes the code of its time, so its package paths and
names may have changed since. [The manual](../README.md) describes the current product.

## Decisions

| Decision | Superseded by |
|---|---|
| [address-proofs](decisions/address-proofs.md): A node proves the addresses that it advertises |  |
| [answers-by-proof](decisions/answers-by-proof.md): Definitive answers need proof | [retention-floor](decisions/retention-floor.md) for the pruning rules |
| [attestation-tags](decisions/attestation-tags.md): Tags for attestations, and smaller receipt sets |  |
| [back-pressure](decisions/back-pressure.md): Back-pressure from certificates |  |
| [backfill-completeness](decisions/backfill-completeness.md): When a node may call itself complete | [full-window-backfill](decisions/full-window-backfill.md) for old rounds |
| [backfill](decisions/backfill.md): Backfill | [retention-floor](decisions/retention-floor.md) for the pruning rules |
| [budgets](decisions/budgets.md): A volunteer's traffic and disk budgets |  |
| [batch-spacing](decisions/batch-spacing.md): Spacing verification batches, and what else a member's round costs |  |
| [cpu-in-the-field](decisions/cpu-in-the-field.md): CPU time of real members and hubs |  |
| [busy-links](decisions/busy-links.md): A round on busy and slow home links |  |
| [capacity-overlay](decisions/capacity-overlay.md): An overlay that follows capacity | [tree-plan](decisions/tree-plan.md) for the relays and the release order |
| [context-owners](decisions/context-owners.md): Owners of the shared context |  |
| [control-bytes](decisions/control-bytes.md): Fewer control bytes during a round |  |
| [certificate-distribution](decisions/certificate-distribution.md): Distributing certificates and proofs | [acknowledgement-path](decisions/acknowledgement-path.md) for the routes |
| [acknowledgement-path](decisions/acknowledgement-path.md): The seal and the acknowledgement with few hubs |  |
| [certificates](decisions/certificates.md): Certificates |  |
| [chain-records](decisions/chain-records.md): Retry keys and tokens in the chain | [token-log](decisions/token-log.md) for the tokens |
| [checkpoint-format-2](decisions/checkpoint-format-2.md): Checkpoint format 2 |  |
| [checkpoints](decisions/checkpoints.md): Checkpoints | [checkpoint-format-2](decisions/checkpoint-format-2.md) for mixed versions |
| [claimed-custody](decisions/claimed-custody.md): Custody needs the registry's consent |  |
| [client-reads](decisions/client-reads.md): How a client reads |  |
| [committee-ranges](decisions/committee-ranges.md): Each committee's range of rounds |  |
| [configuration-updates](decisions/configuration-updates.md): Configuration updates | [reserved-versions](decisions/reserved-versions.md) for the rule that nodes keep the first update |
| [congested-downlinks](decisions/congested-downlinks.md): Congested downlinks |  |
| [congested-uplinks](decisions/congested-uplinks.md): Congested uplinks | [retransmission-budget](decisions/retransmission-budget.md) for copies and timeouts |
| [connections-and-cold-start](decisions/connections-and-cold-start.md): Connections and the cold start |  |
| [cpu-overload](decisions/cpu-overload.md): Overload of the CPU |  |
| [custody-advertisement](decisions/custody-advertisement.md): Keeping an advertisement from shrinking |  |
| [custody-rise-overlap](decisions/custody-rise-overlap.md): How many members must store a custody rise |  |
| [datagram-path](decisions/datagram-path.md): Datagrams for live rounds |  |
| [directory-reconciliation](decisions/directory-reconciliation.md): Directory reconciliation | [large-directory](decisions/large-directory.md) for the disk |
| [dissemination](decisions/dissemination.md): Dissemination | [tree-plan](decisions/tree-plan.md) for the trees |
| [event-loop](decisions/event-loop.md): The event loop and the Go runtime |  |
| [fair-sharing](decisions/fair-sharing.md): Sharing rounds, and listing a namespace |  |
| [fault-repair](decisions/fault-repair.md): Repair after a hub, a parent or a region fails | [hub-supervision](decisions/hub-supervision.md) for late and withholding hubs |
| [fetch-engine](decisions/fetch-engine.md): One fetch engine |  |
| [file-system-differences](decisions/file-system-differences.md): File systems that do not keep what the node assumed |  |
| [flooded-downlinks](decisions/flooded-downlinks.md): Flooded downlinks |  |
| [full-window-backfill](decisions/full-window-backfill.md): Backfill of a full window, and hard disks |  |
| [gateway](decisions/gateway.md): The gateway, cursors and bulk reads |  |
| [archive](decisions/archive.md): The archive |  |
| [handover](decisions/handover.md): A handover carries the registry and the reservations |  |
| [health](decisions/health.md): Health from progress |  |
| [home-links](decisions/home-links.md): Home links in the lab |  |
| [hostile-peers](decisions/hostile-peers.md): Hostile peers |  |
| [hub-supervision](decisions/hub-supervision.md): Late hubs, hubs that withhold, and members that lack CPU time |  |
| [identity-selection](decisions/identity-selection.md): Choosing identities that cover the columns evenly |  |
| [impossible-cases](decisions/impossible-cases.md): The eleven "impossible" bugs: a check of each argument |  |
| [invitations](decisions/invitations.md): Invitations, the roster and announced releases |  |
| [key-runs](decisions/key-runs.md): One submission log, a compact index, and key runs |  |
| [known-loss](decisions/known-loss.md): Reporting losses and stalls |  |
| [kzg-encoding](decisions/kzg-encoding.md): Encoding and rebuilding KZG rows |  |
| [kzg-floating-point](decisions/kzg-floating-point.md): KZG on the floating-point units |  |
| [kzg-fused-formulas](decisions/kzg-fused-formulas.md): Fused curve formulas, and what is left of a member's CPU time | [kzg-floating-point](decisions/kzg-floating-point.md) without IFMA |
| [kzg-rebuild](decisions/kzg-rebuild.md): Rebuilding KZG proofs without proving | [kzg-encoding](decisions/kzg-encoding.md) for the FFT decoder |
| [kzg-vectors](decisions/kzg-vectors.md): KZG verification on eight-lane vectors | [kzg-floating-point](decisions/kzg-floating-point.md) for AVX2 |
| [kzg-verification](decisions/kzg-verification.md): KZG verification on a member | [kzg-vectors](decisions/kzg-vectors.md) for the arithmetic |
| [lab-faults](decisions/lab-faults.md): Making the lab find lost rounds |  |
| [lab](decisions/lab.md): The lab's runner |  |
| [large-directory](decisions/large-directory.md): The directory at 50,000 members |  |
| [late-rounds](decisions/late-rounds.md): Rounds that are stored or sampled late |  |
| [link-emulator](decisions/link-emulator.md): The link emulator |  |
| [link-measurement](decisions/link-measurement.md): Measuring the link | [link-overload](decisions/link-overload.md) for the schedule and evaluation of probes |
| [link-overload](decisions/link-overload.md): Overloaded links | [link-state](decisions/link-state.md) for routine probes |
| [link-state](decisions/link-state.md): Round trips, probe costs and the congestion detectors |  |
| [listing-from-checkpoints](decisions/listing-from-checkpoints.md): Listing from checkpoints | [namespace-index](decisions/namespace-index.md) for the walk over all headers |
| [manual](decisions/manual.md): What the manual keeps, and what the code explains |  |
| [member-cpu](decisions/member-cpu.md): A member's CPU time |  |
| [members-machines](decisions/members-machines.md): Members' machines |  |
| [namespace-index](decisions/namespace-index.md): The namespace index |  |
| [nat-traversal](decisions/nat-traversal.md): NAT traversal | [address-proofs](decisions/address-proofs.md) for firewalls and address changes |
| [one-checker](decisions/one-checker.md): One checker, as strict as the promises |  |
| [operator-mistakes](decisions/operator-mistakes.md): Guards against operators' mistakes | [invitations](decisions/invitations.md) for the public key warning |
| [outages-and-pacing](decisions/outages-and-pacing.md): What stopped a node after an outage |  |
| [package-order](decisions/package-order.md): An order for the protocol's packages |  |
| [path-faults](decisions/path-faults.md): Faults of the network path |  |
| [peak-load](decisions/peak-load.md): Pipelining a namespace, and room to catch up |  |
| [promise-checker](decisions/promise-checker.md): The promise checker |  |
| [publisher](decisions/publisher.md): Publisher: never two headers, always on time | [publishing-machine](decisions/publishing-machine.md) for most of the design |
| [publishing-machine](decisions/publishing-machine.md): The publisher in the state machine |  |
| [receipts](decisions/receipts.md): Members verify the voters' receipts |  |
| [record-changes](decisions/record-changes.md): Spreading changed records |  |
| [reserved-versions](decisions/reserved-versions.md): Reserved versions and a fork choice | [handover](decisions/handover.md) for what an election passes on |
| [retention-floor](decisions/retention-floor.md): A committed retention floor | [retention-of-late-rounds](decisions/retention-of-late-rounds.md) for gaps and the upgrade |
| [retention-of-late-rounds](decisions/retention-of-late-rounds.md): Gaps close, and the upgrade trusts only uptime |  |
| [retransmission-budget](decisions/retransmission-budget.md): A budget for retransmissions on a congested uplink |  |
| [retries](decisions/retries.md): Publishing a retry once | [chain-records](decisions/chain-records.md) for the tentative records and their replication and [retry-keys](decisions/retry-keys.md) for the matching |
| [retry-keys](decisions/retry-keys.md): Only a key identifies a retry | [key-runs](decisions/key-runs.md) for how keys are stored |
| [safety-gaps](decisions/safety-gaps.md): Gaps that the final promise check left |  |
| [saturated-links](decisions/saturated-links.md): Saturated slow links |  |
| [seals](decisions/seals.md): Seals | [checkpoint-format-2](decisions/checkpoint-format-2.md) for mixed versions |
| [simulator](decisions/simulator.md): The simulator |  |
| [simulator-speed](decisions/simulator-speed.md): The simulator's own CPU time |  |
| [slow-cold-start](decisions/slow-cold-start.md): A cold start on slow uplinks |  |
| [slow-handshakes](decisions/slow-handshakes.md): A new node on a slow link |  |
| [slow-links](decisions/slow-links.md): Serving on a slow link |  |
| [slow-uplinks](decisions/slow-uplinks.md): Repairs where an uplink is the limit |  |
| [small-rounds](decisions/small-rounds.md): A member's CPU time in small rounds |  |
| [spot-checks](decisions/spot-checks.md): Spot checks |  |
| [state-comparison](decisions/state-comparison.md): Recovery compares state |  |
| [storage](decisions/storage.md): Segment files or Pebble | [retention-floor](decisions/retention-floor.md) for the pruning rules |
| [stragglers](decisions/stragglers.md): Repairing late chunks inside their trees |  |
| [stripe-rebuild](decisions/stripe-rebuild.md): Rebuilding stored rounds, and by stripe |  |
| [terms](decisions/terms.md): Terms |  |
| [token-log](decisions/token-log.md): A committed token log |  |
| [transport](decisions/transport.md): The transport |  |
| [tree-plan](decisions/tree-plan.md): One tree plan by capacity, with near relays |  |
| [unconfirmed-results](decisions/unconfirmed-results.md): Results that rest on silence or on a claim |  |
| [virtual-time-tests](decisions/virtual-time-tests.md): Tests of whole nodes in virtual time |  |
| [whole-window-audit](decisions/whole-window-audit.md): An audit that fails on loss | [large-directory](decisions/large-directory.md) for large networks |
| [admission-of-submissions](decisions/admission-of-submissions.md): The admission of submissions |  |
| [archive-inventory](decisions/archive-inventory.md): The archiver's inventory |  |
| [locked-votes](decisions/locked-votes.md): Locked votes |  |
| [regained-time](decisions/regained-time.md): Voters regain time from each other |  |
| [busy-hubs](decisions/busy-hubs.md): Busy hubs |  |
| [control-retries](decisions/control-retries.md): Retries of seals, receipts and certificates under load |  |
| [faults-at-peak-load](decisions/faults-at-peak-load.md): Failovers and restarts at peak load |  |
| [first-dials](decisions/first-dials.md): What a node does first after a start |  |
| [hot-column](decisions/hot-column.md): A crowd that reads one column |  |
| [open-rounds](decisions/open-rounds.md): The bound on open rounds |  |
| [partial-index-reads](decisions/partial-index-reads.md): Reading a part of an index |  |
| [rough-links](decisions/rough-links.md): Rough links |  |
| [vote-reports](decisions/vote-reports.md): Vote reports |  |
| [dated-recoveries](decisions/dated-recoveries.md): Dated recoveries |  |

## Runs

These are measurements, fault tests and reviews. Their data files and patches are beside them.

- [ci-after-the-redesigns](runs/ci-after-the-redesigns.md): CI after the seven redesigns
- [field-run-on-idle-hosts](runs/field-run-on-idle-hosts.md): 1,000 real members on hosts with spare CPU
- [field-run-of-the-planner](runs/field-run-of-the-planner.md): The new planner and seal path with 1,000 real members
- [field-runs](runs/field-runs.md): The shipped binary with 244 to 6,000 members
- [fifth-promise-check](runs/fifth-promise-check.md): Fifth promise check: lists, retries and the upgrade
- [final-promise-check](runs/final-promise-check.md): Final promise check
- [first-release-figures](runs/first-release-figures.md): Figures of the first release
- [fourth-promise-check](runs/fourth-promise-check.md): Fourth promise check
- [throughput-with-faults](runs/throughput-with-faults.md): 2 and 8 MB/s with faults, real and simulated
- [kzg-review](runs/kzg-review.md): Review of the vector KZG code
- [last-round-sweeps](runs/last-round-sweeps.md): Sweeps of the last round
- [live-path-review](runs/live-path-review.md): Review of the datagram path, the probes and the assignment
- [machine-runs](runs/machine-runs.md): Runs on separate machines
- [report-leads](runs/report-leads.md): Leads of the testers' reports
- [reproducers-after-the-redesigns](runs/reproducers-after-the-redesigns.md): The reproducers after the redesigns
- [reproducers](runs/reproducers.md): Adapted reproducers
- [review-of-the-redesigns](runs/review-of-the-redesigns.md): Review of the fixes after the redesigns
- [promise-list](runs/promise-list.md): The promises, and what asserts each
- [scale](runs/scale.md): Running at full size
- [seventh-promise-check](runs/seventh-promise-check.md): Seventh promise check: batches, gateways, archives, expiry and short rounds
- [fifty-thousand-members](runs/fifty-thousand-members.md): Simulations of 50,000 members, and a real member among them
- [where-the-time-goes](runs/where-the-time-goes.md): Where the time goes with 6,000 real and simulated members
- [earlier-figures](runs/earlier-figures.md): The figures that were not measured again on the last code
- [hard-cases](runs/hard-cases.md): Loss, jitter, shallow queues and other cases that slow a round
- [simulator-agreement](runs/simulator-agreement.md): How well the simulator agrees with real processes
- [sixth-promise-check](runs/sixth-promise-check.md): Sixth promise check: slow links on real processes
- [sweep-findings-acceptance](runs/sweep-findings-acceptance.md): Sweep findings: late acceptance and stalled backfill
- [sweep-findings-custody](runs/sweep-findings-custody.md): Sweep findings: custody
- [sweep-findings-publishing](runs/sweep-findings-publishing.md): Sweep findings in publishing
- [sweep-findings-safety](runs/sweep-findings-safety.md): The last wrong answers of the sweep
- [sweep-findings-verdicts](runs/sweep-findings-verdicts.md): Sweep findings: missed acceptance deadlines
- [slow-link-seeds](runs/slow-link-seeds.md): Slow-link seeds, traced
- [sweeps-after-the-redesigns](runs/sweeps-after-the-redesigns.md): Sweeps after the redesigns
- [test-of-entries](runs/test-of-entries.md): Test of the queue, batches and the gateway
- [test-of-outage-reports-and-budgets](runs/test-of-outage-reports-and-budgets.md): Test of outage reports, budgets, packed chunks and the last fixes
- [test-of-repairs-and-supervision](runs/test-of-repairs-and-supervision.md): Test of repairs, receipts and hub supervision
- [test-of-proofs](runs/test-of-proofs.md): Test of tags, samples, forwarding, the IFMA code and consent
- [test-of-the-index-and-the-archive](runs/test-of-the-index-and-the-archive.md): Test of the namespace index, the archive, backfill and invitations
- [test-of-receipts](runs/test-of-receipts.md): Test of receipts, custody rises, checkpoint revisions and address proofs
- [test-of-retention](runs/test-of-retention.md): Test of the retention floor
- [test-of-the-late-fixes](runs/test-of-the-late-fixes.md): A test of the last fixes of losses, and the reproducers' controls
- [test-of-tokens-and-retries](runs/test-of-tokens-and-retries.md): A test of the token log and of retries by key
- [test-of-versions-and-committees](runs/test-of-versions-and-committees.md): Test of the reserved versions and the committee ranges
- [test-reviews](runs/test-reviews.md): Reviews of tests that were changed after they failed
- [test-suite](runs/test-suite.md): Cost and stability of the test suite
- [third-promise-check](runs/third-promise-check.md): Third promise check
- [fixes-of-the-worst-bugs](runs/fixes-of-the-worst-bugs.md): The checks of the fixes after 754bae65
- [control-traffic](runs/control-traffic.md): Control traffic with slow CPUs and with a backlog
- [cpu-overload](runs/cpu-overload.md): Throughput under CPU overload
- [faults-at-peak-load](runs/faults-at-peak-load.md): Where the time goes with faults at peak load
- [field-run-under-overload](runs/field-run-under-overload.md): 2,100 real members under overload
- [heavy-reads](runs/heavy-reads.md): Heavy reads, before and after P705 and P706
- [mass-restarts](runs/mass-restarts.md): Where the time goes after a mass restart
- [overloaded-hubs](runs/overloaded-hubs.md): Overloaded hubs among 2,100 real members
- [rough-links](runs/rough-links.md): Where the time goes on rough links
- [checks-of-overload-and-speed](runs/checks-of-overload-and-speed.md): The checks of the work on overload and speed
- [checks-of-the-remaining-bugs](runs/checks-of-the-remaining-bugs.md): The checks of the fixes after af22cc40

## Bugs

A bug is open if [the known issues](../docs/known-issues.md) link to it.

| ID | Title | State |
|---|---|---|
| [H1](bugs/bug-h1-base-round-stops-publishing.md) | `--base-round` stopped publishing for good | closed |
| [H2](bugs/bug-h2-deposed-standby.md) | A deposed publisher never replaced its stalled successor | closed |
| [H3](bugs/bug-h3-registry-rotation-stops-rounds.md) | A registry key rotation stopped all rounds | closed |
| [H4](bugs/bug-h4-reads-starve-backfill.md) | H4 and P18: one fetch priority starved the others | closed |
| [H5](bugs/bug-h5-starved-namespace.md) | 64 small customers starved a larger submission | closed |
| [H6](bugs/bug-h6-failed-udp-read.md) | One failed UDP read disconnected a process | closed |
| [H7](bugs/bug-h7-update-on-full-disk.md) | A configuration update on a full disk stopped pruning | closed |
| [H8](bugs/bug-h8-partial-commit.md) | Rounds stayed pending after a transient write error | closed |
| [H9](bugs/bug-h9-read-error-ends-seal-search.md) | A round stayed pending after a transient read error | closed |
| [H10](bugs/bug-h10-read-error-loop.md) | A read error caused an endless loop | closed |
| [H11](bugs/bug-h11-lost-quorum-procedure.md) | The procedure for a lost quorum did not restore publishing | closed |
| [H12](bugs/bug-h12-forgotten-committee.md) | No election after all voters were restored | closed |
| [H13](bugs/bug-h13-interrupted-rotation.md) | An interrupted rotation could not be repeated | closed |
| [H14](bugs/bug-h14-updates-override-bootstrap-list.md) | Old updates overrode the bootstrap list | closed |
| [H15](bugs/bug-h15-replaced-bootstrap-nodes.md) | A running client depended on its bootstrap nodes | closed |
| [H16](bugs/bug-h16-follower-on-stale-members.md) | A follower stayed on three stale members | closed |
| [H17](bugs/bug-h17-silent-publisher.md) | A submission waited without limit for a silent publisher | closed |
| [H18](bugs/bug-h18-failover-deadline.md) | `publish` gave up at the start of a failover | closed |
| [H19](bugs/bug-h19-new-member-skips-disk-check.md) | A new member's `group_count` bypassed the disk check | closed |
| [H20](bugs/bug-h20-lost-segmented-writes.md) | Lost segmented writes stalled a publisher | closed |
| [H21](bugs/bug-h21-gaps-exceed-update-size.md) | Many gaps prevented a rotation | closed |
| [H22](bugs/bug-h22-damaged-updates-prevent-start.md) | A damaged update file prevented every start | closed |
| [H23](bugs/bug-h23-restored-operator-directory.md) | A restored operator directory wrote a registry that new nodes refused | closed |
| [H24](bugs/bug-h24-signals-during-blocked-pipes.md) | Commands ignored signals while a pipe blocked | closed |
| [H25](bugs/bug-h25-unstarted-members-block-the-record-check.md) | Custody stayed provisional if half of the members never started | closed |
| [H26](bugs/bug-h26-earlier-network.md) | Publishers released nothing after meeting an earlier network | closed |
| [H27](bugs/bug-h27-transient-read-errors.md) | Brief read errors left intact rounds unavailable | closed |
| [H28](bugs/bug-h28-committee-change-with-failed-disks.md) | A registry change stopped all rounds while voters could not write | closed |
| [H29](bugs/bug-h29-removed-publisher.md) | A removed publisher blocked its standby | closed |
| [H30](bugs/bug-h30-hanging-publisher-disk.md) | A hanging disk left submissions unanswered | closed |
| [H31](bugs/bug-h31-failed-registry-write-in-rotation.md) | A failed write of the registry broke a rotation | closed |
| [H32](bugs/bug-h32-committee-without-election-margin.md) | A committee took over without a margin for elections | closed |
| [H33](bugs/bug-h33-revoked-publisher-votes.md) | A key rotation turned the other publishers into voters | closed |
| [H34](bugs/bug-h34-inconclusive-reply.md) | A follower exited after a timeout | closed |
| [H35](bugs/bug-h35-one-member-blocks-seals.md) | One stopped member with many columns prevented every seal | closed |
| [H36](bugs/bug-h36-volunteers-lock-out-clients.md) | Unregistered volunteers locked out clients and the operator | closed |
| [H37](bugs/bug-h37-election-with-full-disks.md) | No election while two fifths of the voters had full disks | closed |
| [H38](bugs/bug-h38-intact-disk-awaits-lost-round.md) | A publisher with all its keys refused data for an hour | closed |
| [H39](bugs/bug-h39-base-of-a-retired-committee.md) | A base before changes of the committee stopped publishing | closed |
| [H40](bugs/bug-h40-unreadable-vote.md) | A voter with an unreadable vote never voted again | closed |
| [H41](bugs/bug-h41-quarantined-newest-log.md) | Rounds that returned from a quarantine stayed invisible | closed |
| [H42](bugs/bug-h42-slow-publisher-disk.md) | A publisher with a slow disk kept its term beside a healthy standby | closed |
| [H43](bugs/bug-h43-wait-for-lost-rounds.md) | The wait for lost rounds had no documented end or remedy | closed |
| [H49](bugs/bug-h49-longer-interval-with-unstarted-members.md) | A longer interval was refused while most members had not started | closed |
| [H50](bugs/bug-h50-idle-pipe-hides-error.md) | `publish -` withheld its error while the pipe was idle | closed |
| [H51](bugs/bug-h51-slow-directory-fails-update.md) | `network update` failed if the directory took over 3 s | closed |
| [H52](bugs/bug-h52-rotation-keeps-first-directory.md) | A key rotation never asked voters that its first directory lacked | closed |
| [H53](bugs/bug-h53-rise-before-the-first-round.md) | A custody rise before round 1 skipped the disk check | closed |
| [H54](bugs/bug-h54-devnet-ready-before-election.md) | A devnet reported readiness before its first election | closed |
| [H55](bugs/bug-h55-unregistered-node-stays-pending.md) | An unregistered node's rounds stayed pending | closed |
| [H56](bugs/bug-h56-scan-starves-the-network.md) | A forged round number made busy nodes stop answering | closed |
| [H57](bugs/bug-h57-snapshot-outgrows-vote-reserve.md) | Voters with full disks block every election once the token table grows | closed |
| [H58](bugs/bug-h58-standby-awaits-upgraded-leader.md) | A standby awaited a former leader that had committed its table | closed |
| [H59](bugs/bug-h59-full-disks-stop-terms-and-rotations.md) | Full disks stopped a new term, and left a rotation suspended | closed |
| [H60](bugs/bug-h60-load-postpones-returned-round.md) | Steady load postponed the read of a returned round | closed |
| [H61](bugs/bug-h61-rotation-needs-lost-header.md) | A lost header made a key rotation fail during its suspension | closed |
| [H62](bugs/bug-h62-large-submission-blocks-others.md) | A large submission blocked all others after a lost round returned | closed |
| [H63](bugs/bug-h63-added-member-without-seat.md) | Acknowledgements stayed stopped after `registry add` | closed |
| [H64](bugs/bug-h64-missed-round-waits-for-backfill.md) | A missed round stayed pending until other members had backfilled it (fixed) | closed |
| [H65](bugs/bug-h65-interrupted-launch.md) | An interrupted `network launch` could not be repeated | closed |
| [H66](bugs/bug-h66-empty-rounds-hide-stall.md) | Empty rounds hid a stall of all data | closed |
| [H67](bugs/bug-h67-second-rotation-refuses-first-committee.md) | A second registry key rotation refused the first committee | closed |
| [H68](bugs/bug-h68-empty-rounds-undo-back-pressure.md) | A publisher on a slow link repeated a full round without end | closed |
| [H69](bugs/bug-h69-lagging-commits-postpone-committee.md) | Lagging commits postponed a committee change without limit | closed |
| [H70](bugs/bug-h70-false-refusal-after-a-full-disk.md) | A repair on a full disk gets the next start refused | closed |
| [H80](bugs/bug-h80-import-flaps-the-term.md) | Publishers exchanged the term every 1.5 s during an unconfirmed import | closed |
| [H81](bugs/bug-h81-publish-needs-writable-directories.md) | Publishing failed without a writable cache or temporary directory | closed |
| [H82](bugs/bug-h82-token-change-blocks-recovery.md) | An unfinished token change blocked a key rotation or a committee replacement | closed |
| [H83](bugs/bug-h83-retry-keys-stay-on-one-disk.md) | The idempotency keys of 0.3.0 stay on the publishers' disks | closed |
| [H90](bugs/bug-h90-receipts-without-a-term.md) | No receipts while the publishers had no term | closed |
| [H91](bugs/bug-h91-local-drop-ends-session.md) | One packet dropped by the host's own firewall ended a session | closed |
| [H92](bugs/bug-h92-record-check-awaits-second-round.md) | A record check waited for two live rounds of one term | closed |
| [H95](bugs/bug-h95-registry-after-updates-not-pulled.md) | A node does not download the registry that follows a command's updates | closed |
| [H96](bugs/bug-h96-removed-bootstrap-nodes-delay-election.md) | Removed bootstrap nodes delay the election after a replacement | closed |
| [H97](bugs/bug-h97-status-omits-awaited-receipts.md) | `status` names no old round that awaits receipts | closed |
| [H100](bugs/bug-h100-second-record-dropped.md) | A publisher's second record within a second was dropped | closed |
| [H200](bugs/bug-h200-empty-pages-starve-the-network.md) | The scan after a forged round number still starved the network | closed |
| [H241](bugs/bug-h241-forwarders-feign-progress.md) | Forwarders could reduce the durability of every round | closed |
| [L260](bugs/bug-l260-offers-beyond-the-allowance.md) | A seal does not wait for honest offers beyond the allowance | closed |
| [H260](bugs/bug-h260-rotation-after-an-old-upgrade.md) | After an upgrade from 0.2.0, a rotation warns about a round that had expired | closed |
| [L1](bugs/bug-l1-rotation-hides-round.md) | A key rotation made an accepted round unreadable | closed |
| [L2](bugs/bug-l2-wiped-quorum-second-chain.md) | A wiped quorum started a second chain | closed |
| [L3](bugs/bug-l3-false-directory-summary.md) | One member's false summary caused early seals, or none | closed |
| [L4](bugs/bug-l4-incomplete-directory.md) | A round was sealed against a directory that lacked most custodians | closed |
| [L5](bugs/bug-l5-fourfold-clause.md) | A small network lost a round although half of each column's custodians stayed up | closed |
| [L6](bugs/bug-l6-seal-without-members.md) | A round that no member had was accepted | closed |
| [L7](bugs/bug-l7-retry-hides-reduced-durability.md) | A retry at a wiped publisher hid reduced durability | closed |
| [L8](bugs/bug-l8-hidden-reduced-durability.md) | Alt-DA and `Publish` hid reduced durability | closed |
| [L9](bugs/bug-l9-retry-after-base-round.md) | A retry was acknowledged with a reference that had been cut off | closed |
| [L10](bugs/bug-l10-few-certificate-copies.md) | At the acknowledgement, only 8 members had the certificate | closed |
| [L11](bugs/bug-l11-unrepaired-certificates.md) | Certificates and seals were never scrubbed or repaired | closed |
| [L12](bugs/bug-l12-rotation-signs-forged-checkpoint.md) | A rotation signed a forged checkpoint | closed |
| [L13](bugs/bug-l13-output-replaces-redirected-file.md) | `--output /dev/stdout` erased a redirected file | closed |
| [L14](bugs/bug-l14-acknowledged-after-expiry.md) | A slow submission was acknowledged after its start had expired | closed |
| [L15](bugs/bug-l15-unknown-superseded-round.md) | A custodian stayed unaware of an accepted, superseded round | closed |
| [L16](bugs/bug-l16-replacement-in-partition.md) | A committee replacement or a low base superseded acknowledged rounds | **open** |
| [L17](bugs/bug-l17-variant-limit.md) | With over four variants of a round, an accepted one became unrecoverable | closed |
| [L18](bugs/bug-l18-fast-clock-prunes-early.md) | A fast clock and a high round number pruned early | closed |
| [L19](bugs/bug-l19-registry-version-signed-twice.md) | Two copies signed the same registry version | closed |
| [L20](bugs/bug-l20-read-after-return.md) | A retry of `Publish` acknowledged data with a block missing | closed |
| [L21](bugs/bug-l21-unsent-base-revokes-later-rounds.md) | An unsent `--base-round` update could revoke later acknowledgements | closed |
| [L22](bugs/bug-l22-rotation-after-restore.md) | A rotation after a restore revoked acknowledged rounds | closed |
| [L23](bugs/bug-l23-election-without-incumbent.md) | An election without an incumbent superseded acknowledged rounds | closed |
| [L24](bugs/bug-l24-rotation-trusts-restored-voters.md) | A key rotation trusted a fully restored committee | closed |
| [L25](bugs/bug-l25-complete-without-certificates.md) | A backfilled node reported that it was complete without its certificates | closed |
| [L26](bugs/bug-l26-second-chain-without-seatless-members.md) | A wiped committee started a second chain while members without seats were down | closed |
| [L27](bugs/bug-l27-launch-without-updates.md) | A launch without the newest updates lost its rounds later | closed |
| [L28](bugs/bug-l28-replacement-before-committed-round.md) | A committee replacement chose a base before a committed round | closed |
| [L29](bugs/bug-l29-base-round-of-a-stale-node.md) | `--base-round` signed a superseded header | closed |
| [L30](bugs/bug-l30-node-returns-after-launch.md) | A node that returned after a launch retracted all later entries | closed |
| [L31](bugs/bug-l31-slow-clocks-prune-early.md) | Rounds stored with a slow clock were pruned early | closed |
| [L40](bugs/bug-l40-import-ignores-the-standby.md) | An upgrade from 0.3.0 dropped the tokens that only a standby had | closed |
| [L45](bugs/bug-l45-uptime-on-a-full-disk.md) | Voters with full disks lost their uptime at each restart | closed |
| [L50](bugs/bug-l50-wrong-clock-undoes-launch.md) | A wrong clock lets a lost update undo a launch | closed |
| [L51](bugs/bug-l51-offline-registry-below-lost-one.md) | A lost registry replaces one that was signed offline after a launch | closed |
| [L52](bugs/bug-l52-unreserved-registry-to-wiped-nodes.md) | Wiped bootstrap nodes take an unreserved registry | closed |
| [L53](bugs/bug-l53-silent-holder-hides-certificate.md) | A rotation takes a timeout for a missing certificate | closed |
| [L54](bugs/bug-l54-handover-carries-no-registry.md) | A handover carries no registry | closed |
| [L55](bugs/bug-l55-interrupted-rotation-undoes-registry.md) | An interrupted rotation undoes a confirmed registry change | closed |
| [L200](bugs/bug-l200-readmission-without-the-registry.md) | A restored voter counted as intact without the confirmed registry | closed |
| [P1](bugs/bug-p1-reads-on-slow-links.md) | Reads time out on slow or flooded links (open) | **open** |
| [P2](bugs/bug-p2-slow-link-deadlines.md) | Missed deadlines on slow links (partly fixed) | **open** |
| [P3](bugs/bug-p3-links-below-the-floor.md) | Links become too slow for a released round (open) | **open** |
| [P4](bugs/bug-p4-cpu-starvation.md) | Deadlines without enough CPU time (open) | **open** |
| [P5](bugs/bug-p5-publisher-dies-without-hubs.md) | Late custody if no publisher and no full-custody node supplies a column (open) | **open** |
| [P6](bugs/bug-p6-dropped-early-chunks.md) | Chunks that overtook their header were never sent again | closed |
| [P7](bugs/bug-p7-low-uplink-estimate.md) | An uplink estimate far too low after a partial partition | closed |
| [P8](bugs/bug-p8-one-way-cut.md) | A publisher that could only send delayed the failover | closed |
| [P9](bugs/bug-p9-backlog-delays-acknowledgements.md) | After a long outage, acknowledgements waited for the whole backlog | closed |
| [P10](bugs/bug-p10-slow-rebuild-of-old-rounds.md) | A wiped member rebuilt only two rounds a second | closed |
| [P11](bugs/bug-p11-timeout-on-a-full-downlink.md) | Reads failed while data arrived at the full rate | closed |
| [P12](bugs/bug-p12-slow-reader.md) | A steady slow reader was disconnected | closed |
| [P13](bugs/bug-p13-oversized-upload.md) | An oversized upload reported a connection reset | closed |
| [P14](bugs/bug-p14-operator-namespaces-exceed-queue.md) | The operator's namespaces exceeded the queue limit | closed |
| [P15](bugs/bug-p15-offline-publisher-removal.md) | An offline removal of the only publisher needed no confirmation | closed |
| [P16](bugs/bug-p16-large-stripes-close-sessions.md) | Large stripes made the publisher close its sessions | closed |
| [P17](bugs/bug-p17-wrong-clock-samples-window.md) | A wrong first clock made a node sample the whole window | closed |
| [P18](bugs/bug-p18-unobtainable-variants.md) | Unobtainable variants delayed backfill | closed |
| [P19](bugs/bug-p19-stalled-connection-deadline.md) | A stalled datagram connection lost its deadline | closed |
| [P20](bugs/bug-p20-duplicates-and-address-families.md) | Duplicate identities and IPv6-only nodes (open) | **open** |
| [P21](bugs/bug-p21-hard-links-and-upnp.md) | `init` needed hard links, and a refused UPnP mapping counted as granted | closed |
| [P22](bugs/bug-p22-failover-on-a-full-disk.md) | `publish` did not fail over on a full disk | closed |
| [P23](bugs/bug-p23-joiner-skips-round.md) | A new member did not sample a round released after its start | closed |
| [P24](bugs/bug-p24-standby-resets-upload.md) | A standby reset a customer's upload instead of replying 503 | closed |
| [P25](bugs/bug-p25-buffered-events.md) | A default nginx withheld the event stream | closed |
| [P26](bugs/bug-p26-dead-event-streams.md) | Streams of unreachable clients stayed open | closed |
| [P27](bugs/bug-p27-waiting-clients-time-out.md) | Clients that waited for a full uplink lost their connections | **open** |
| [P28](bugs/bug-p28-probe-waits-in-pool.md) | `Submit` abandoned a healthy publisher at a connection limit | closed |
| [P29](bugs/bug-p29-user-timeout-resets-slow-reader.md) | A steady reader of 2 kB/s was reset | closed |
| [P30](bugs/bug-p30-probe-blocks-slow-downlink.md) | A probe blocked the slow downlink of a node with a fast uplink | closed |
| [P31](bugs/bug-p31-given-up-round-without-header.md) | A given-up round without a header kept every node `backfilling` | closed |
| [P32](bugs/bug-p32-shared-round-refused-by-number.md) | A stored column was `backfilling` by number after a failover | **open** |
| [P33](bugs/bug-p33-witnesses-wait-for-hubs.md) | Acceptance waited for the hubs' disks | closed |
| [P34](bugs/bug-p34-witness-requests-cause-ban.md) | A hub with slow reads banned a returning member | closed |
| [P35](bugs/bug-p35-starved-record-check.md) | A new or restored member stayed pending for minutes (partly fixed) | **open** |
| [P36](bugs/bug-p36-draining-send-queue.md) | `publish` gave up on an upload that was still advancing | closed |
| [P37](bugs/bug-p37-longer-interval-stops-pruning.md) | A longer round interval stopped pruning | closed |
| [P38](bugs/bug-p38-repeated-snapshots.md) | Repeated snapshots congest the link and stop acknowledgements | closed |
| [P39](bugs/bug-p39-list-checks-reach-for-each-lost-round.md) | `list` was silent for long after a log was lost everywhere | closed |
| [P40](bugs/bug-p40-directory-timeout-is-absolute.md) | The download of the directory timed out although it progressed | closed |
| [P41](bugs/bug-p41-search-misses-thin-column.md) | The search rarely reaches the temporary custodian of a column | closed |
| [P42](bugs/bug-p42-short-outages-fail-fetch.md) | Short outages failed a fetch on a slow link | closed |
| [P43](bugs/bug-p43-fast-clock-stops-pruning.md) | A clock that was briefly ahead stopped pruning | closed |
| [P44](bugs/bug-p44-mismatched-member-fails-audit.md) | One mismatched member made an audit fail | closed |
| [P45](bugs/bug-p45-full-queue-of-a-deposed-publisher.md) | The full queue of a deposed publisher ended submissions | closed |
| [P46](bugs/bug-p46-stalled-reads.md) | Stalled reads added memory and delayed other reads | **open** |
| [P47](bugs/bug-p47-downlink-cap-and-reads.md) | `downlink_mbit` did not limit reads | **open** |
| [P48](bugs/bug-p48-gathering-from-slow-uplinks.md) | A withheld round is gathered late from slow uplinks (open) | **open** |
| [P49](bugs/bug-p49-list-fails-with-expired.md) | `list` from the oldest round failed with `expired` | closed |
| [P50](bugs/bug-p50-byte-order-marks.md) | Files with a byte order mark got misleading errors | closed |
| [P51](bugs/bug-p51-frozen-volume-failover.md) | The failover from a frozen volume takes about four intervals | **open** |
| [P52](bugs/bug-p52-concurrent-reads-after-an-outage.md) | Concurrent reads fail after an outage within their timeout | closed |
| [P53](bugs/bug-p53-no-rebuild-after-a-restart.md) | No rebuild after a restarted publisher is cut off | closed |
| [P60](bugs/bug-p60-uncommitted-gap-deletion.md) | A voter refused the committed checkpoint after it had signed a gap's deletion | closed |
| [P61](bugs/bug-p61-early-chunks-after-disconnect.md) | A publisher's early chunks were dropped with its connection | closed |
| [P70](bugs/bug-p70-slow-hub-lowers-downlink-estimates.md) | A slow hub lowers another hub's downlink estimate | closed |
| [P200](bugs/bug-p200-record-check-dials-late.md) | After a restore of all nodes, the record check dialed too late | closed |
| [P201](bugs/bug-p201-retransmissions-pass-the-mtu-check.md) | Retransmissions can pass the MTU check after an address change | **open** |
| [P220](bugs/bug-p220-stuck-pages-block-the-history.md) | Four stuck pages delayed every page of old rounds | closed |
| [P262](bugs/bug-p262-total-restore-on-slow-uplinks.md) | After all disks are new or restored, slow uplinks delay the first rounds | **open** |
| [P620](bugs/bug-p620-record-check-after-a-large-cold-start.md) | After a large cold start, a third of the members waited for minutes | **open** |
| [P621](bugs/bug-p621-stale-dial-failures.md) | Failed dials of a large cold start leave a false `quorum_at_risk` | closed |
| [P340](bugs/bug-p340-new-hub-is-sized-as-a-member.md) | A new hub ran with a member's limits | closed |
| [S1](bugs/bug-s1-revocation-without-commit.md) | `token revoke` succeeded without a commit | closed |
| [S2](bugs/bug-s2-restore-revives-operator-token.md) | A restored backup revived a revoked operator token | closed |
| [S3](bugs/bug-s3-rotation-revives-operator-token.md) | A key rotation revived a revoked operator token | closed |
| [S4](bugs/bug-s4-revocation-expires.md) | A revoked token worked again after a window without a quorum | closed |
| [S5](bugs/bug-s5-decoding-exhausts-memory.md) | Decoding exhausted a member's memory | closed |
| [S6](bugs/bug-s6-seal-request-queue.md) | One member's seal requests stalled a node's reads | closed |
| [S7](bugs/bug-s7-clients-lower-uplink.md) | Lossy clients lowered a member's measured uplink | closed |
| [S8](bugs/bug-s8-head-of-events.md) | `HEAD /v1/events` occupied a connection and a stream | closed |
| [S9](bugs/bug-s9-retries-block-api.md) | One customer's retries blocked the whole API | closed |
| [S10](bugs/bug-s10-reserve-call-leak.md) | A relay leaked memory on each `reserve` call | closed |
| [S11](bugs/bug-s11-repeated-json-key.md) | `verify` accepted a false value under a repeated key | closed |
| [S12](bugs/bug-s12-publisher-signs-receipt.md) | The publisher's own receipt certified an unrecoverable round | **open** |
| [S13](bugs/bug-s13-digest-of-other-bytes.md) | Certificates passed for bytes that were never stored | **open** |
| [S14](bugs/bug-s14-malformed-index.md) | One malformed index ended every list | closed |
| [S15](bugs/bug-s15-false-sampling-report.md) | One member's false report shrank the next round to one or two rows | closed |
| [S16](bugs/bug-s16-handshake-amplification.md) | A client flooded a silent address | closed |
| [S17](bugs/bug-s17-rotated-keys-forge-old-rounds.md) | Rotated keys still forged old rounds | **open** |
| [S18](bugs/bug-s18-client-trusts-revoked-key.md) | A client without the update trusts a revoked key | **open** |
| [S19](bugs/bug-s19-false-claims.md) | One peer's claims cost others bandwidth and time | **open** |
| [S20](bugs/bug-s20-alt-da-callers.md) | Any local process could publish through alt-DA | closed |
| [S20](bugs/bug-s20-unsigned-directory-file.md) | Nodes trusted an unsigned `directory.bin` | closed |
| [S21](bugs/bug-s21-former-publisher-token.md) | A former publisher's token kept operator rights | closed |
| [S22](bugs/bug-s22-memory-of-concurrent-reads.md) | Concurrent reads took a member to 1.3 GB | closed |
| [S23](bugs/bug-s23-rotation-key-files.md) | A rotation could install a leaked key, or move a key off its volume | closed |
| [S24](bugs/bug-s24-guessable-operator-token.md) | A chosen operator token could be guessed from the chain | closed |
| [S25](bugs/bug-s25-sole-publisher-token.md) | The token of a sole publisher could not be revoked | closed |
| [S26](bugs/bug-s26-leaked-key-keeps-operator-token.md) | A leaked key left an operator token after its rotation | closed |
| [S27](bugs/bug-s27-standby-revives-given-up-token.md) | A returning standby revives a token of given-up rounds | closed |
| [S28](bugs/bug-s28-api-serves-revoked-header.md) | The HTTP API served a header that a rotation had revoked | closed |
| [S29](bugs/bug-s29-lost-token-outlives-revocation.md) | A token of a lost round outlives the revocation of its name | closed |
| [S30](bugs/bug-s30-standby-revives-token-of-revoked-name.md) | A returning standby revived a token of a revoked name | closed |
| [S31](bugs/bug-s31-revocation-misses-replacement.md) | A revocation missed a lost replacement token | closed |
| [S32](bugs/bug-s32-revocation-misses-lost-operator-token.md) | `token revoke default` missed a token of a lost round | closed |
| [S33](bugs/bug-s33-later-record-confirms-revoked-token.md) | A record from after a loss confirmed a revoked token | closed |
| [S34](bugs/bug-s34-staggered-release-times.md) | Staggered release times delay pruning without limit | closed |
| [S35](bugs/bug-s35-revocation-at-operator-token-limit.md) | A revocation succeeded without effect at the limit of operators' tokens | closed |
| [S40](bugs/bug-s40-empty-base-revives-token.md) | An empty base lost the tokens and revived a revoked one | closed |
| [S41](bugs/bug-s41-new-log-revives-token-file.md) | A new log made a revoked token file valid, and revoked a new reset | closed |
| [S42](bugs/bug-s42-superseded-reset.md) | The publisher key could apply a superseded reset | closed |
| [S43](bugs/bug-s43-revocation-after-a-reset-not-merged.md) | A recovery dropped the revocations between two resets | closed |
| [S44](bugs/bug-s44-revocation-on-full-custody-nodes-only.md) | A revocation was confirmed while only full-custody nodes had it | closed |
| [S50](bugs/bug-s50-ages-from-votes.md) | S50 and S51: Rounds aged by votes, and expired early | closed |
| [S52](bugs/bug-s52-missed-recoveries.md) | A voter that missed a recovery kept the ages of reused numbers | closed |
| [S53](bugs/bug-s53-upgrade-with-fast-clocks.md) | Fast clocks at the upgrade can still prune early | closed |
| [S54](bugs/bug-s54-round-in-an-old-gap.md) | A round that is released into an old gap expires early | closed |
| [S55](bugs/bug-s55-kept-small-committee.md) | A publisher could keep a committee that needs no receipts | closed |
| [S60](bugs/bug-s60-thief-removes-voters.md) | A thief who removes the voters keeps every old round | closed |
| [S70](bugs/bug-s70-reset-precedes-the-reports.md) | A reset in a recovery dropped a confirmed revocation | closed |
| [S220](bugs/bug-s220-alt-da-behind-a-proxy.md) | `alt-da` spends its token for callers of a proxy that it cannot recognize | closed |
| [S240](bugs/bug-s240-reset-precedes-the-intact-voter.md) | A recovery did not wait for the only intact voter's revocation | closed |
| [S243](bugs/bug-s243-sample-with-chosen-records.md) | A sample's source could add hundreds of records of its choice | closed |
| [T1](bugs/bug-t1-checker-gaps.md) | The checker passed histories that break promises 1 and 6 | closed |
| [T2](bugs/bug-t2-checker-exemptions.md) | Exemptions and bounds were loosened after failing runs | closed |
| [T3](bugs/bug-t3-untested-paths.md) | The simulator skipped product paths, and some changes had no test | closed |
| [T4](bugs/bug-t4-flaky-tests.md) | Flaky and doubtful tests | closed |
| [T5](bugs/bug-t5-contradictions.md) | The documents contradicted each other | closed |
| [T340](bugs/bug-t340-keep-alive-test.md) | The keep-alive test ended its own session | closed |
| [T7](bugs/bug-t7-flaky-tests.md) | Intermittent failures, and the suite on 2 cores | closed |
| [T8](bugs/bug-t8-publishers-own-commit.md) | The checker missed the publisher's own copy | closed |
| [W1](bugs/bug-w1-truncated-alt-da-input.md) | `alt-da` returned a truncated input as complete | closed |
| [W2](bugs/bug-w2-window-by-number.md) | `list` omitted retained entries | closed |
| [W3](bugs/bug-w3-skip-lost-after-outage.md) | `--skip-lost` omitted intact rounds | closed |
| [W4](bugs/bug-w4-restored-voters.md) | Restored voters let a publisher retract an entry | **open** |
| [W5](bugs/bug-w5-standby-gives-up-rounds.md) | A partly cut-off standby gave up intact rounds | closed |
| [W6](bugs/bug-w6-upgrade-loses-retry-keys.md) | The upgrade from 0c6ec55 lost retry keys and revocations | closed |
| [W7](bugs/bug-w7-interrupted-pipeline.md) | Ctrl-C published a truncated input | **open** |
| [W8](bugs/bug-w8-lost-log-unreported.md) | A lost log was neither counted nor repaired | closed |
| [W9](bugs/bug-w9-unreadable-log.md) | An unreadable log was never repaired, and could stop pruning | closed |
| [W10](bugs/bug-w10-damaged-header-promotes-superseded.md) | One flipped bit made a superseded round the chain's | closed |
| [W11](bugs/bug-w11-superseded-by-number.md) | Superseded headers were served by number after a long partition | closed |
| [W12](bugs/bug-w12-superseded-header-by-number.md) | `sample --round` reported a superseded header | closed |
| [W13](bugs/bug-w13-retry-after-disk-failure.md) | A retry after `disk_failure` was published twice | closed |
| [W14](bugs/bug-w14-retry-after-keyed-copy.md) | A keyed copy ended the retry of its bytes | closed |
| [W15](bugs/bug-w15-restored-old-queue.md) | A queue that was restored after 75 minutes was published again | closed |
| [W16](bugs/bug-w16-equal-submissions-merged.md) | Equal submissions were taken for retries | closed |
| [W17](bugs/bug-w17-upload-order.md) | A later small upload was listed before an earlier large one | closed |
| [W18](bugs/bug-w18-follower-skips-expired.md) | A follower skipped expired entries silently | closed |
| [W19](bugs/bug-w19-concurrent-updates.md) | Concurrent updates split the configuration | closed |
| [W20](bugs/bug-w20-shorter-interval.md) | Expired rounds looked lost after a shorter round interval | closed |
| [W21](bugs/bug-w21-rewind-below-pruned-rounds.md) | New rounds were called expired after a deep rewind | closed |
| [W22](bugs/bug-w22-one-pruning-claim.md) | One pruning claim expired retained rounds | closed |
| [W23](bugs/bug-w23-refused-verdict-fails-commit.md) | An expiring round dropped other rounds' events | closed |
| [W24](bugs/bug-w24-accepted-reported-pending.md) | Accepted rounds were reported as pending | closed |
| [W25](bugs/bug-w25-custody-rise-lost.md) | A confirmed custody rise was lost with the disk | closed |
| [W26](bugs/bug-w26-wiped-member-accepts.md) | A wiped member accepted with too few columns | **open** |
| [W27](bugs/bug-w27-wiped-member-understates-custody.md) | A wiped member showed a smaller set, and lost its offer | **open** |
| [W28](bugs/bug-w28-audit-after-outage.md) | `audit` called intact rounds lost after its own outage | closed |
| [W29](bugs/bug-w29-own-outage-raises-data-lost.md) | A member's own outage raised `data_lost` | closed |
| [W30](bugs/bug-w30-audit-of-one-directory.md) | One bootstrap node could make `audit` pass | closed |
| [W31](bugs/bug-w31-audit-trusts-inventory.md) | `audit` passed over lost rounds | **open** |
| [W32](bugs/bug-w32-unreadable-round.md) | An unreadable round lost retry keys and tokens | closed |
| [W33](bugs/bug-w33-range-of-second-header.md) | A range read returned the bytes of a second header | closed |
| [W34](bugs/bug-w34-first-checkpoint-omits-round.md) | The upgrade to checkpoints omitted a round whose holders were silent | closed |
| [W35](bugs/bug-w35-gap-overflow.md) | `list` failed for old rounds after 4,096 gaps | closed |
| [W36](bugs/bug-w36-ditto-marks.md) | `registry import` merged rows at ditto marks | closed |
| [W37](bugs/bug-w37-revoke-default-replies-401.md) | `token revoke default` committed but replied 401 | closed |
| [W38](bugs/bug-w38-operator-token-after-rotation.md) | A stopped publisher's token was refused after a rotation | closed |
| [W39](bugs/bug-w39-false-stall-after-rotation.md) | Nodes reported a stall while they accepted rounds | closed |
| [W40](bugs/bug-w40-false-unreachable.md) | A reachable member reported `unreachable` | closed |
| [W41](bugs/bug-w41-stale-dashboard.md) | The dashboard showed stale figures as current | closed |
| [W42](bugs/bug-w42-unrecognized-mounts.md) | A missing bind mount or an old store went unnoticed | closed |
| [W43](bugs/bug-w43-list-ends-early.md) | `list` ended early while a wiped leader started | closed |
| [W44](bugs/bug-w44-forged-seal.md) | A withholding publisher that forges the seal made some members accept (fixed) | closed |
| [W45](bugs/bug-w45-slow-upload-sync.md) | One slow sync made a retry a second submission | closed |
| [W46](bugs/bug-w46-undeleted-queue-file.md) | An undeleted queue file was published again | closed |
| [W47](bugs/bug-w47-stale-proof-erases-delivery.md) | A stale proof turned a new submission into a retry | closed |
| [W48](bugs/bug-w48-cut-off-publisher-refuses-token.md) | A cut-off publisher answered a valid token with 401 | closed |
| [W49](bugs/bug-w49-hanging-reads.md) | A node whose reads hung stayed healthy | closed |
| [W50](bugs/bug-w50-reseat-does-nothing.md) | Reseating a healthy committee did nothing | closed |
| [W51](bugs/bug-w51-upload-timeout-is-final.md) | An outage during an upload gave a final 400 | closed |
| [W52](bugs/bug-w52-refused-count-overrides-offer.md) | A restart replaced an offer by an older, refused `group_count` | closed |
| [W53](bugs/bug-w53-redirected-token-creation.md) | `token create` succeeded with an empty token | closed |
| [W54](bugs/bug-w54-certificate-behind-samples.md) | `sample` called certified data not certified | closed |
| [W55](bugs/bug-w55-pruning-reports-damage.md) | Pruning raised disk_damage on an intact disk | closed |
| [W56](bugs/bug-w56-ipv4-firewall.md) | A dial-back over IPv6 hid an IPv4 firewall | closed |
| [W57](bugs/bug-w57-abandoned-round-counts-as-missing.md) | An abandoned round counted as missing until it expired | closed |
| [W58](bugs/bug-w58-misread-operator-input.md) | Operator commands succeeded with a wrong result | closed |
| [W59](bugs/bug-w59-paused-fall.md) | A pause lowered the advertisement of released rounds | closed |
| [W60](bugs/bug-w60-stale-voter-skips-launch.md) | One stale voter replaced the launch confirmation | closed |
| [W61](bugs/bug-w61-audit-counts-recovering-voters.md) | `audit` passed while moved voters stopped all commits | closed |
| [W62](bugs/bug-w62-retry-counted-as-queued.md) | `token list` counted an answered retry as queued | closed |
| [W63](bugs/bug-w63-retry-of-an-unsealed-round.md) | A retry across the upgrade from 0c6ec55 warned of reduced durability | closed |
| [W64](bugs/bug-w64-shutdown-forgets-delivery.md) | A new submission got an old reference after a clean restart | closed |
| [W65](bugs/bug-w65-partial-outage-skips-rounds.md) | `--skip-lost` dropped intact rounds if the client reached one member | closed |
| [W66](bugs/bug-w66-operator-token-in-mixed-versions.md) | Publishers of two releases refused each other's operator token | closed |
| [W67](bugs/bug-w67-base-before-earlier-rotation.md) | A base before an earlier rotation left its later rounds valid | closed |
| [W68](bugs/bug-w68-lost-quorum-reported-as-misuse.md) | A lost quorum was reported as a misused key | closed |
| [W69](bugs/bug-w69-disk-from-a-pending-rise.md) | A disk from the middle of a custody rise showed a smaller set as confirmed | closed |
| [W70](bugs/bug-w70-bind-mount-root.md) | A bind mount of an unmounted volume passed in a container | closed |
| [W71](bugs/bug-w71-conflict-bans-members.md) | A conflicting registry key rotation banned honest members, and went unreported | closed |
| [W72](bugs/bug-w72-silent-end-of-events.md) | An event stream ended silently after an outage of over 30 s | closed |
| [W73](bugs/bug-w73-connection-timeout-ends-publish.md) | `publish` with one URL gave up after 31 s, and its retry was listed twice | closed |
| [W74](bugs/bug-w74-audit-after-partial-outage.md) | `audit` called intact rounds lost after a partial outage that had ended | closed |
| [W75](bugs/bug-w75-stale-nodes-hide-a-loss.md) | Stale nodes hid lost rounds from `audit` | closed |
| [W76](bugs/bug-w76-expired-round-is-pending.md) | An expired round was briefly `pending` | closed |
| [W77](bugs/bug-w77-clock-offset-after-pause.md) | A paused member reported `clock_offset` | closed |
| [W79](bugs/bug-w79-restored-sample.md) | Restored members confirmed each other's old custody | **open** |
| [W83](bugs/bug-w83-audit-on-a-slow-link.md) | `audit` on a slow client link failed healthy members | closed |
| [W84](bugs/bug-w84-first-proof-ends-search.md) | A search for the newest checkpoint skipped rounds after its first proof | closed |
| [W85](bugs/bug-w85-pending-dial-not-joined.md) | A request failed at once while its node was being dialed | closed |
| [W86](bugs/bug-w86-revoked-rounds-stay-lost.md) | Rounds that a rotation gave up stayed missing and lost | closed |
| [W87](bugs/bug-w87-launch-leaves-missing-columns.md) | Rounds that a launch gave up counted as missing on every node | closed |
| [W88](bugs/bug-w88-verdict-after-two-failovers.md) | An accepted round was `pending` again after two failovers | closed |
| [W89](bugs/bug-w89-rotation-omits-committees.md) | A rotation omitted the committees before a missing header | closed |
| [W90](bugs/bug-w90-audit-without-any-header.md) | `audit` passed after every header was lost | closed |
| [W91](bugs/bug-w91-stale-page-below-a-lost-header.md) | `list --skip-lost` dropped intact rounds below a lost header | closed |
| [W92](bugs/bug-w92-reset-hides-refusal.md) | `publish` reported a reset instead of the publisher's answer | closed |
| [W93](bugs/bug-w93-held-request-published-after-retry.md) | A held request was published after its retry | closed |
| [W94](bugs/bug-w94-audit-during-a-suspension.md) | `audit` blamed the members for a suspension | closed |
| [W95](bugs/bug-w95-rotation-revokes-valid-operator-token.md) | A rotation revoked a valid operator's token | closed |
| [W96](bugs/bug-w96-token-list-of-unread-chain.md) | `token list` showed no customers while the chain was unread | closed |
| [W97](bugs/bug-w97-wait-ends-before-valid-tokens.md) | Valid tokens got 401 when the former leader returned | closed |
| [W98](bugs/bug-w98-skip-lost-on-a-congested-link.md) | `list --skip-lost` dropped intact rounds on a congested link | **open** |
| [W99](bugs/bug-w99-second-restart-forgets-lost-record.md) | A second restart ended the wait for a lost record | closed |
| [W100](bugs/bug-w100-seal-of-a-superseded-round.md) | A node without the seal did not count an accepted, superseded round | closed |
| [W101](bugs/bug-w101-descriptor-limit-is-damage.md) | The descriptor limit was reported as disk damage | closed |
| [W102](bugs/bug-w102-tokens-expire-without-commits.md) | Tokens were lost after a retention window without commits | closed |
| [W103](bugs/bug-w103-audit-of-postdated-rounds.md) | `audit` blamed members for postdated rounds that had expired | closed |
| [W104](bugs/bug-w104-revoked-round-by-number.md) | A node served a revoked round by its number | closed |
| [W105](bugs/bug-w105-rotation-refuses-standby-token.md) | A key rotation gave a standby's valid token 401 | closed |
| [W106](bugs/bug-w106-rotation-with-an-old-standby.md) | A rotation revoked the token of a standby of 81e0f60 | closed |
| [W107](bugs/bug-w107-registry-without-first-committee.md) | The status blamed members that were all up | closed |
| [W108](bugs/bug-w108-backfill-without-rounds.md) | Nodes without any round reported a backfill | closed |
| [W109](bugs/bug-w109-removal-after-rotation.md) | Harmful removals needed no confirmation after a key rotation | closed |
| [W110](bugs/bug-w110-growing-file-resent.md) | A growing file was published, but its command failed | closed |
| [W111](bugs/bug-w111-dropped-flow.md) | A dropped TCP flow got a submission listed twice | closed |
| [W112](bugs/bug-w112-revoked-round-by-reference.md) | A node served the data of a revoked round | closed |
| [W113](bugs/bug-w113-malformed-query.md) | A malformed query published into the wrong namespace | closed |
| [W114](bugs/bug-w114-repeated-removal.md) | A repeated removal called a member removed that the network still had | closed |
| [W115](bugs/bug-w115-audit-counts-conflicting-voters.md) | `audit` passed although conflicting updates had separated voters | closed |
| [W116](bugs/bug-w116-false-loss-during-a-conflict.md) | A node with conflicting updates reported a false loss | closed |
| [W117](bugs/bug-w117-false-not-certified.md) | A certified round was called not certified (closed) | closed |
| [W120](bugs/bug-w120-reset-overwrites-a-pending-token.md) | A second reset overwrote the pending token of the first | closed |
| [W130](bugs/bug-w130-file-ids.md) | W130 and H85: File IDs miss one restore, and take renumbering for one | **open** |
| [W131](bugs/bug-w131-expired-after-an-upgrade.md) | An upgraded node called retained rounds expired | closed |
| [W140](bugs/bug-w140-unavailable-awaiting-receipts.md) | A round from before seals was `unavailable` while it awaited receipts | closed |
| [W141](bugs/bug-w141-complete-without-seals.md) | A node called itself complete after three unanswered requests for seals | closed |
| [W160](bugs/bug-w160-reservation-of-one-voter.md) | One voter's reservation blocked every registry command | closed |
| [W220](bugs/bug-w220-cursor-beyond-a-shortened-chain.md) | A cursor beyond a shortened chain got empty pages | closed |
| [W221](bugs/bug-w221-id-of-a-truncated-event.md) | The ID of a truncated event made some subscribers skip its entry | closed |
| [W222](bugs/bug-w222-cursor-after-an-expired-entry.md) | A cursor skipped an entry once an earlier one had expired | closed |
| [W223](bugs/bug-w223-waiting-retry-loses-its-keys.md) | A batch's first entries were listed twice after its retry had waited in the queue | closed |
| [W224](bugs/bug-w224-batch-takes-entries-of-an-earlier-copy.md) | A batch got references out of order from an earlier copy of itself | closed |
| [H400](bugs/bug-h400-customers-cannot-publish-batches.md) | Every batch with a customer's token got a 403 | closed |
| [W242](bugs/bug-w242-consent-from-one-directory.md) | One node's old records lowered a consent | closed |
| [W244](bugs/bug-w244-base-takes-a-forged-index.md) | A key rotation could commit a forged namespace index | closed |
| [H252](bugs/bug-h252-silent-voter-hides-refusals.md) | One silent voter let an uncheckable span stop commits for good | closed |
| [S251](bugs/bug-s251-restart-after-a-base-without-a-checkpoint.md) | A restart after a base without a checkpoint admitted a revoked token | closed |
| [W250](bugs/bug-w250-archive-ignores-a-launch.md) | An archive listed the rounds that a launch had given up | closed |
| [W451](bugs/bug-w451-failed-launch-voids-the-archive.md) | A launch that gave up nothing made an archive disown its history | closed |
| [H452](bugs/bug-h452-lone-refusal-ends-terms.md) | One voter could end any term that paused its commits | closed |
| [P450](bugs/bug-p450-hub-never-returns.md) | A reported hub never returned to the plan | closed |
| [W245](bugs/bug-w245-follower-skips-replaced-rounds.md) | A follower could omit entries after `--base-round` | closed |
| [H247](bugs/bug-h247-holder-keeps-a-void-request.md) | A waiting node was never admitted after a rotation of the registry key | closed |
| [W248](bugs/bug-w248-damaged-segment-reports-expiry.md) | A damaged segment made an entry expired | closed |
| [W500](bugs/bug-w500-empty-archive-confirms-expiry.md) | An empty mount point made archived data expired | closed |
| [P501](bugs/bug-p501-stale-archive-error.md) | A read failed although the network and the archive had the entry | closed |
| [P502](bugs/bug-p502-endless-proof-surveys.md) | With short rounds, a full-custody node never became complete | closed |
| [W249](bugs/bug-w249-stale-archive-judges-a-newer-cursor.md) | A stale archive judged the cursor of a later configuration | closed |
| [S246](bugs/bug-s246-revoked-key-needs-no-consent.md) | A revoked publisher key exempted records from consent | closed |
| [W420](bugs/bug-w420-waiting-node-reports-members-down.md) | A node that waited for admission reported running members as down | closed |
| [H520](bugs/bug-h520-removed-source-crashes-a-member.md) | The removal of a member could crash its peers | closed |
| [S521](bugs/bug-s521-repeated-postponements.md) | One member's repeated reservations could occupy a hub's event loop | closed |
| [S522](bugs/bug-s522-expansion-on-the-event-loop.md) | One member's abbreviated pushes could occupy any node's event loop | closed |
| [P523](bugs/bug-p523-single-withholding-hub.md) | In a very large network, voters cannot exclude one withholding hub | **open** |
| [H701](bugs/bug-h701-veto-after-downtime.md) | Voters that stayed up vetoed every checkpoint | closed |
| [H702](bugs/bug-h702-open-batches-exhaust-memory.md) | Open batches used unbounded memory | closed |
| [H703](bugs/bug-h703-batches-starve-the-publisher.md) | One customer's batches stopped all acknowledgements | closed |
| [H704](bugs/bug-h704-followers-lock-out-clients.md) | Idle followers locked out new clients and the operator | closed |
| [H705](bugs/bug-h705-private-bootstrap-names.md) | No node connected after a total restart | closed |
| [H706](bugs/bug-h706-refused-proposal.md) | A refused proposal was never replaced | closed |
| [H707](bugs/bug-h707-launch-with-a-silent-voter.md) | No launch was possible while one voter was down | closed |
| [H708](bugs/bug-h708-store-without-timeouts.md) | A hung directory or a stalled list blocked reads and the archiver | closed |
| [H709](bugs/bug-h709-bucket-without-overwrites.md) | On a bucket that forbids overwrites, the archiver stored nothing after a restart | closed |
| [H710](bugs/bug-h710-collapse-under-cpu-overload.md) | Under CPU overload the network collapses | closed |
| [H711](bugs/bug-h711-lower-stakes.md) | Lower stakes stopped all acknowledgements one window later | closed |
| [H712](bugs/bug-h712-offline-admission.md) | An offline admission seated a committee that could not certify | closed |
| [H713](bugs/bug-h713-failed-rotation-stays-suspended.md) | A failed rotation left publishing suspended | closed |
| [H714](bugs/bug-h714-seats-after-a-removal.md) | After a confirmed removal, the seats lacked 64 columns until `--reseat` | closed |
| [H715](bugs/bug-h715-lost-rotation.md) | A member with a lost rotation accepts nothing until a manual repair | **open** |
| [H716](bugs/bug-h716-disks-fail-after-an-update.md) | Disks that fail between an update and its election stop all rounds | closed |
| [H717](bugs/bug-h717-submission-restarts-without-end.md) | A large submission got no reply while the committee kept changing | closed |
| [H718](bugs/bug-h718-lost-round-blocks-submissions.md) | One lost round blocks all submissions for an hour | **open** |
| [H719](bugs/bug-h719-unavailable-hides-discarded.md) | A follower with data retried discarded rounds without end | closed |
| [H720](bugs/bug-h720-malformed-index-stops-all-lists.md) | One malformed index stopped the lists of all namespaces | closed |
| [H721](bugs/bug-h721-hanging-log-stops-serving.md) | Hanging reads of one log stop all serving | closed |
| [H722](bugs/bug-h722-euclean-prevents-a-start.md) | EUCLEAN on one log keeps a member from starting | closed |
| [H723](bugs/bug-h723-other-waits.md) | Some faults make publishing wait for long | **open** |
| [H724](bugs/bug-h724-sampled-rounds-stay-pending.md) | Sampled rounds can stay pending for good | **open** |
| [H725](bugs/bug-h725-clients-miss-a-silent-peer.md) | Clients miss a paused publisher or the end of an event stream | **open** |
| [H727](bugs/bug-h727-new-voters-count-as-wiped.md) | Voters that never had a seat counted as wiped | **open** |
| [H728](bugs/bug-h728-replacement-without-any-voter.md) | `--replace-committee` failed without any voter, hub or publisher | closed |
| [H729](bugs/bug-h729-two-changes-without-a-round.md) | Two removals within one interval stopped all elections | closed |
| [H730](bugs/bug-h730-launch-needs-removed-founders.md) | After a total wipe, a launch needs the removed founding members | **open** |
| [L701](bugs/bug-l701-retracted-checkpoint-expires-rounds.md) | A retracted checkpoint made all later rounds expire at once | closed |
| [L702](bugs/bug-l702-repeated-base-round.md) | Repeating a `--base-round` command discarded what was acknowledged since | closed |
| [L703](bugs/bug-l703-two-rotations.md) | Two key rotations invalidated the certificates of retained rounds | closed |
| [L704](bugs/bug-l704-resent-rotation.md) | `--yes` resent a rotation over acknowledged rounds | closed |
| [L705](bugs/bug-l705-rotation-after-a-restore.md) | A rotation with `--yes` after a restore revoked acknowledged rounds | closed |
| [L706](bugs/bug-l706-lost-update-undoes-a-launch.md) | A lost update that returned undid a launch | **open** |
| [L707](bugs/bug-l707-late-mount-leaves-a-gap.md) | A volume that was mounted late got a silent gap | closed |
| [L708](bugs/bug-l708-partly-expired-gap.md) | A partly expired gap was neither repaired nor reported | closed |
| [L709](bugs/bug-l709-unconfirmed-write.md) | Any 200 to a PUT counted as stored | closed |
| [L710](bugs/bug-l710-late-list-drops-an-entry.md) | A late list dropped an entry that spans segments | closed |
| [L711](bugs/bug-l711-archivers-overwrite-each-other.md) | Two archivers with different namespaces overwrote each other | closed |
| [L712](bugs/bug-l712-no-lag-in-a-partition.md) | An archiver that reached one cut-off member reported no lag | closed |
| [L713](bugs/bug-l713-from-round-beyond-the-chain.md) | `--from-round` beyond the chain stored nothing and stayed ready | closed |
| [L714](bugs/bug-l714-repair-drops-a-namespace.md) | The repair of a segment dropped a namespace that was removed later | closed |
| [L715](bugs/bug-l715-empty-archive-skips-rounds.md) | An empty archive whose writes failed skipped retained rounds | closed |
| [L716](bugs/bug-l716-lost-round-stops-the-archiver.md) | One lost round kept all later ones out of the archive | closed |
| [L717](bugs/bug-l717-unconfirmed-launch-hides-rounds.md) | After an unconfirmed launch, archived rounds of the continued chain were not listed | closed |
| [L718](bugs/bug-l718-cut-off-publisher-readmits.md) | A cut-off publisher readmitted a restored committee | closed |
| [L719](bugs/bug-l719-voters-become-publishers.md) | Voters that became publishers shrank the quorum | closed |
| [L720](bugs/bug-l720-slewed-clocks.md) | Slewed clocks expired rounds early | closed |
| [L721](bugs/bug-l721-timeout-reduces-durability.md) | A timeout gave an acknowledgement with reduced durability | **open** |
| [L722](bugs/bug-l722-rolling-replacement-loses-certificate.md) | A rolling replacement of disks lost a certificate | closed |
| [L723](bugs/bug-l723-rotation-drops-token-change.md) | A key rotation dropped a confirmed token creation | closed |
| [L724](bugs/bug-l724-certificates-of-expired-rounds.md) | Two routine rotations invalidated saved and archived certificates | closed |
| [L725](bugs/bug-l725-withheld-seal.md) | A withheld seal shortens the time after acceptance | **open** |
| [L726](bugs/bug-l726-rises-cancel-in-sums.md) | Two custody rises cancel in the voters' sums | closed |
| [L727](bugs/bug-l727-old-store-passes-the-volume-check.md) | An old store below a mount point passes the volume check | closed |
| [L728](bugs/bug-l728-variants-displace-an-accepted-round.md) | Many headers of one number keep custodians from storing an accepted round | **open** |
| [L729](bugs/bug-l729-lost-registry-after-a-launch.md) | A lost registry replaced the one of a launch | closed |
| [P701](bugs/bug-p701-staggered-downtime-slows-expiry.md) | Voters that were down in turn slowed expiry | **open** |
| [P702](bugs/bug-p702-one-customer-fills-a-gateway.md) | One customer's backlog kept all others out of a gateway | closed |
| [P704](bugs/bug-p704-backlog-is-sealed-slowly.md) | An outage's rounds are sealed slowly | closed |
| [P705](bugs/bug-p705-index-downloaded-for-every-page.md) | A member downloads a large round's index again for every page | closed |
| [P706](bugs/bug-p706-certificate-request-downloads-the-index.md) | Every certificate request downloads the round's whole index | closed |
| [P708](bugs/bug-p708-gateway-aborts-a-slow-upload.md) | A gateway aborted an upload that progressed | closed |
| [P709](bugs/bug-p709-publish-gives-up-too-early.md) | `publish` ignored the second gateway, and did not resend a pipe | closed |
| [P710](bugs/bug-p710-small-entries-delay-others.md) | Batches of small entries made other namespaces miss the next round | closed |
| [P711](bugs/bug-p711-alt-da-hides-refusals.md) | `alt-da` logged a refused put as published, and started with an empty token | closed |
| [P712](bugs/bug-p712-old-stake-on-new-disk.md) | A new disk brings back the custody of an old stake | closed |
| [P713](bugs/bug-p713-restart-at-round-1.md) | After `--base-round none`, old custody counts returned and the abandoned rounds stayed | closed |
| [P714](bugs/bug-p714-restore-revives-offer.md) | A restore revived a replaced offer | closed |
| [P715](bugs/bug-p715-readded-member.md) | Removing and adding a member ends its custody at once | **open** |
| [P716](bugs/bug-p716-offer-before-round-1.md) | Before round 1, an offer bypasses the disk check | **open** |
| [P717](bugs/bug-p717-certificate-of-given-up-round.md) | A publisher missed the certificate of a round that exists nowhere | closed |
| [P718](bugs/bug-p718-addresses-that-are-not-advertised-or-dialed.md) | Some addresses are not advertised or not dialed | closed |
| [P719](bugs/bug-p719-idle-subscriber-gets-410.md) | An idle subscriber got 410 when it reconnected | closed |
| [P720](bugs/bug-p720-slow-link-and-region.md) | An S3 archive was unreadable over a slow link, or outside us-east-1 | closed |
| [P721](bugs/bug-p721-bootstrap-entries.md) | First nodes lack bootstrap nodes, and undialable entries are accepted | closed |
| [P722](bugs/bug-p722-output-files-lose-metadata.md) | Output files lose their rename, their mode and their owner | closed |
| [P723](bugs/bug-p723-round-zero-and-large-documents.md) | Round 0 gives 400, and `verify` refuses a large document | closed |
| [P724](bugs/bug-p724-needless-warnings-and-waits.md) | Needless warnings of reduced durability, and two delays | **open** |
| [P726](bugs/bug-p726-hot-column-delays-its-custodians.md) | Many readers of one column delay its custodians | **open** |
| [P727](bugs/bug-p727-small-rounds-after-withheld-ones.md) | Rounds stay small after withheld ones | closed |
| [P728](bugs/bug-p728-publish-follows-a-redirect.md) | `publish` followed a proxy's redirect as a GET | closed |
| [P729](bugs/bug-p729-no-resend-after-an-orderly-close.md) | `publish` did not resend after a connection that ended with FIN | closed |
| [P730](bugs/bug-p730-removed-volunteer-is-invited-again.md) | A removed volunteer got a new code from the repeated sheet | closed |
| [P731](bugs/bug-p731-restart-below-superseded-rounds.md) | After a restart, a node with superseded rounds above the chain ignored new rounds | closed |
| [P732](bugs/bug-p732-no-heartbeat-while-data-is-awaited.md) | A subscription sent no comment while it waited for data | closed |
| [S701](bugs/bug-s701-revoked-token-through-alt-da.md) | A revoked operator's token published through `alt_da_address` | closed |
| [S702](bugs/bug-s702-anonymous-uploads-block-a-gateway.md) | A caller without a valid token blocked all submissions through a gateway | closed |
| [S703](bugs/bug-s703-nginx-ejects-gateways.md) | One anonymous request made nginx refuse all callers | closed |
| [S704](bugs/bug-s704-revocation-of-a-replaced-token.md) | A revoked token published again after snapshots and `token revoke default` | closed |
| [S705](bugs/bug-s705-backup-yields-the-next-token.md) | A publisher's backup yields the token that `token revoke default` creates | **open** |
| [S706](bugs/bug-s706-readable-secrets.md) | The manual's commands left tokens and codes readable by other users | closed |
| [S707](bugs/bug-s707-first-token-and-operator-holes.md) | The first token is trusted on first use, and three smaller holes | **open** |
| [T705](bugs/bug-t705-tests-that-depend-on-their-seed.md) | Tests that passed only with their seed | closed |
| [W701](bugs/bug-w701-cache-serves-wrong-bytes.md) | Overlapping reads corrupted a gateway's cache | closed |
| [W702](bugs/bug-w702-new-term-retracts-a-checkpoint.md) | The publisher key alone retracted a committed checkpoint | **open** |
| [W703](bugs/bug-w703-raised-first-round.md) | A raised `FirstRound` hid all retained entries | closed |
| [W704](bugs/bug-w704-unelected-headers-replace-rounds.md) | Unelected headers replaced acknowledged rounds by number | closed |
| [W705](bugs/bug-w705-dead-members-count-as-live.md) | Dead members counted as live | closed |
| [W706](bugs/bug-w706-stale-list-after-rotation.md) | A running reader omitted the last entry after a key rotation | closed |
| [W707](bugs/bug-w707-stale-nodes-end-a-list.md) | Stale nodes ended a list early | **open** |
| [W708](bugs/bug-w708-absence-confirms-expiry.md) | A missing, damaged, linked or unlisted segment gave a final `expired` | closed |
| [W709](bugs/bug-w709-restart-clears-the-lag.md) | A restart cleared the archiver's lag and its alert | closed |
| [W710](bugs/bug-w710-reply-without-length.md) | A reply without `Content-Length` made an intact segment invalid | closed |
| [W711](bugs/bug-w711-first-floor-below-pruned-rounds.md) | The upgrade from 0.5.0 reported expired rounds as lost | closed |
| [W712](bugs/bug-w712-keys-expire-during-outage.md) | After an outage, a running standby published a retry twice | closed |
| [W713](bugs/bug-w713-holds-counted-rounds.md) | A change of the interval shortened or prolonged custody holds | closed |
| [W714](bugs/bug-w714-poller-misses-entries-after-a-base.md) | A poller with `--from-round` silently missed entries after a base | **open** |
| [W715](bugs/bug-w715-follower-drops-its-first-entry.md) | `list --follow --include-data` omitted its first entry | closed |
| [W716](bugs/bug-w716-error-of-a-later-reference.md) | `FetchAll` called retained data expired | closed |
| [W717](bugs/bug-w717-repeated-rise-unreplicated.md) | A repeated custody rise was confirmed although no peer had stored it | closed |
| [W719](bugs/bug-w719-verdict-lost-with-log.md) | An accepted round is pending after the loss of its log | closed |
| [W720](bugs/bug-w720-superseded-loss-unreported.md) | The loss of an accepted, superseded round is not reported | closed |
| [W721](bugs/bug-w721-revoked-columns-by-hash.md) | A revoked round's columns are served by hash | closed |
| [W722](bugs/bug-w722-verdict-ignores-header-hash.md) | The verdict route ignored `header_hash` | closed |
| [W723](bugs/bug-w723-audit-calls-an-intact-round-lost.md) | Beside many lost rounds, `audit` calls an intact one lost | closed |
| [W724](bugs/bug-w724-old-directory-replaces-an-update.md) | A directory from before the first launch replaced a confirmed update | closed |
| [W725](bugs/bug-w725-reply-of-another-node.md) | `status` and `verify-release` took another node's reply | closed |
| [W726](bugs/bug-w726-misread-sheets.md) | Ordinary sheets are misread | closed |
| [W727](bugs/bug-w727-toml-keys-in-two-spellings.md) | A TOML key in another letter case replaced earlier values | closed |
| [W728](bugs/bug-w728-octal-variables-and-tildes.md) | Environment variables were octal, and `~` became a directory | closed |
| [W729](bugs/bug-w729-committed-data-gets-401.md) | Committed data got 401 after a revocation | closed |
| [W730](bugs/bug-w730-alt-da-retry-publishes-again.md) | Each alt-DA retry after reduced durability published another entry | closed |
| [W731](bugs/bug-w731-silent-takeover-of-a-key.md) | `publish` silently took over the key of a failed command | closed |
| [W732](bugs/bug-w732-unchecked-batch-reply.md) | A gateway passed on a batch's references unchecked | closed |
| [W733](bugs/bug-w733-cached-errors.md) | A browser kept a 410 for data that was served again | closed |
| [W734](bugs/bug-w734-false-estimate-and-all-clear.md) | A stuck backfill promises "about 1s", and a restart shows an all-clear | closed |
| [W735](bugs/bug-w735-offline-reader-lists-discarded-rounds.md) | Without members, an archive's reader lists rounds that were given up | **open** |
| [W736](bugs/bug-w736-retries-without-their-key.md) | A retry with a replaced token is published twice, and alt-DA merges equal puts | **open** |
| [W737](bugs/bug-w737-standby-hides-missing-token-log.md) | With a standby, `token_log_missing` is shown only part of the time | closed |
| [W738](bugs/bug-w738-failing-writes-hide-a-verdict.md) | A full copy-on-write disk made an accepted round pending | closed |
| [W739](bugs/bug-w739-detached-store-volume.md) | A detached volume reverted verdicts | closed |
| [W740](bugs/bug-w740-lost-round-reported-early.md) | A list with data reported a lost round before earlier entries | closed |
| [H726](bugs/bug-h726-exit-without-a-log-line.md) | Nodes ended without a log line | closed |
| [S3](bugs/bug-s3-test-reached-another-server.md) | `TestBucketKeepsTheContract` sometimes reached another test's server | closed |
| [W718](bugs/bug-w718-superseded-header-by-number.md) | A superseded header is served and sampled by number | **open** |
| [P739](bugs/bug-p739-two-probes-close-a-connection.md) | Two fast nodes that measured each other lost their connection | closed |
| [H731](bugs/bug-h731-refusal-ends-an-irreplaceable-term.md) | A passing refusal ended a term that no election could follow | closed |
| [H733](bugs/bug-h733-busy-clients-keep-their-connections.md) | Busy clients keep their connections | **open** |
| [P707](bugs/bug-p707-backfill-on-busy-cores.md) | Backfills missed their deadlines on busy cores | **open** |
| [P740](bugs/bug-p740-offer-that-cancels-a-fall.md) | An offer that cancels a pending fall is confirmed without peers | closed |
| [P741](bugs/bug-p741-timeouts-count-as-load.md) | The bound on open rounds takes timeouts for load | **open** |
| [P742](bugs/bug-p742-stalled-voters-and-slow-minorities.md) | Stalled voters cause a failover, and a slow minority falls behind | **open** |
| [P743](bugs/bug-p743-unsealed-round-blocks-its-namespaces.md) | A round that is never sealed blocks its namespaces | **open** |
| [P744](bugs/bug-p744-stalls-overflow-router-queues.md) | Short stalls overflow members' router queues | **open** |
| [P745](bugs/bug-p745-standby-seeds-at-the-initial-rate.md) | A standby that started at peak load seeded at 25 Mbit/s | closed |
| [P746](bugs/bug-p746-late-subscription-gets-no-chunks.md) | A child waited for chunks that its new parent never sent | closed |
| [P749](bugs/bug-p749-archived-round-listed-in-quadratic-time.md) | The list of a large archived round took quadratic time | closed |
| [W741](bugs/bug-w741-delayed-rounds-disable-the-reach-check.md) | Delayed rounds disabled a client's check of its own reach | closed |
| [P750](bugs/bug-p750-busy-hubs-are-taken-for-failed.md) | Busy hubs are taken for failed | closed |
| [H732](bugs/bug-h732-quorum-falls-during-a-proposal.md) | A checkpoint with a quorum of votes was not committed | closed |
| [H734](bugs/bug-h734-missed-first-vote-stops-commits.md) | Voters that missed their first vote stopped commits | closed |
| [P747](bugs/bug-p747-launch-timeout-names-no-cause.md) | `network launch` at a wiped publisher timed out without a cause | closed |
| [P748](bugs/bug-p748-retransmission-storm-behind-short-queues.md) | Link probes caused a retransmission storm behind short queues | closed |
| [P751](bugs/bug-p751-scrub-never-returns-to-old-rounds.md) | At a short interval, the scrub never returned to the old rounds | closed |
| [H735](bugs/bug-h735-checkpoints-without-rounds.md) | Checkpoints without a round restarted a submitter's timeout | closed |
| [L730](bugs/bug-l730-outage-drops-an-archived-certificate.md) | An outage made an archive lose a certificate | closed |
| [L731](bugs/bug-l731-lost-round-blocks-an-intact-round.md) | A lost round kept the entries of a later round out of the archive | closed |
| [L732](bugs/bug-l732-base-of-a-given-up-chain.md) | `--base-round` selected a header of a chain that was given up | closed |
| [L733](bugs/bug-l733-changes-during-the-base-prompt.md) | `--base-round` lost what was confirmed while the command ran | closed |
| [L734](bugs/bug-l734-lost-run-hides-intact-rounds.md) | Intact rounds after a run of lost ones expired unarchived | closed |
| [P752](bugs/bug-p752-skip-lost-with-data.md) | `list --skip-lost --include-data` could not pass a lost round | closed |
| [P753](bugs/bug-p753-cursor-ignores-the-archive.md) | Without members, `list --cursor --archive` printed no entry | closed |
| [T704](bugs/bug-t704-documents-contradict-each-other.md) | The documents contradicted each other in 17 places | closed |
| [T706](bugs/bug-t706-stopped-mock-loses-its-port.md) | A parallel test's node could answer for a stopped mock node | closed |
| [W742](bugs/bug-w742-too-few-witnesses-end-a-list.md) | Too few witnesses confirmed the end of a list | closed |
| [W743](bugs/bug-w743-lease-survives-a-suspension.md) | A publisher trusted its lease after its machine was suspended | closed |
| [W744](bugs/bug-w744-base-round-zero.md) | `--base-round 0` kept every round | closed |
| [W745](bugs/bug-w745-audit-passes-while-nothing-commits.md) | `audit` passed while no quorum could vote | **open** |
| [W746](bugs/bug-w746-hold-starts-at-an-unsealed-round.md) | A custody hold started at a deposed publisher's round | closed |
| [P725](bugs/bug-p725-memory-and-budget-are-exceeded.md) | Members exceed their documented memory and their traffic budget | **open** |
| [W747](bugs/bug-w747-empty-registry-confirms-custody.md) | A wiped member with an empty registry confirmed its custody alone | closed |
| [P754](bugs/bug-p754-list-fails-during-a-handover.md) | A list failed at once during a handover | **open** |
