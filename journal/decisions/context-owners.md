# Owners of the shared context

A model's design review counted nine packages that write to `core.Context`, twelve in a cycle of notices, and four overlapping custody flags.
It also found that only notices connect the publisher's steps after a release. All changes here are refactorings.

**How equal behavior was checked.** `colonnade-lab simulate` ran `scenarios/ci/{custody,crashes,disks,customer,misbehavior}.toml` (24 members) and the
sweep schedules 985001 to 985004 (48 or 96 members, with wiped and old disks), each with `--report` and `--history`. The summaries, reports and histories
were byte for byte those of the parent commit: after the custody state, after the owners and the calls together, and after the last rebase.
By a coverage build, these runs reach four of the six methods in the table of calls below. `SeekUnproven` and `CheckSources` run only in the tests of `headers` and `tokens`.
The existing tests needed only renamed accessors.

## The custody state

The flags were provisional, unconfirmed, unknown and deferred. Seven of their sixteen combinations can occur, and `core.CustodyState` names those.
`custodyEvidence.selectState` in package `discovery` is the only rule, and a test compares it with the flags' old formulas for all 48 inputs.

My first guess was a chain of five states. It is a grid: a node with every column is provisional but defers nothing, while a wiped one is
still unknown after it has ceased to be provisional. A chain would have changed when one of them accepts rounds.

**Left.** The advertiser keeps its private `stage`. It is an input, and not a copy: the exposed state lags behind it while a recovered record awaits its write, and
returns to provisional when a peer shows a higher record later. Its other booleans describe writes, offers and link rates, not how far the custody is known.

## One owner for each field

Each field already had one writing package; nine packages wrote different fields. What was missing was any statement or check of that.

| Option | Result |
|---|---|
| Unexported fields with setters | Any package can call a setter, so it needs the same check, and changes every reader. |
| Move each field to its owner, and pass views | Done for the equivocated rounds, whose readers already had `headers.Syncer` or `rounds.Table`. |
| **An `owner` tag on each field, and a type-checked test** | Chosen for the rest. A new field without a tag fails, and so does a tag whose owner never writes. |

The test finds assignments, `&`, `clear`, `copy`, any alias of a map, and the uses of 14 listed methods of `Context` and `Link`, in every package of the product.
It takes about 3 s with a warm build cache.

**Left.**

- `Proof`, `Custody`, `ActiveRounds` and `IsVoteIntact` have readers that their owner imports, so a view would be a function field set after construction. That is no narrower than the field.
- `FullRoundTime`, `SamplingTime` and `IsPublisherStalled` have one to three readers and could move. Tests set them to inject faults, and their constructors were being changed by others.
- The test misses a write through a copied pointer or slice, and a new mutating method that is not in its list. It exempts tests and the lab, whose hostile nodes write on purpose.
- The fields of `Peer` are outside the check, and several components write them. `SetNetwork` has three callers, since a client has no discovery.

## Notices that became calls

| Notice | Now |
|---|---|
| `ProofNeeded`, from `retention`, `receipts` and `indexing` | `ProofRetainer.RequestNewerProof` |
| `HeaderUnproven`, from `headers` | `CertificateRetainer.SeekUnproven` |
| `SectionChanged`, from `tokens` | `Proposer.CheckSources` |
| `RoundDelayed`, from `confirmation` | `Meter.CheckRates` |
| `OwnRecordRecovered`, from `discovery` | `Meter.RestoreRates` |
| `RoundDeactivated`, from `rounds` | `Syncer.EnqueueHeader` |

Synchronous calls would have changed behavior, by my reading: `CheckRates` draws a random number and can change the link's rates in the middle of its caller's loop, and
the proposer calls back into `tokens`. So `Context.Defer` runs each call where its notice was delivered, and package `protocol` connects the two sides by name.

**The cycle remains.** A text search for `Notify` and `case` gives 67 edges between packages and a cycle of 13 before, and 63 and 12 after. The calls only make their part of it visible.
The rest are facts with several receivers, such as `TermStarted`; notices that a driver also reads or injects, such as `CapacityChanged` and `OwnTokenLoaded`; and
notices to a package that imports the sender, such as `PhaseChanged`, where the import shows the dependency.

## The publisher's path

`internal/protocol/publisher_path.go` describes the six steps and builds the components that only a publisher has, and `TestRoundTakesThePublishersPathInOrder` checks the order.
That test fails if the proposer does not wait for the certificate.

I did not add a coordinator that calls the steps. `RoundReleased` has eight receiving packages, and tests and the lab inject it and observe the others. Sealing also runs for the rounds of
earlier terms. `certification.Proposer` already holds each undecided round, so a coordinator would have been a second copy of that state.

## Tests that accepted either result

`knownbug.AllowFailure` is deleted. Its eight uses were deterministic for one commit, but any change of the protocol changes which seeds show a rare delay.
Six of their fourteen simulated runs with the whole checker no longer showed their bug, so P5 and P48 had no test that did.

| Scenario | Seeds with delays | Now |
|---|---|---|
| P1, flooded downlink | 8 of 8 | Must fail |
| P1, falling uplinks | 1 of 10 | Search |
| P1, link estimates; P4 | Not scanned; the test's own run fails | Must fail |
| P2 | All 5 schedules of the test | One of them must fail |
| P35 | 1 of the test's 2 schedules | One must have a pending verdict, or else a search |
| P5, a rebuild meets the next round | 2 of 20 | Search |
| P5, no publisher and no full-custody node | 0 of 8 | Must pass |
| P48 | 2 of 48; with four times as many slow members, 1 of 12 | Search |

A search runs the scenario with up to 200 consecutive seeds, up to 8 at once, and stops at the first with a delay. It starts at the last seed that had one.
My first version was serial, with 100 seeds. One unrelated change of the protocol made P48's search take 55 runs and 509 s on an overloaded host, and the next one 10 runs.
That bug shows in about 3% of the seeds, so after such a change expect about 35 runs of 5 core-seconds, and a miss about once in 400 changes.
Five variants with more slow members or more released columns showed it in none of 48 runs. With uplinks of 0.6 Mbit/s, 11 of 12 runs failed, but first for the slow members' own deadlines.
Every earlier run is still made, and every run must still have no violation other than a delay.

**Left.** The wall-clock tests of `node`, `api` and `registrar` use real sockets, which `synctest` cannot wait for. They need an in-memory transport first.
