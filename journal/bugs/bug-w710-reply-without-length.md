# W710: a reply without `Content-Length` made an intact segment invalid

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** A proxy sends chunked replies, or ignores `Range`. The archiver exited and advised deleting the segment.

**Cause.** The read sized its buffer by that header, and checked no offset.

**Fix.** It follows `Content-Range`, refuses another range, and skips to the offset in a whole object. The advice names a copy first, and deletion only for retained rounds.

**Cost.** Behind a proxy that ignores `Range`, a read downloads the object up to its offset.

**Test.** `TestFaultyServerGivesTheRightAnswerOrAnError`.
