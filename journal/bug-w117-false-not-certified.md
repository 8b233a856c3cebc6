# W117: a certified round was called not certified

**Found by** CI, once, with mock nodes under the race detector. It is open.

**How it showed.** `ReadCertificate` failed with "round is not certified: 12 of 16 nodes have no certificate of round 1", although the certificate was stored. The client had a slow link, and the registry had 10,000 absent members.

**Cause.** It is not known, and may be in the test. 120 further runs passed. No fix was tried.

**Test.** `TestCertificateIsReadBehindALargeDirectoryOnASlowLink` showed it. It is not marked as an expected failure, so it can fail CI again.
