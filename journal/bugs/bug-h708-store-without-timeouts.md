# H708: a hung directory or a stalled list blocked reads and the archiver

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** The archive's file system stops answering, or a list stops after its headers. Each abandoned read kept a thread.

**Cause.** Timeouts were at some call sites, and the directory ignored them.

**Fix.** Both stores fail any call after 30 s without progress, or 60 s in a write. A directory has at most 64 reads and one write in system calls.

**Cost.** A goroutine for each file operation, and a sync for each 16 MiB.

**Test.** `TestStalledReplyTimesOut` and `TestBlockedReadsTimeOutAndHoldFewThreads`.
