Superseded by [retention-floor](retention-floor.md) for the pruning rules.

# Segment files or Pebble

## Problem

A member holds 129,600 rounds (105 GB), a full-custody node 1.7 TB. The commit is on the acceptance path, the whole member has 100 MB of memory, and it must
be ready 2 s after a cold start. Columns are 100 KB, immutable, and expire in order, but backfill writes them out of order.

## Options

1. An append-only log for each range of rounds, with an index beside it.
2. Pebble 2.1.7 with value separation: keys of round number, header hash and column, one synced batch a round, `DeleteRange` to prune.
   `MinimumSize` 4096, `MaxBlobReferenceDepth` 10, `RewriteMinimumAge` 5 minutes, `TargetGarbageRatio` 0.2, no compression, memtables of 32 or 4 MiB.
3. As the floor: `write` and `fsync` of the column bytes to one file, with no checksum, index or pruning.

The segment store was written first, on the expectation that it would win, and then measured against the others.

Method: a throwaway program outside the repository, one process per run, on ext4 in a 32-core AMD EPYC virtual machine that other work was using (load average 9 to 59). Rounds of 48 rows
with `kzg` sizes and random bytes, one commit and one pruning per round, for three retention windows. Then the files were evicted from the page cache, the store was opened again, and 300 random columns
were read and compared. The options ran alternately, three times each; the tables give all three runs where they differ.

Member: 8 columns (805 KB a round), a window of 320 rounds, 4 ms between rounds.

| | Segments | Pebble, 32 MiB | Pebble, 4 MiB | Floor |
|---|---|---|---|---|
| Commit p50, ms | 1.8, 2.2, 3.0 | 1.6, 1.4, 2.2 | 1.5, 1.5, 2.2 | 1.7, 1.5, 4.5 |
| Commit p99, ms | 3.9, 10.9, 9.9 | 6.8, 5.5, 8.1 | 6.6, 9.8, 12.6 | 6.8, 4.5, 12.7 |
| CPU a round, ms | 2.4, 3.3, 3.2 | 4.6, 4.8, 4.6 | 6.6, 5.7, 6.9 | 1.4, 1.2, 3.7 |
| Bytes written per byte | 1.01 | 2.01 | 2.05 | 1.00 |
| Disk per retained byte | 1.00 | 1.55 | 1.08, 1.09, 1.08 | |
| Peak resident, MiB | 19, 17, 18 | 154, 153, 155 | 50, 51, 51 | 15, 15, 16 |
| Cold open, ms | 1.7, 1.7, 3.0 | 177, 171, 352 | 26, 63, 39 | |
| Cold read p50, ms | 0.30, 0.21, 0.32 | 0.30, 0.38, 0.34 | 0.30, 0.32, 0.38 | |

Full-custody node: 128 columns (12.9 MB a round), a window of 32 rounds, 64 ms between rounds.

| | Segments | Pebble, 32 MiB | Floor |
|---|---|---|---|
| Commit p50, ms | 14.9, 14.2, 13.8 | 12.0, 13.7, 12.7 | 15.5, 49.5, 11.8 |
| Commit p99, ms | 27, 22, 24 | 94, 43, 40 | 85, 78, 31 |
| CPU a round, ms | 13, 13, 13 | 71, 68, 59 | 23, 42, 10 |
| Bytes written per byte | 1.00 | 2.00 | 1.00 |
| Disk per retained byte | 1.00 | 1.21 | |
| Peak resident, MiB | 17, 16, 16 | 219, 213, 213 | 15, 14, 15 |
| Cold open, ms | 10.4, 1.2, 1.3 | 222, 192, 196 | |

Two things flatter the segments. The runs ended on a segment boundary; otherwise up to 1/32 (member) or 1/8 (full) more would be on disk. And Pebble's disk figure includes its write-ahead logs, a fixed
cost that vanishes at a real window. Pebble was not measured at a real window.

## Choice

Segments, but not for commit time: Pebble's median commit was faster in every pair of runs, by 0.2 to 0.8 ms for a member, and both are within the noise of the floor.
That is under 0.1% of the one-second target. What decides is that Pebble writes every byte twice and takes at least 30 MiB more of a member's 100 MB. The small state is a few values that rarely change, so
it is in atomically replaced files, and there is no embedded database at all.

The cost is that recovery is our own code. `internal/store/doc.go` has the format, and the last section here the figures for 129,600 rounds.

## Decisions inside the format

These were reasoned, not measured.

- **The index is a copy of the log's descriptors.** One format serves both, an index is checked against its log by comparing 128 bytes, and a missing, truncated, stale or swapped file all take the same path.
- **No search for the next descriptor after a damaged one.** Published bytes are chosen by users and could imitate a record, with a valid seal over false data.
- **No cached file descriptors.** With one, a commit to a deleted log succeeds and is lost. Each commit opens the log and compares its size and last descriptor.
- **An unindexed last group is written again before it is trusted.** After a failed fsync Linux can keep pages readable and clean, so a second fsync proves nothing.
- **A shortened index is synced, although appends to it are not.** Otherwise stale entries could return after a power loss and hide new records at the same offsets.

## What the fault tests found

The tests cut the power before each of a workload's 51 writes, syncs, renames and removals (16 ways each, 15 of them torn and followed by a second power loss), fail each of its 87 operations in turn, and kill the process at each write.
Those passed at once. The damage tests found two faults:

- The first recovery kept torn records in the log and withdrew any verdict whose columns failed their checksums. With a lost index, that also withdrew a confirmed verdict whose column had rotted later.
  Now torn records are truncated, so every record before the last group is known to have been durable, and a verdict is never withdrawn.
- A transient read error made the store load the segment again, fail to read it, and list it as empty. A load that cannot read now keeps the previous catalog.

One test was wrong. It damaged both copies of a descriptor in a loaded segment and expected a commit to repair that, but no read can see this damage before the next load.
Its replacement expects no loss before the load, exactly one record after it, and a repair then.

To check the tests, nine safeguards were removed one at a time: the log's fsync, the directory's fsync, the rewrite and the fsync of the last group, the torn-record check, the replaced-log check,
the index rewrite, and the publisher's checkpoint and upload fsync. Each removal failed the suite.

## A full window

A member's store of 129,600 rounds of one row (2.3 GB), in three runs on ext4 in a heavily loaded 32-core AMD EPYC virtual machine.
File contents were evicted from the page cache but not from the hypervisor's, so a spinning disk will be slower.

    go test ./internal/store -run '^$' -bench FullWindow -benchtime 1x

| Measure | Range |
|---|---|
| Open | 7 to 12 ms |
| Read of a random round's column | p50 0.6 to 0.7 ms, p99 2.4 to 7.3 ms |
| Listing of all rounds | 0.44 to 0.70 s |
| Pruning one segment | p50 2.1 to 3.2 ms |
| Peak resident memory | 35 to 37 MiB |
| Disk use per byte of column data | 1.046 |
