# Heavy reads, before and after P705 and P706

Real processes on loopback: a publisher, 24 members and a gateway, on 4 cores that were 22% to 53% busy, with `GOMAXPROCS=2`. Rounds took 2 s with `sha256` and 6 s with `kzg`.
Before is cf7e2472, and after is b23b78e1. Each figure is one run, in the table's order, so later rows find earlier ones' bytes in the caches. The bytes are what all nodes sent, of which rounds take 0.1 MB a second.

A Python client compared every list and subscription with the batch's reply. Pages have 1,000 entries, and 8 clients ask for the 64 certificates. The CLI runs the Go client in a new process, so that was not timed separately.

| Read | `sha256`, before | After | `kzg`, before | After |
|---|---|---|---|---|
| Member: list of 10 | 0.03 s, 0.1 MB | 0.03 s, 0.1 MB | 0.04 s, 0.1 MB | 0.04 s, 0.1 MB |
| Member: first of 100,000 | 0.09 s, 3.9 MB | 0.05 s, 0.1 MB | 0.14 s, 3.7 MB | 0.01 s, 0.0 MB |
| Member: list of 100,000 | 9.99 s, 371.9 MB | 2.67 s, 4.7 MB | 12.35 s, 354.4 MB | 2.67 s, 4.5 MB |
| Member: certificate, 10 entries | 0.01 s, 0.0 MB | 0.01 s, 0.0 MB | 0.01 s, 0.0 MB | 0.01 s, 0.0 MB |
| Member: certificate, 40,000 entries | 0.18 s, 1.8 MB | 0.01 s, 0.0 MB | 0.22 s, 1.7 MB | 0.01 s, 0.0 MB |
| Member: 64 scattered certificates | 7.74 s, 115.1 MB | 0.17 s, 0.6 MB | 7.77 s, 108.2 MB | 0.51 s, 0.7 MB |
| Member: fetch of 100 B | 0.00 s, 0.1 MB | 0.00 s, 0.0 MB | 0.00 s, 0.0 MB | 0.01 s, 0.0 MB |
| Member: fetch of 5 MB | 0.09 s, 5.2 MB | 0.27 s, 5.4 MB | 0.09 s, 5.0 MB | 0.10 s, 5.1 MB |
| Member: subscription of 100,000 | 29.76 s, 1437.6 MB | 1.31 s, 0.0 MB | 41.87 s, 1372.0 MB | 1.27 s, 0.0 MB |
| Member: 32 subscribers in 6 rounds, 5,000 each | 4.30 s, 118.5 MB | 2.95 s, 5.5 MB | 4.04 s, 84.8 MB | 2.71 s, 5.0 MB |
| Member: peak memory | 165 MiB | 103 MiB | 161 MiB | 93 MiB |
| Gateway: list of 10 | 0.04 s, 0.1 MB | 0.03 s, 0.1 MB | 0.05 s, 0.1 MB | 0.04 s, 0.1 MB |
| Gateway: first of 100,000 | 0.18 s, 4.3 MB | 0.02 s, 0.1 MB | 0.14 s, 3.9 MB | 0.02 s, 0.1 MB |
| Gateway: list of 100,000 | 2.28 s, 0.7 MB | 2.34 s, 4.8 MB | 2.30 s, 0.5 MB | 2.21 s, 4.5 MB |
| Gateway: certificate, 10 entries | 0.01 s, 0.0 MB | 0.01 s, 0.0 MB | 0.01 s, 0.0 MB | 0.01 s, 0.0 MB |
| Gateway: certificate, 40,000 entries | 0.21 s, 2.0 MB | 0.01 s, 0.0 MB | 0.25 s, 1.7 MB | 0.01 s, 0.0 MB |
| Gateway: 64 scattered certificates | 6.75 s, 121.2 MB | 0.10 s, 0.4 MB | 8.28 s, 111.8 MB | 0.14 s, 0.3 MB |
| Gateway: fetch of 100 B | 0.00 s, 0.0 MB | 0.00 s, 0.0 MB | 0.00 s, 0.0 MB | 0.00 s, 0.0 MB |
| Gateway: fetch of 5 MB | 0.07 s, 5.7 MB | 0.08 s, 5.7 MB | 0.08 s, 5.2 MB | 0.10 s, 5.2 MB |
| Gateway: subscription of 100,000 | 2.91 s, 0.3 MB | 1.40 s, 0.2 MB | 2.68 s, 0.2 MB | 1.35 s, 0.0 MB |
| Gateway: 32 subscribers in 6 rounds, 5,000 each | 2.62 s, 11.2 MB | 2.61 s, 6.1 MB | 2.36 s, 10.2 MB | 2.56 s, 5.6 MB |
| Gateway: peak memory | 188 MiB | 95 MiB | 200 MiB | 110 MiB |
| CLI: list of 10 | 0.09 s, 0.1 MB | 0.13 s, 0.1 MB | 0.11 s, 0.1 MB | 0.11 s, 0.1 MB |
| CLI: list of 100,000 | 0.41 s, 4.7 MB | 0.45 s, 4.7 MB | 0.42 s, 4.4 MB | 0.47 s, 4.4 MB |
| CLI: certificate, 10 entries | 0.07 s, 0.0 MB | 0.09 s, 0.0 MB | 0.07 s, 0.0 MB | 0.08 s, 0.0 MB |
| CLI: certificate, 40,000 entries | 0.24 s, 1.9 MB | 0.08 s, 0.0 MB | 0.28 s, 1.8 MB | 0.09 s, 0.0 MB |
| CLI: fetch of 100 B | 0.03 s, 0.0 MB | 0.04 s, 0.0 MB | 0.05 s, 0.0 MB | 0.05 s, 0.0 MB |
| CLI: fetch of 5 MB | 0.13 s, 5.7 MB | 0.15 s, 5.7 MB | 0.15 s, 5.2 MB | 0.19 s, 5.2 MB |

Before, the time went into downloading and verifying the same records again. The 100,000 records have 4.1 MB, and 4.3 MB with `kzg` proofs, so the list is now within a tenth of its least bytes.
Its 2.7 s were not traced: a gateway with all records cached took 2.3 s before, so most is the pages' own cost and the client's. An earlier run's subscription at a member downloaded 4.6 MB in 1.5 s, when the list had not left the records in the cache.
Loopback has no delay. On a real link, each page of a large round adds a round trip at a member, and every third at a gateway, to the one for its checkpoint.
