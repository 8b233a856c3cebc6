# How many members must store a custody rise

This amends `bug-w25`, `bug-w26` and `bug-w79`. A model tester's [check of the impossible cases](impossible-cases.md) found that three of their triggers were choices, not impossibilities.
Each has a test in `internal/protocol/discovery` that failed before the change, in virtual time.

## One further snapshot (W26)

A rise and a record check each needed a bare majority, so one rolled-back member in their overlap hid the rise. One side must grow.

| Option | Verdict |
|---|---|
| The check needs more than three fifths. | Rejected. Promise 1 requires acceptance while any majority is up. |
| The rise needs more than three fifths, of the voters only (the study's proposal). | Insufficient. The sample ends most checks, and the voters are never asked. |
| The rise needs that of the voters and of each sample. | Chosen. A rise may wait, and the node serves the columns meanwhile. |

The overlap in a sample of 15 rises from 1 to 3. The cost, from the binomial distribution, is the share of nodes whose rise waits for a member of that sample:

| Members down | Before (8 of 15 down) | Now (6 of 15 down) |
|---|---|---|
| 10% | 0.003% | 0.2% |
| 20% | 0.4% | 6% |
| 30% | 5% | 28% |

## A rise by `group_count` (W26)

It did not wait, because the configuration was thought to restore it. That file is in the data directory, so a snapshot rolls both back. It now waits like an offer through the API,
at both places that apply it: the advertiser, and the load of the initial state. A node that first starts with a high count therefore dials its largest sample and the voters once.

## Staggered backups (W79)

Two sealed rounds at the network's pace were taken for a running network, but backups can supply those. The evidence is now a quorum of voters that are intact, or readmitted with a checked directory.

The study proposed to replace the test for two rounds. That was not built: an election readmits a restored voter as soon as the intact ones return, possibly before their records have reached it,
and its directory check may have been among restored nodes only. The two rounds leave time for that exchange, so both conditions apply. That time is a margin and no proof.
The second round was later replaced by a timer (`bug-h92`).
Round 1 of a network that knew no round still counts alone, or every member of a new network would dial all voters.

## Not changed

W27 already behaves as promise 3 prescribes. The four custody flags of `core.Context` stay, since they are not one sequence of states: a provisional set may be known or unknown, and a full-custody node defers nothing.
The fallbacks for peers without stored counts and for terms without seals are deleted.
