# P28: `Submit` abandoned a healthy publisher at a connection limit

**Found by** a model tester on real processes (`connection_limit_aborts_submission.py`), with `MaxConnsPerHost` 1.

**Cause.** The probe of [H17](bug-h17-silent-publisher.md) waited in the pool behind the submission, and its timeout counted as the publisher's silence.

**Fix.** A probe counts only if it began a dial or got a connection.

**Cost.** A client whose submissions fill its own limit could not notice a paused publisher, which became [H725](bug-h725-clients-miss-a-silent-peer.md).

**Test.** `TestProbeThatWaitsAtAConnectionLimitShowsNoSilence` failed before the fix.
