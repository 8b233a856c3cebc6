# H704: idle followers locked out new clients and the operator

A model tester ran 170 followers of an idle namespace against 24 members. Every member stayed at its 128 clients, so `network update`, `audit` and, without the publisher, `fetch` failed.

**Cause.** A follower uses each of its connections within the idle timeout of a minute, and a full node never closed one.

**Fix.** Once its clients reach a limit, a node frees an eighth of it. That includes the lower limits for one address and under high load, at which a second model tester still locked out the operator after the first fix. It closes the least recently used connections that await no reply, have been idle for 0.4 s, and are 5 s old. After a chunk it also waits for the time of 60 chunks on its uplink. Without that wait, a lossy uplink lost the end of a reply, and with a fixed 30 s, a third model tester locked out the operator with followers that read data. The rule is in package `serving`, because the transport cannot know of open requests. A client with an open request is never closed, so a node that 128 clients keep busy still refuses the next one, as documented.

**Cost.** A first version kept that eighth free at all times, which closed idle clients below the documented limit and failed two tests. A closed follower needs a new handshake if it returns to that node. The followers' random choice of holders stays, because a fixed one caused H16.

**Tests.** `TestIdleClientsLeaveCapacityForNewOnes` and `TestIdleClientsLeaveCapacityInTheirSubnetAndUnderHighLoad` failed before the fix. `TestClientsThatAwaitRepliesAreNotEvicted` guards the other direction.
