# What a node does first after a start

[After a mass restart](../runs/mass-restarts.md), members had a round's columns and seal for seconds before their record check let them accept it. That entry has the method and the final figures. The rule of the check is unchanged: the same sample, majorities and flags.

## Changes

The figures here are simulated with 600 members and seed 1 at a slowdown of 3, one run each. The first four changes were made together, so their gains are those of the stages that each affects. The warm-up and the configuration of rates differ between those runs, which matters most for the first row.

| Change | Why | Gain (median) |
|---|---|---|
| The first 31 members of the sample are dialed regardless of the handshake and CPU budgets, and of the jitter of a backoff | The overlay may use twice as much of the handshake budget as the check, and did for seconds. A starved node makes one dial in 4 s. | Record check of an intact member among running ones: 1.5 to 0.5 s |
| Discovery does not pause for rounds while verdicts wait for the check | A wiped member paused 1.5 s after its start, after the first old header, and after the round's. | Its directory: 3.8 to 1.7 s |
| The members of a node's first full directory get no dial jitter | The jitter, up to 9 s at scale 8, protects a member of whom all learn together. A wiped member took everyone for such a one. | Its parents: 12.5 to 5.4 s, of which 2 s are the row above |
| A column is not thin while the node has neither tried nor lost its custodians | A node with few peers asked temporary custodians, which then downloaded the column. | Chunks at a member that was not hit: 153 to 97 |
| In its first interval, a node dials two hubs regardless of the budget, also during a round | With the first change, the sample took the budget, and a round then suspended the overlay for 4 s. | A hub, p90: 4.6 to 0.5 s |
| Only a present overload delays the first 150 dials | The handshakes of a mass restart make every node starved for 15 s. | None that was measured by itself |
| A summary has a digest of only the custody in the sender's records. A member's directory counts as checked if that equals its own. | Link rates reach the disk up to 105 s late with 2,100 members. After a restart of all, every directory differed from every other, and each member compared with each neighbor in turn. | Record check at a slowdown of 4, seed 77: 11.0 to 4.3 s |

The digest covers each member's ID, custody history, custody sequence and both offered counts. A peer with the same one has nothing that could change the result of any record check. Another digest, none, or a newer registry keeps the old wait.

## What failed

- **Bypassing the budget for hubs on an unmeasured uplink.** `TestHouseholdUploadDoesNotLowerTheDownlink` measured 1.1 of 2.5 Mbit/s. Both exemptions from the handshake budget now need a known uplink.
- **Counting each peer once it had been in sync at any time,** instead of all at the same time. The guess was that a flow of changed rates never lets the downloads rest. With 430 members the check still took 8.3 s, against 9.3 s with 600 before, because the comparisons themselves took the time. It was not kept.
- The first six changes without the digest made the check slower at a slowdown of 4: 11.0 instead of 8.6 s.
- Delaying the first release after an election would shorten the measured wait and no customer's, so it was not tried.

## Costs

A start sends up to 15 first flights at once, and up to two to hubs. A node whose record check cannot end never pauses its directory exchange for rounds, and redials up to 31 members outside the CPU budget, with the usual backoff. Summaries to unchecked peers have 10 more bytes, and a changed bucket is hashed twice.

## Tests

The four cases of `TestRestartedMembersAreReadyForTheNextRound`, `TestPastStallsDelayNoDialOfAStart` and `TestDirectoryCheckAwaitsOnlyRecordsWithAnotherCustody` failed before their changes. The last also requires the wait for another custody. The dial to a hub has no assertion that was seen to fail by itself.
