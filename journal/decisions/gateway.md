# The gateway, cursors and bulk reads

## Problem

A trial as a new user found no way to list or follow a namespace outside Go. `alt-da` listened only on loopback, had no probes and took one token. Behind a balancer, half of all submissions failed at the standby. Reading 3,000 entries of 1 kB in order took 52 s. The HTTP handlers needed a whole node, and the reader and the operator's commands each had their own requests and polls.

## Choices

**Layers.** `web/httpserver` has routing and limits, `web/readapi` the read routes over two interfaces, and `web/gateway` the forwarder. A node uses the first two. `net/failover` is the search for the active publisher, shared with the Go client. `read/remote` has every request of a client, `Reader.Poll` chooses and paces the nodes, and `round.IterateAncestors` walks parents. Verification and thresholds stayed with the callers. The listing's walk stayed separate, because it skips gaps and continues below a lost header. So did the forward walk of a reference, and the walks of the protocol, which are state machines.

**The gateway has no token.** The old server spent its token for any process of its own user, and so for everyone behind a proxy of that user. No check recognizes every proxy, so `gateway` takes the caller's token even for alt-DA, as the password. `alt-da` keeps its token for loopback, and refuses it for HTTP/1.0 and forwarding headers.

**Host.** A default nginx sends its upstream group's name. Accepting every host would allow DNS rebinding, and accepting none fails the default. Names without a dot are accepted.

**Bodies are received lazily.** A failover needs a copy. Receiving all of it first would let a caller with a wrong token fill the spool, so the gateway sends `Expect: 100-continue` and copies what the publisher reads. Only alt-DA must receive first, because its key is the digest.

**A cursor is a round, a count and a header hash.** A count within the namespace does not depend on the index's format. The hash turns a cursor into rounds that the operator has given up into an error, where a number alone would skip the new contents of those rounds. A test added the configuration version ([W220](../bugs/bug-w220-cursor-beyond-a-shortened-chain.md)), and made the count that of the entries after the cursor ([W222](../bugs/bug-w222-cursor-after-an-expired-entry.md)).

**A slow search redirects.** A page of a sparse namespace can outlast a proxy's 60 s. An empty page with an advanced cursor would end most clients' loops early, and a 503 would lose the progress. A 307 does neither. Hashes link only backwards, so `Catalog` keeps the ID of every 128th round. Without them, 43 pages of a chain of 2,100 rounds read it about 21 times (computed), and a test holds it under 6. The first walk still reads all headers; a namespace index in the checkpoint would replace it behind `readapi.Catalog`.

**Subscribers are repeated pages.** A feed for each namespace would need a second path for those that catch up. Each subscriber reads pages instead, and the checkpoint poll, the decoded indexes, equal pages and the cells are shared.

**The cache holds cells.** A cache of entries would exclude large ones, help no range, and let slow readers pin evicted memory. I did not build that alternative.

**Bulk reads** merge neighboring references into extents of one download, and check each digest as the bytes are split.

## Measurements

Real processes on loopback: a publisher, one full-custody node and 16 members, `kzg`, 12 s rounds. They shared 10 cores with the client and with other work, at a load average of 50 to 100 on 32 cores. Every reply was compared with the published bytes, apart from certificates and lists without data, whose status was checked. Each figure is the range of three runs. Cold is a new gateway that is ready, and warm the same request again.

| Request | Cold (ms) | Warm (ms) |
|---|---|---|
| 3,000 entries of 1 kB, `include=data` | 171-226 | 60-76 |
| The same at a member, which caches no cells | 128-193 | 114-136 |
| The same as events | 283-325 | 41-49 |
| The same by `list --include-data`, a new process | 273-301 | |
| The same without data | 52-58 | 10-15 |
| A page of one entry | 52-60 | 6 |
| `/v1/rounds/latest` | 5-6 | 6 |
| Data: 1 kB, 1 MB, 6 MB, 40 MB | 4-7, 57-67, 122-150, 693-695 | 0.3-0.5, 3-4, 14-17, 364-712 |
| The last 500 bytes of each | 5-8, 6-7, 5-7, 11-18 | 0.3-4 |
| Certificates of each | 9-13, 56-68, 89-123, 763-824 | under 1 |
| Alt-DA read: 1 kB, 1 MB | 4-6, 54-69 | 0.5-2, 2-12 |

Two earlier sessions, at a load of up to 160, took 243-640 ms for the first row and 350-965 ms for `list`. A last one, with the compact index and beside two end-to-end tests, took 289-434 ms and 392-606 ms, and 1.1 s as events, which read 256 entries at a time. One request for each entry took 14 to 26 s at a member. The 40 MB entry exceeds the 35 MB of cached cells, so its second read downloads again. Submissions wait for their rounds: 1 kB, 1 MB and 6 MB took 4.0 to 4.6 s, and 40 MB 77 s, once each.

| Load, one run each | Time | Bytes from the network | Peak resident memory |
|---|---|---|---|
| 1,000 readers of 1 kB | 0.14 s | 2,477, as for one | 59 MB |
| 1,000 readers of 1 MB | 1.1 s | 1,067,227, as for one | 224 MB |
| 1,000 readers of 6 MB | 5.9 s | 6,465,369; one needs 6,463,745 | 253 MB |
| 19,200 reads of the 3,000 entries by 64 clients, Zipf 1.2 (three runs) | 1.8-1.9 s; p50 4 ms, p99 40-47 ms | 2.9 MB | |
| 1,000 subscribers with data and a full cache: one entry | 0.12 s after the acknowledgement | 16 kB | 182 MB |
| The same, 1,000 entries of 1 kB | 0.45 s | 1.4 MB | 253 MB |
| The same, stalled for up to 35 s: two entries of 3 MB; 5,000 of 1 kB | | 6.7 MB; 7.3 MB | 249 MB; 263 MB |

The memory figures are `VmHWM` in units of 1,000 KiB, so the highest is 269 million bytes.

The OP Stack's `op-alt-da` client of optimism v1.16.3 builds with the `replace` of go-ethereum that its own `go.mod` has. Through a default nginx 1.22 and a gateway, it put and read back frames of 1 MB, one at a time, at 499, 501 and 501 kB/s with 2 s rounds. `op-batcher` itself was not run. One frame in each round is the limit, so 12 s rounds give 83 kB/s (computed).

## Wrong guesses

- I expected 1,000 subscribers to fit, and they did until they stalled with a full cache: each held a row, and the peak was 349 MB. A reader without a share of the budgets now holds a quarter of a row, and leaves the rest in the cache.
- Sending every typed request through the directory's connection set `OnPage` for all. That closes the connection when a query is canceled, so slow custodians looked dead, and `list` named rounds as lost. Two existing tests caught it before it landed.
- A list from the oldest round can begin with an entry whose first round has expired. With data, it then always failed. It now starts after such entries. One that ends after a retained entry still gives `expired`.

This supersedes no other file. [client-reads](client-reads.md) describes the single reads on which it builds.
