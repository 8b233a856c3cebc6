# H247: a waiting node was never admitted after a rotation of the registry key

A model tester found this on real processes, while following `docs/inviting-volunteers.md`. No release had it.

**Trigger.** The registry key is rotated while a node waits, and its volunteer runs `join` with the code that was printed again. The node reported that three bootstrap nodes held its request, but `registry admit` never showed it.

**Cause.** The new request has the same invitation ID and node. Each holder took it for a repetition, and kept the old one alive, whose signature the operator's command refuses.

**Fix.** A verified repetition replaces the held request.

**Test.** `TestRequestOfARotatedKeyIsReplacedByTheNewOne` failed before the fix.
