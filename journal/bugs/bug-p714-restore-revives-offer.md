# P714: A restore revived a replaced offer

Found by a model tester of custody. With `group_count = 32`, a member offered 16, was backed up, offered 32, and restored the backup. It then fell to 16.

A node took the offer from its record only if that differed from the configured count. It now also does so if both equal its configuration. That has no cost.

An offer of 0, or of a configured 8, left no trace in the record, so a restore still revived the offer that it withdrew. With the latter in every record, `TestRestoreOfAllNodesOnSlowUplinksMissesNoDeadline` missed its deadline, which shows how little margin that case has (P262). So only a record that follows one with an offer now states an offer of 8. That costs two bytes for members that have ever offered more.

Tests: `TestRestoreDoesNotReviveAnOfferThatTheConfiguredCountHasReplaced` and `TestRestoreDoesNotReviveAWithdrawnOffer`, which failed without their fixes.
