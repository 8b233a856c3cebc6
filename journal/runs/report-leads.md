# Leads of the testers' reports

The model testers of 81e0f60 ended their reports with leads. A model went through them again after the fixes.
"Run" means real processes on one machine, and "read" means the code alone. "Journal" means that the named bug's file covers the lead, which was not tried again.

| Report | Lead | Check | Outcome |
|---|---|---|---|
| guards | `--base-round` trusts one node's variant. | Run | It lost an acknowledged round. Fixed as [L29](../bugs/bug-l29-base-round-of-a-stale-node.md). |
| guards | `audit` trusts one variant. | Run | It showed. Fixed as [W75](../bugs/bug-w75-stale-nodes-hide-a-loss.md). |
| later | An expired round is `pending`. | Run | It showed on a wiped member, and not at a pruning or a restart. Fixed as [W76](../bugs/bug-w76-expired-round-is-pending.md). |
| custody, later | An empty store accepts any custody count. | Run | It showed before round 1. Fixed as [H53](../bugs/bug-h53-rise-before-the-first-round.md), after [H19](../bugs/bug-h19-new-member-skips-disk-check.md). |
| history | `clock_offset` follows a pause or a restart. | Run | It showed after pauses. Fixed as [W77](../bugs/bug-w77-clock-offset-after-pause.md). |
| custody, machines | `store/segments` is deleted under a node. | Run | Publishing went on, and the member served its rounds again ([W8](../bugs/bug-w8-lost-log-unreported.md)). |
| history | `data_lost` follows a mass restart. | Run | It did not show in three runs with 8 nodes ([W29](../bugs/bug-w29-own-outage-raises-data-lost.md)). |
| operator | `--replace-committee` revives a token whose revocation the standby knows. | Run | The token got 401, also after a restart of the standby. A revocation that only the named members know is still lost ([L16](../bugs/bug-l16-replacement-in-partition.md)). |
| history, machines | One node's disk errors raise `data_lost`. | Read | It needs other custodians' failures, or a failed read from the network. It is right if that disk has the only copy. |
| guards | Voters accept a forged checkpoint as a proposal. | Read | `hasAncestor` passes if `FirstRound` is above the proposal's round and `Extends` takes the earlier rounds for expired. That needs the publisher key and a granted term. Not changed; [L12](../bugs/bug-l12-rotation-signs-forged-checkpoint.md) has the recovery and its limits. |
| guards | Over 256 headers make a reply malformed. | Read | The reply now ends at 256. |
| operator | `audit` counts revoked publishers, and voters without a vote. | Read | `Record.CanVote` and [W61](../bugs/bug-w61-audit-counts-recovering-voters.md) exclude them from the quorum. |
| operator | A wiped publisher needs `updates.bin`. | Read | The manual now says so. Nothing is lost. |
| custody, stress | The scrub makes under four passes in a window. | Read | The manual now says three. It still skips up to a third of its ticks, which slows a pass further. Not changed. |
| stress | `isDown` never expires. | Read | It holds. A node that reports a problem dials one such member in 5 s, so 80 take about 7 minutes. Not changed. |
| stress | `verify` refuses a document of over 256 MiB. | Read | It holds, and the error names the limit. It takes one submission of about 7,000 rounds. Not changed. |
| clients | Ctrl-C publishes partial input. | Journal | [W7](../bugs/bug-w7-interrupted-pipeline.md) |
| clients | "Reply is inconclusive" ends a follower. | Journal | [H34](../bugs/bug-h34-inconclusive-reply.md) |
| clients | Reads block rises and repairs. | Journal | [H4](../bugs/bug-h4-reads-starve-backfill.md) |
| custody | Partitions raise `data_lost`. | Journal | [W29](../bugs/bug-w29-own-outage-raises-data-lost.md) covers a node's own outage. A side with under 64 columns cannot tell a partition from a loss. |
| guards, machines | Honest failovers fill four variants. | Journal | [L17](../bugs/bug-l17-variant-limit.md) |
| guards, history | A skip of numbers bounds or slows `audit`, and leaves columns missing. | Journal | [W2](../bugs/bug-w2-window-by-number.md), [P31](../bugs/bug-p31-given-up-round-without-header.md) |
| history | Wiped members cannot backfill superseded rounds. | Journal | [L1](../bugs/bug-l1-rotation-hides-round.md) |
| history | `publish` does not fail over on a full disk. | Journal | [P22](../bugs/bug-p22-failover-on-a-full-disk.md) |
| history | A retry drops the warning of reduced durability. | Journal | [L7](../bugs/bug-l7-retry-hides-reduced-durability.md) |
| operator, publishing | An old queue is published again. | Journal | [W15](../bugs/bug-w15-restored-old-queue.md) |
| operator | A lost quorum is reported as misuse. | Journal | [W68](../bugs/bug-w68-lost-quorum-reported-as-misuse.md) |
| operator | A lost quorum needs `registry remove`. | Journal | [H11](../bugs/bug-h11-lost-quorum-procedure.md) |
| publishing | A queue file survives; an upload's fsync hangs; a cut-off publisher replies 401. | Journal | [W46](../bugs/bug-w46-undeleted-queue-file.md), [H30](../bugs/bug-h30-hanging-publisher-disk.md), [W48](../bugs/bug-w48-cut-off-publisher-refuses-token.md) |
| review | The shaper's mutex; requests for unknown rounds; limits after a reconnection. | Journal | [S19](../bugs/bug-s19-false-claims.md) |
| machines | A duplicate publisher stayed `active` for 26 s. | Not tried | Duplicate identities are open as [P20](../bugs/bug-p20-duplicates-and-address-families.md). |
| operator | `audit` calls an unacknowledged round of 0246dc9 lost. | Read | It holds: a round without a term has no record of its acknowledgement, so `checkRound` assumes one. Not changed. |
| stress | On a link of 1 Mbit/s, `audit` fails healthy members, and `registry add` seats fewer. | Run | The first showed. Both are fixed as [W83](../bugs/bug-w83-audit-on-a-slow-link.md). |
| later | A key rotation right after all members restart chooses a base below a committed round. | Run, read | It did not show in 16 rotations of 11 nodes under load, half of them with outdated bootstrap nodes that started first. A member's answer counts only after it has read its newest header, the base needs an election quorum of such answers during the suspension, and a reported proof above it makes the command fail. |
| later | A rotation fails during its suspension if the newest round is uncertified and the header 32 rounds before it is lost. | Run | A model tester showed it in 2 of 4 runs. It is fixed as [H61](../bugs/bug-h61-rotation-needs-lost-header.md). |
| later | After the fix of H60, a queued submission keeps new ones refused. | Run | It showed, and is fixed as [H62](../bugs/bug-h62-large-submission-blocks-others.md). |
| later | A second restart ends the wait for a lost record. | Run | It showed, and is fixed as [W99](../bugs/bug-w99-second-restart-forgets-lost-record.md). |
| later | No publisher awaits the former leader once the last round of 0c6ec55 has expired. | Run | It did not show after an outage of 2.5 windows, nor after 2.5 windows of rounds. A unit test showed two rarer ways, which stay open in [W6](../bugs/bug-w6-upgrade-loses-retry-keys.md). |
| later | A client that lacks CPU time takes a healthy node for silent. | Run | A mock showed it. It is fixed with [W98](../bugs/bug-w98-skip-lost-on-a-congested-link.md). |
| later | After a lost `--replace-committee`, `list` without `updates.bin` omits an entry. | Run | It showed in 11 of 80 calls, and is part of [L27](../bugs/bug-l27-launch-without-updates.md). |
| later | A node serves a revoked round by its number. | Run | It showed, and is fixed as [W104](../bugs/bug-w104-revoked-round-by-number.md). |
| later | A node without peers serves a revoked round by its reference. | Run | It showed only if the node had read the round between two rotations, and is fixed as [W112](../bugs/bug-w112-revoked-round-by-reference.md). |
| later | `list` from the oldest round fails with `expired` after a wrong publisher clock. | Run | It showed, and is fixed as [P49](../bugs/bug-p49-list-fails-with-expired.md). |
| later | A full-custody node does not count a round that 81e0f60 superseded. | Run | It showed, and is fixed as [W100](../bugs/bug-w100-seal-of-a-superseded-round.md). |
| later | A wiped publisher backfills only one round a second. | Run | It did not show: 50 rounds took about 8 s on busy cores. |
| later | `--dry-run` does not predict a refusal for unproven committees. | Run | It holds. The flag promises only limits and disk use, and the refusal precedes any signature. Not changed. |
| later | A chosen token that was revoked works on a replacement node if the rotation lacked the old `publisher.key`. | Run | It showed, and that case of [S3](../bugs/bug-s3-rotation-revives-operator-token.md) is fixed. |
| later | Stalled readers delay other reads. | Run | It showed, and is [P46](../bugs/bug-p46-stalled-reads.md). |
| later | `list` from the oldest round fails with `expired`. | Run | It showed, and is [P49](../bugs/bug-p49-list-fails-with-expired.md). |
| later | A node serves a revoked round by its reference. | Run | It showed, and is fixed as [W112](../bugs/bug-w112-revoked-round-by-reference.md). |
| later | The status of a network without rounds misleads in two ways. | Run | Both showed, and are fixed as [W107](../bugs/bug-w107-registry-without-first-committee.md) and [W108](../bugs/bug-w108-backfill-without-rounds.md). |
| later | Lagging commits may postpone a committee change without limit. | Run | It showed, and is fixed as [H69](../bugs/bug-h69-lagging-commits-postpone-committee.md). |
| clients, review | `not_certified` at a load average of 700; handshakes charged to backfill. | Not tried | Both only cost time. |

