# W737: with a standby, `token_log_missing` was shown only part of the time

**Found by** a model that tested the operator's tools. In three quarters of its samples neither publisher reported the problem.

**Cause.** `Replicator.IsWaiting` both enables the report and makes the publisher pass the term on, which cleared its state. The reports of too few stored logs and of awaited revocations had the same fault.

**Fix.** A publisher keeps the problems of its last term until it gets ready itself, or another round is committed.

**Cost.** A standby shows the problem for up to one more round after it is solved.

**Test.** `TestMissingLogStaysReportedWhilePublishersPassTheTerm`.
