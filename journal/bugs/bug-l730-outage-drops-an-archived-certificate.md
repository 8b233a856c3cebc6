# L730: an outage made an archive lose a certificate

A model tester found this on real processes.

**Trigger.** A round's certificate holders, the hubs and the publishers are unreachable while the archiver reads that round. It stored the round without the certificate, and never asked again. After the window, `certificate --archive` failed with `expired`.

**Cause.** The archiver took the holders' silence for a loss, and its inventory tracked only entries.

**Fix.** Each survey requests the missing certificates of retained rounds again, for up to 10 s. A round whose certificate arrives becomes a hole, and is stored a second time. A reader tries every copy of a round, and reports a missing certificate as `unavailable`.

Making the round a hole at once was rejected: a certificate that is really lost would keep the archiver unready, and fail `--once`, for a whole window.

**Cost.** Up to 10 s for each survey while a certificate is missing, and a second copy of the round's entries.

**Test.** `TestCertificateThatReturnsIsStored`.
