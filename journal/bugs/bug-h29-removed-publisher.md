# H29: a removed publisher blocked its standby

**Found by** a model tester (`machines/removed_publisher_blocks_standby.py`).

**How it showed.** The idle, active publisher was removed from the registry. Members got no round for 30 intervals, and the standby did not take over.

**Cause.** Members ignore a publisher without a record, but the standby accepted heartbeats from any holder of the publisher key.

**Fix.** A heartbeat renews the lease only if the sender has a publisher's record, which is the voters' condition too. A publisher that finds itself outside the registry also ends its term, and seeks no other. This costs nothing.

**Test.** `TestStandbyReplacesAPublisherThatLeftTheRegistry`.
