# W73: `publish` with one URL gave up after 31 s, and its retry was listed twice

**Found by** a model tester on real processes (`tcp_outage.py --case=publish`). The tester also showed that a program's private CA in `http.DefaultClient` was ignored.

**Cause.** The fix of [H17](bug-h17-silent-publisher.md) introduced a separate HTTP client that ended a silent connection after 30 s. With one URL nothing is sent again, so that discarded a reply which would have arrived.

**Fix.** The default is `http.DefaultClient` again, and each request sets the socket options on the connection that it gets. With one URL the timeout is a sixth longer than `FailoverTimeout`. Sending again was rejected, because a pipe cannot be read twice.

**A second cause.** Another model tester still lost the reply after outages of 55 to 57 s. The publisher had closed the idle socket, and its kernel dropped it before the next retransmission. After a reset, seekable data is now sent once more with the same key (`TestResetConnectionToTheOnlyURLIsRepeatedOnceWithItsKey`). A reset during the upload can also show as `EPIPE` or a closed socket (`TestWriteAfterAResetIsRepeatedToo`). A pipe to one URL still gets the error.

**A third cause.** The minute counted from the last answered probe, up to 10 s before the outage, so one of 59 s ended the call. It now counts from the first unanswered probe (`TestOutageShorterThanTheTimeoutLosesNoReply`). A paused publisher therefore ends a call after 65 to 75 s.

**Cost.** With one URL, a dropped TCP flow fails a call after about 70 s instead of 30 s. Pooled connections to the publisher keep the options. An outage of over a minute can still lose a reply ([W16](bug-w16-equal-submissions-merged.md)).

**Tests.** `TestUploadConnectionLimitsRetransmission`, which had required 30 s for one URL too, and `TestPublisherUsesTheConfiguredDefaultClient`.
