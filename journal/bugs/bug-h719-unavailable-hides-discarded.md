# H719: a follower with data retried discarded rounds without end

A model tester gave up lost rounds with `--base-round none` while a follower had listed their entries but not read them. It printed `Retrying` indefinitely.

**Cause.** The retryable error of the queued entries took precedence over the lister's final `discarded`.

**Fix.** A final error of the lister takes precedence over an unavailable queue.

**Cost.** None.

**Test.** `TestUnavailableDataDoesNotHideThatItsRoundWasDiscarded`.
