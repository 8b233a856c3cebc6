# W43: `list` ended early while a wiped leader started

**Found by** the simulator (seed 51242), and never traced. Reading the search for the newest checkpoint gave two causes, and a test confirms each. Whether either was that seed's is unknown.

**Causes.** The search ended if the leader had answered and the best proof was at most one round behind. A wiped leader answers too, so a full-custody node that had missed the last proof hid the last acknowledged round.
And a directory from wiped nodes lacks the holders of the newest proof, so an older one was taken for the newest.

**Fix.** A publisher's reply names the term that it is running, and only that ends the search. If a round is undecided and the directory lacks most signers of the best proof, the reader downloads it again, and otherwise fails with `unavailable`.

**Cost.** `CheckpointReply` has a new field. With a publisher of an earlier release, a reader asks the holders of an undecided round.

**Tests.** `TestWipedLeaderDoesNotEndTheSearchOneRoundEarly` and `TestDirectoryOfWipedNodesDoesNotShowThatARoundIsUndecided`.
