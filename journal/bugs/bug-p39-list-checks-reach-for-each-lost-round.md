# P39: `list` was silent for long after a log was lost everywhere

**Found by** a model tester on real processes: `list --timeout 5s` had printed nothing after 40 s.

**Cause.** It did not hang. It walks down from the checkpoint before it names the oldest lost round. Below a lost header it sends no request for a round, but it checked its reach of the voters for each, in sequence. Each check waits 200 ms or more if it draws a member that is down. With 256 lost rounds, the list took 18 s with all 9 members up, and 40 s with 4 paused.

**Fix.** A round for which nothing is requested shares the confirmation of the lost round above it. The list with 4 paused members now takes 20 s.

**What remains.** The confirmation of a loss takes about three timeouts: two reads of the pages, and one of the newest lost header. A header that survives without its certificate takes 2 s more, if the header above it is lost.

**Test.** `TestRunOfLostHeadersSharesItsConfirmations` failed before the fix.
