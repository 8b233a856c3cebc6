# W117: a certified round was called not certified (closed)

**Found by** CI, once, with mock nodes. `ReadCertificate` failed with "round is not certified: 12 of 16 nodes have no certificate of round 1", although the certificate was stored. The client had a slow link, and the registry had 10,000 absent members. It was first suspected to be a flaky test.

**Causes.** With logging added, a model saw it in 22 of 1,600 runs of `TestCertificateIsReadBehindALargeDirectoryOnASlowLink`, each time after a timeout at the only holder.

1. A canceled registry download kept arriving. The client disconnected a losing source only after a whole page, so the certificate waited behind 400 KB on the same stream.
2. Half of the holders decided the negative answer, even if the others had timed out.

The second fix alone left 19 failures in 1,600 runs, now as `unavailable`. Both left 0 in 1,028.

**The same mistake elsewhere.**

- An empty reply counted as a denial even from a node that was still backfilling, or that had failed to read its copy. Only `is_absent` counts now.
- Sources that had all lost their copies made an acknowledged round `not_certified`. A checkpoint that counts the round now makes the answer `unavailable`.
- `node.ReadCertificate` turned every error but `expired` into `not_certified`. A model saw that 7 times for acknowledged rounds, from nodes that were backfilling or stopping. It now passes the error on.
- Before the first checkpoint, `audit` took a timeout of a certificate request for proof that an unrecoverable round was never acknowledged. It now reports that round as undecided.

**Cost.** An uncertified round with a dead source takes the whole timeout to fail, and the answer is `unavailable`.

**Tests.** The last four of `internal/reader/certificate_test.go` fail without their fixes.
