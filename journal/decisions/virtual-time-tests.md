# Tests of whole nodes in virtual time

The tests of `node`, `api` and `registrar` waited for real rounds and timeouts. [A busy host failed them](../bugs/bug-t7-flaky-tests.md), and several had come to excuse a failure by an overload.
`testing/synctest` cannot wait for a socket, so `internal/testing/memnet` replaces UDP and TCP with queues. QUIC, the datagram path, the HTTP server and the files stay real.

| Problem | Choice |
|---|---|
| A node binds its own addresses. | `node.Options.Sockets`, the only change of the product. A global hook would also have reached the registrar's sockets, but would be test code in every program. |
| Clients use `http.DefaultTransport`, whose pooled connections must not cross tests. | A registered protocol routes by address to each test's own transport. Local networks already have unique ports. |
| The race detector can abort in a bubble with several threads ([Go issue 78156](https://go.dev/issue/78156)). I did not reproduce that on 2 cores. | Under `-race`, each test runs in its own process with `GOMAXPROCS=1`. Setting it in the shared process would starve the remaining real tests. |
| A bubble allows no subtests. | Steps that share a network are plain calls. |

## Result

Wall time without the long tests, on 2 cores of a shared host; three alternating runs. A full CI ran on the host during the third.

| Package | Before | After |
|---|---|---|
| `node` | 86.3, 85.8, 86.4 s | 11.7, 11.7, 17.1 s |
| `api` | 52.6, 56.2, 54.4 s | 11.4, 12.0, 16.2 s |
| `registrar` | 14.6, 14.6, 15.6 s | 3.7, 3.9, 4.8 s |
| `reader`, which mostly computes | 65.2, 68.3, 72.4 s | 44.2, 50.8, 49.6 s |

With the test process stopped for 16 s after every 0.4 s, 4 of 7 tests of `node` failed before, and none after (one run each).
Seven runs of `node` with the long tests, and fourteen of `api` and `registrar`, all passed with 24 threads on 2 cores. They omitted the tests of power losses and of mounts.
Virtual time is not free: `TestLostRoundIsReportedUntilACopyReturns` computes for 11 s, and took 204 s under the race detector on 2 busy cores.

## Are they as strict?

Computation and file operations now take no time, so a test of a short window could pass without reaching it. The test of unreleased rounds therefore also requires that it has seen one.
Six injected bugs failed the expected test in five cases: a round served before its release, also after a restart; no scrub; an upload refused unread; and no limit on a source's requests.
The sixth, a scrub without its notices, passes the old test too.

Five tests lost their excuses: retries after an overload, a timeout that skipped starved time, and a standby URL that outlasted `not_certified`.
Elsewhere, a search for `Skip` and for `||` in assertions found two tests that accepted either result, in `timerfd` and `tokens`. The other alternatives are invariants.

**Still on the wall clock.**

- The test of power losses under file faults, because none would interrupt a write in virtual time.
- Tests of the kernel's behavior: a socket's owner, send queues, connection limits, mounts, and profiles.
- Tests in which the registrar opens its own socket.
- The tests of the gateway, the archive, the public client, the commands and `e2e`, which I did not try to move.

The reader's older tests of outages and congestion keep their own in-memory socket. They inspect its queue, and their timing was tuned to it.

## Two failures of `e2e` in a full CI

| Test | Cause | Fix |
|---|---|---|
| `TestWrongClockSignsNoUpdateAndNoLaunch` found its own lock held. | Inferred: a child that a parallel test has forked shares an `flock` until its exec. A test with a duplicated descriptor shows the effect. | `Close` unlocks first. |
| `TestEmptyBaseResumesPublishingAfterAllStoresAreWiped` awaited a new token at the first publisher. | The standby had won the term, and had the new token. I first suspected a stalled election. | The test follows the winner. |
