# One submission log, a compact index, and key runs

This supersedes [chain-records](chain-records.md) and [retry-keys](retry-keys.md) for how keys are stored, and [publishing-machine](publishing-machine.md) for the queue's files.

## Problem

Small submissions stopped at 85 a second: 1,024 could wait, and each had a file and two fsyncs. Lifting that limit alone would not have been enough. Computed for 10,000 entries a second, the keys of 75 minutes are 45 million table entries. Each entry also took 137 bytes of its round and two JSON records in the ledger, and a certificate held the whole index, 1.9 MB in a round of 2 s. Several steps on the event loop walked the whole queue for each upload.

## Keys

| Option | Verdict |
|---|---|
| A derived key for each entry of a batch | Built first (65851869), to land the route. It keeps 45 million keys, and carried 512 entries a round. |
| A batch lies in one round | Not built. Back-pressure and fair shares can leave a namespace 2 kB of a round. |
| All entries of a batch are indexed in its last round | Not built. That index need not fit, and a certificate expects an entry in the round where it ends. |
| **One key run for each request and round** | Chosen. A retry supplies the lengths and digests, so a run is 40 bytes whatever its entry count. A partly published batch resumes at its first missing entry. |

The table is chained hashing in arrays that leave in order. `BenchmarkKeyTable` measures 57 bytes a key for 4.5 million, or 256 MB at 1,000 requests a second, and 1.9 s to hash and insert them on a busy host. A Go map was estimated at 100 bytes. A standby follows the chain, so a failover reads nothing. A restart reads only the keys, and for its own committed rounds only its ledger. A cold start with a full hour of keys was not measured.

The first design had a hole: the first runs of a slow batch expire before the hour after its acknowledgement has ended, and a retry then publishes all of it again. So a later round **renews** a run that is five minutes older than the batch's last, and the acknowledgement waits for that. The same mechanism writes the keys that only a disk of release 0.3.0 has (H83). A second hole: a batch that is dropped with entries in undecided rounds must refuse its retry until those are decided.

## Index

| Option | Verdict |
|---|---|
| Pages that each fill one cell, with lengths as varints | Not built. It needs 34 bytes an entry, but the planner cannot know its padding exactly. |
| **A directory, and records of 41 bytes** | Chosen. Sizes are exact, and 2 to 4 cells prove an entry. Its first byte tells it from the old format, so the header stays. |

`certificate` still downloads the whole index before it keeps those cells. The records are ordered, so a search by offset is possible, but was not built.

## Log

Bytes up to 32 KiB are in the log's frame. Larger ones keep a file of their own, because a stalled upload of 1 GiB would otherwise pin segments. Each segment starts with the list of what is still queued, so any segment without a queued submission can be deleted. Deleting only the oldest was rejected: a flood of retries behind one slow submission would fill the disk. The cost of sharing is that a slow sync of the log delays every namespace.

## Results

Real processes on loopback, `cmd/colonnade-load`, 16 members and a publisher. They shared 2 own and 8 common cores with the generator, on a 32-core host with a load of 50 to 80, so these count for the promises more than for latency. Each ran once. Entries have 100 bytes unless stated, and batches 1,000 entries. In every run, each acknowledged entry was listed once and read back.

| Run | Result |
|---|---|
| `kzg`, 32 rows every 2 s, 40 s: 1,000 requests and 10,000 batched entries a second, and 0.4 MB/s in large entries | It kept up. The median acknowledgement took 2.1 s for a request and 2.4 s for a batch. The publisher had 656 MB. |
| The same network, 20 requests of 1 kB a second | The median was 1.31 s, and p99 2.29 s. |
| `kzg`, 48 rows every 2 s, 600 s, with a standby: the same small entries, and 0.9 MB/s in entries of 4 MB. The leader was killed at 200 s, and 2 members at 400 s. | 6,600,134 entries. The successor was ready after 2.7 s, and no publisher exceeded 1,214 MB. Batches and large entries, 1.9 MB/s, kept up with a p99 of 15 s. **Single requests reached only 791 a second**, and ended 158 s late: the generator keeps 4,000 open, and the starved encoder made each wait about 5 s. Four reads timed out once after 30 s, for a cause that was not traced. |
| 64 rows a second, 25 s, 8 MB/s in entries of 2 MB in one namespace | With `kzg` and the IFMA code, p99 was 3.5 s, and with `sha256` 1.5 s. Nearly all rounds were full. |

A first run acknowledged nothing for ten minutes, because its 6 members covered only 48 columns. Its generator had no bound and grew to 24 GB, and the publisher logged 42,000 dropped submissions. Both now have limits.
