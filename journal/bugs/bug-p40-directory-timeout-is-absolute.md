# P40: the download of the directory timed out although it progressed

**Found by** a model tester on real processes. With 6,000 registered members and 0.3 Mbit/s, `audit` and `certificate` failed with "none of the 3 bootstrap nodes supplied the directory".

**Cause.** `--timeout` is meant as time without progress, but four kinds of deadline ignored progress: that of the download, those of the calls that await it, the fetch engine's 10 s for a stalled source, and the 30 s of a visit by `init` or a registry command. The engine also asked a further node every second or so, and all replies shared the link.

**Fix.** Each page renews all four. A client's first reply with configuration updates renews the first two, because the registry is queued behind it. The engine gives each further source of a paged reply more time, and closes the connections of those that lose. With only the renewal, their remaining pages filled the link, and about 4 in 10 test runs then missed a certificate.

Renewal must not become a hang:

- Only a client's first download renews its calls, because failing calls start further ones.
- Only six sources renew a download, because every source may fail after a reply.
- After one timeout, another node is tried beside the first, which may be slow on purpose. A visit ends after 5 minutes.

**Cost.** A slow link carries parts of the directory several times. `verify` waits for a directory that it used to give up on.

**Tests.** `TestDirectoryDownloadThatProgressesOutlastsTheTimeout`, `TestCertificateIsReadBehindALargeDirectoryOnASlowLink` and `TestVisitOfABootstrapNodeLastsWhilePagesArrive` fail without the fix. `TestSourceThatNeverFinishesDoesNotBlockTheDirectory` and `TestDirectoryDownloadEndsIfEverySourceFailsAfterAReply` cover the bounds.

**A third source.** A model's review found that two sources which never finish blocked the download, because the second was not hedged. It now is, after twice the delay, and so on. `TestTwoSourcesThatNeverFinishDoNotBlockTheDirectory` fails without that.
The mock of such a source had sent invalid pages, which ended its download at once, so the test with one source had never reached the hedge. Its pages are now valid.
