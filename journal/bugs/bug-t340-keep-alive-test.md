# T340: the keep-alive test ended its own session

**Symptom.** `TestSessionEndsOnlyIfKeepAlivesAreUnanswered` rarely timed out under `-race` and load. With eight copies on two cores, 6 of about 640 sessions ended early, each with `errSilent`.

**Cause.** The test ran series of six checks without a pause, and between them waited for any packet since the series' start. A late packet early in a series satisfied that wait and restarted the count of silent checks. With the next series, that count reached the eight that end a session. The product was right.

**Fix.** Each series runs until the keep-alive is due, and then waits for a packet after its last check. 1,200 runs passed under the same load.
