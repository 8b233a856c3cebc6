# P53: no rebuild after a restarted publisher is cut off

**Found by** the sweep, in the ordinary seed 961261. It is open, and was not tried on real processes.

**How it showed.** The publisher started with an old disk 1.2 s before a release, and was cut off 0.1 s after it. One full-custody node had received enough chunks to decode the round, but no node stored a column until the publisher returned 40 s later. That breaks promise 4. Nobody accepted the round meanwhile, and it was accepted afterwards.

**Cause.** It is not known. The symptom is that of the remainder of [P6](bug-p6-dropped-early-chunks.md), but it also shows with the default dissemination.
With the cut at 20, 50, 80, 100, 150, 250 or 500 ms, the schedule fails at 80 to 150 ms. 81e0f60 passes all seven, so a later fix probably caused it. 2a4cf5b already has it. No fix was tried.

**Test.** `TestPartitionOfARestartedPublisherDuringAReleaseMissesNoDeadline` may fail.

**Closed.** The cause is that of P6. A trace of the seed at a6211bf showed one full-custody node receiving 482 chunks from the publisher up to 170 ms before the header, and the other all of its 154. The header travels on a QUIC stream and the chunks as datagrams. Each node kept only 256 KiB of them.
The limit is older than 81e0f60, so that version probably passed only through other timing. The seed also stopped failing after the change of the checkpoint format, which is why it was traced at a6211bf.

Chunks from publishers now have their own buffer, which holds the node's custody columns of one round for an interval. With only that change on a6211bf, the cuts at 80, 100 and 150 ms went from 8 violations each to none (simulation).
The P6 journal had rejected a larger buffer because it "would only move the limit". This limit is the most that an honest publisher sends, so nothing lies beyond it. Other peers keep the small limit, since their chunks have another copy.
`TestChunksThatOvertakeTheHeaderNeedNoLivePublisher` is the deterministic test.
