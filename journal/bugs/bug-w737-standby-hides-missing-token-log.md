# W737: with a standby, `token_log_missing` is shown only part of the time

**Found by** a model that tested the operator's tools. In three quarters of its samples neither publisher reported the problem.

**Cause.** `Replicator.IsWaiting` both enables the report and makes the publisher pass the term on, which clears its state.

**Open.** No fix was tried. The problem should last until a term has the log.

**Test.** `TestMissingLogStaysReportedWhilePublishersPassTheTerm` is expected to fail.
