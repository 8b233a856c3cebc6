# P44: one mismatched member made an audit fail

**Found by** a model tester on real processes (`audit_with_mismatched_member.py`). In a network that pruned, one member with another network file or protocol version made `audit --all-rounds` exit 1 without a report.

**Cause.** A client gave up at once if it had no connection and any dial had recently been refused. An audit closes all connections when a read may have congested its link, and had dialed that member before.

**Fix.** A refusal ends a call only if no node has ever answered the client.

**Cost.** If all nodes become incompatible with a running client, its calls end with a timeout that does not name the mismatch.

**Test.** `TestOneMismatchedMemberDoesNotFailAClientThatReconnects` fails without the fix.
