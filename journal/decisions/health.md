# Health from progress

## Problem

`/readyz` was 200 on a node with no peers that was 23 rounds behind, and on one with a failed store. Problems were derived from errors, so a node whose
fsync never returned, or that received headers and no columns, reported nothing. Nothing was logged. The scrub repaired damage silently.

## Decision

`health.Diagnose` is a pure function of symptoms. Each problem has a severity, and readiness, the log, the dashboard and the alert rules read only that,
so a new problem needs no change in any of them. Progress is the age of the oldest header above the newest accepted round.

| Option for progress | Result |
|---|---|
| Newest round less newest accepted round | Rejected: the time to detect grows with the interval, and a whole minute is only 5 rounds. |
| Age of the oldest unaccepted round | Rejected: one withheld round would make every node unready for 18 days. |
| Read acceptance from the store at each request | Rejected: the status must not depend on the disk whose stall it reports. |
| Age of the oldest header above the newest accepted round, from notices | Kept. |

The cause of a stall is taken from the worker pools: one that has been busy without a pause for half of the timeout is the bottleneck. Otherwise it is the link or the publisher,
which one node cannot tell apart. A silent publisher is a warning, not critical: a load balancer would otherwise drop every reader exactly when only readers matter.

Time from the fault to the log line, on real processes: 15 nodes on loopback, `kzg`, 48 rows every 12 s, load average 43 to 52 on 32 cores, one run each.

| Fault | Before | Now |
|---|---|---|
| Publisher killed | 60 s in `status`, never logged | 37 s |
| All peers stopped by SIGSTOP | `/readyz` stayed 200 | 25 s; cleared 2 s after SIGCONT |

For 5 s before `no_peers`, that node blamed the others (`members_down`), because its connections time out one by one.

**Not solved:** a firewall that drops only inbound packets is reported after 5 minutes, from the absence of inbound connections. A shorter time would accuse
healthy nodes that dialed first. It needs a dial-back in the transport.

## Who is up

"Live" meant reached at the last attempt within 48 hours, and attempts were paid from a budget that grows with the rows published. A dead publisher publishes no rows,
so it stayed live: at 4 bytes a second, one dial takes 55 minutes to earn.

| Option | Result |
|---|---|
| Every node probes all 255 voters once every few minutes | Rejected by arithmetic: at one dial a second, 6,000 nodes give each voter 23 handshakes a second. |
| Probe when `/metrics` is scraped | The same, in a cooperative that scrapes all nodes. |
| Liveness expires after 90 s; probe one member a second while `/v1/coverage` is read | Kept. It costs about 10 kB/s while a dashboard is visible. |

A node that reports members as down dials one of them every 5 s even unwatched, because otherwise the report outlives the outage.
In a devnet of 27 nodes at a 2 s interval, an observer logged `members_down` and `quorum_at_risk` within 45 s of 11 kills, with a margin of 1 left.

## The API

net/http reads an unused request body before it replies, with no deadline. A deadline alone lets a client that reconnects hold all connections, and a limit per address
is useless on loopback. So at the limit a new connection replaces the one that has waited longest for its client. Requests that wait for the node cannot be evicted, and have a limit per route.

## The dashboard

Six tabs blocked each other because each held an event stream, and a browser has six connections to a host. Sharing one stream between tabs would need an election among them;
the page already polled every 2 s, so the stream was removed.

Marking every round slower than one interval as catch-up would hide a really slow node. The node marks a round whose header arrived late, and uses the latency only
for rounds whose arrival it has not recorded.
