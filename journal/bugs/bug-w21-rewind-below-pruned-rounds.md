# W21: new rounds were called expired after a deep rewind

A model tester found this bug.

**How it showed.** The chain rewound below four nodes' oldest round. They answered `expired` for a round that was acknowledged 5 s earlier.

**Cause.** The store's bound and the floor could only rise.

**Fix.** A verified header below the floor lowers both, if it is inside the window by its number and its release time. A node whose floor lies inside the window asks up to eight members for the headers below it, which covers a restart and a rewind that it learns of late.

Pruning only up to the committed checkpoint was rejected, because disks would fill without a quorum, and `--base-round` can go below it.

**Cost.** Up to eight requests after a start or a rewind, only while the floor is inside the window.

**Test.** `TestChainThatRewindsBelowThePrunedRoundsIsStored` failed before the fix.
