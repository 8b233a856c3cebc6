# P45: the full queue of a deposed publisher ended submissions

**Found by** a model tester on real processes (`stale_publisher_queue_full.py`). `publish` and `alt-da` had both publishers' URLs, and failed with `queue_full` although the active publisher was idle.

**Cause.** A publisher that is cut off from its peers still claims its term. Clients submit to the first such publisher that answers, and move to its successor after a second. The copies that they leave fill its queue, and `queue_full` ended a call before that second.

**Fix.** After `queue_full`, a client asks each other URL once, and continues at a publisher with a higher term.

**Cost.** `queue_full` arrives up to 5 s later for each silent standby.

**Test.** The case `full` of `TestSubmitFollowsAFailover` fails without the fix.
