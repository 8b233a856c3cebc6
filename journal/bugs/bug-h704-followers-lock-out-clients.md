# H704: idle followers locked out new clients and the operator

A model tester ran 170 followers of an idle namespace against 24 members. Every member stayed at its 128 clients, so `network update`, `audit` and, without the publisher, `fetch` failed.

**Cause.** A follower uses each of its connections within the idle timeout of a minute, and a full node never closed one.

**Fix.** Once its clients reach a limit, a node frees an eighth of it. That includes the lower limits for one address and under high load, at which a second model tester still locked out the operator after the first fix. It closes the least recently used connections that await no reply, have been idle for 0.4 s, and are 5 s old. After a chunk it also waits for the time of 60 chunks on its uplink. Without that wait, a lossy uplink lost the end of a reply, and with a fixed 30 s, a third model tester locked out the operator with followers that read data. The rule is in package `serving`, because the transport cannot know of open requests. A client with an open request is never closed, so a node that 128 clients keep busy still refuses the next one, as documented.

**Cost.** A first version kept that eighth free at all times, which closed idle clients below the documented limit and failed two tests. A closed follower needs a new handshake if it returns to that node. The followers' random choice of holders stays, because a fixed one caused H16.

**Tests.** `TestIdleClientsLeaveCapacityForNewOnes` and `TestIdleClientsLeaveCapacityInTheirSubnetAndUnderHighLoad` failed before the fix. `TestClientsThatAwaitRepliesAreNotEvicted` guards the other direction.

## Followers that read steadily

A fourth model tester locked out the operator with 52 to 60 followers that read 65 to 130 kB/s each from 16 members. `network update` then advised `--replace-committee`, although all voters were up.

**Causes.** At 9 Mbit/s, the first fix of [P726](bug-p726-hot-column-delays-its-custodians.md) protected every connection for a minute. At 3 Mbit/s, the wait after a chunk exceeded the interval, so no follower was ever idle. And a client could not tell a refused dial from a dead node.

**Fix.** The minute is gone. A node sends `CloseRequest`, and the client closes the connection once it has its replies: see [the decision](../decisions/hot-column.md#making-room-for-new-clients). The operator's commands wait 90 s for voters that refuse a connection, count them as up, and redial such bootstrap nodes for 30 s.
A node also kept evicting after its limit had risen again, which cut off a reply on a very slow link.

| Real processes, one run of 100 s after the fix | Failed updates before | After | Time of an update |
|---|---|---|---|
| 52 followers, 9 Mbit/s | 6 of 13 | 0 of 23 | 0.4 to 3.2 s |
| 60 followers, 3 Mbit/s | 5 of 8 | 0 of 15 | 1.4 to 5.9 s |

All 18 audits and 19 fetches beside them passed, and one audit took 15 s.

**Cost.** One new message. A client that ignores it is closed 1 s later than before, or 10 s if it reads data from a loaded node. A command that needs a refusing voter fails after 90 s instead of 10 or 30.

**Still open.** A freed connection goes to whoever dials first, so a crowd that dials much faster than the node replaces clients still delays the operator. Clients that ignore `CloseRequest` and always have a request open keep their connections.

**Tests.** `TestSteadyReadersLeaveCapacityForNewClientsAndLoseNoRequest`, `TestCommandWaitsForVotersThatRefuseConnections` and `TestBootstrapNodeThatRefusesAConnectionIsDialedAgain` fail without the fix.
