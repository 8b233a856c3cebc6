# P717: A publisher missed the certificate of a round that exists nowhere

Found by a model tester who checked a record of requests. After a round was given up and the publishers restarted, the active one reported one missing certificate without end.

Backfill counted the certificate of that round while any evidence was being sought. It no longer counts that of a round which was given up. That alone changed only the message.

The search for the round's seal never ended either, because it ends only after a time without a renewal, and each member's request for the seal renewed it. Such requests no longer renew a search that keeps the node incomplete. Neither change has a cost.

Tests: `TestCertificateOfARoundThatWasGivenUpIsNotMissing` and `TestRequestsForTheSealOfARoundThatWasGivenUpKeepNoPublisherIncomplete`.
