# W718: a superseded header is served and sampled by number

A model tester showed this on real processes. A client or member that reaches only the minority side of a partition takes that side's header for the round, after the majority has replaced it. `sample --round` exits with 0.

**Cause.** A read by number selects among the headers that the answering nodes have, and needs no evidence that those are current.

**State.** Open, and no fix was tried. A read by number of a round that no known checkpoint counts could require `Reader.ConfirmCheckpoint`, as [the end of a list](bug-w707-stale-nodes-end-a-list.md) does.

**Test.** `TestClientOnTheMinoritySideConfirmsNoSupersededHeader` is expected to fail.