The reports' lists of untested areas, such as `kzg` or lists of over 4,096 rounds, name no suspected bug and were not tried.

## Leads that remain untried

Models found these by reading, or saw them once.

- After its two relays were killed, a member behind symmetric NAT stayed unreachable for 70 s. Eight further runs recovered within 42 s.
- Without a password, `alt-da` was 2.6 times slower with 100 callers, perhaps because it reads the socket tables for each request.
- After a longer interval, the pause of W35 keeps the old window's round count, so it may exceed 26 minutes.
- With outages of 2 s on a slow link, mock nodes served four times the bytes of a fetch.
- In seed 1,940,125, a withheld round may hold back the backfill of the round before it.
- Creating 4,000 tokens with 200 concurrent requests timed out on overloaded cores, mostly in the linear search of `Keeper.isUnwritten`.
- In a network of 204, one member left a requested old round unsampled for 7 minutes, including 60 s after its link limit had ended.
- `fetch` over an existing file applies the umask to its mode, and as root changes its owner. SIGHUP leaves its temporary file behind.
- With member downlinks of 0.8 Mbit/s, 4 MB stayed unacknowledged for 480 s, with two failovers. Each new term resets the row limit. This run predates the fix of [H68](../bugs/bug-h68-empty-rounds-undo-back-pressure.md).
- Beside a returning node with a lost update, while the network's newer version had no round, 10 of 12 `list` calls failed or outlasted their timeout.
- Members with uplinks below 0.7 Mbit/s may pass rounds across a conflict of updates.
- A second rotation overwrites a publisher's kept key, which may revive a token that was revoked under a lost key.
