# W111: a dropped TCP flow got a submission listed twice

**Found by** a model tester, on real processes. 81e0f60 has it too.

**How it showed.** `publish` or `alt-da` had one URL, and a firewall dropped only the waiting connection, as after a change of the client's address. The call failed after 72 s although the publisher answered every probe, and its retry was listed again. A batcher cannot pass a key to prevent that.

**Cause.** The fix of [W73](bug-w73-connection-timeout-ends-publish.md) sent the data again only after a reset, and not after a timeout.

**Fix.** After a socket error on an established connection, seekable data is sent once more with its key if the publisher answers a probe. The probe keeps a dead publisher from costing a second timeout. A pipe to one URL, or a call whose proxy closes the connection without a reset, still gets the error, which is part of [W16](bug-w16-equal-submissions-merged.md).

**Test.** `TestTimedOutConnectionIsRepeatedIfThePublisherAnswers` fails without the fix.
