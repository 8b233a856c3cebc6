# H2: a deposed publisher never replaced its stalled successor

**Found by** a model tester (`stress/deposed_standby_never_takes_over.py`).

**How it showed.** A publisher lost its term in a pause. When its successor's disk filled, it stayed the standby, and nothing was acknowledged.

**Cause.** A process that had ever claimed a term took every newer header for a heartbeat. That rule exists for two processes with one identity, which cannot connect to each other. A stalled publisher stops renewing its lease, but still releases rounds.

**Fix.** Only a header of a term with the process's own node ID counts as a heartbeat. This costs nothing.

**Test.** `TestDeposedPublisherReplacesItsStalledSuccessor`.
