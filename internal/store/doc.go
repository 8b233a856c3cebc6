// Package store keeps headers, columns, verdicts, seals, certificates and small state on
// disk.
//
// # Formats
//
// Integers are big-endian, times are Unix nanoseconds, and column sets are bitmaps.
//
// A small file holds its value twice, each copy followed by a CRC-32C that is seeded
// with that of the file name, and is replaced atomically. The value of "format" is
// the version (1 byte, now 3) and the network ID (32), and that of "oldest" a round
// number (8).
//
// A log entry holds what one commit adds to one header's round:
//
//  1. the descriptor;
//  2. the header, unless it is already stored, or the seal or certificate, with a CRC-32C;
//  3. each column in ascending order: cell and proof for every row, then an 8-byte checksum.
//
// Every CRC-32C of a log entry is seeded with that of the network ID, a seal's or certificate's
// also with the header hash. A column's checksum is the XXH64 of the round number (8 bytes), header
// hash (32), column index (8), row count (8) and data. The descriptor is:
//
//	offset  bytes  field
//	0       1      version, 1
//	1       1      flags: 1 has a verdict, 2 starts a group, 4 is a tombstone, 8 has a certificate,
//	               16 the term is not 0, 32 has a sampling in the verdict's fields, 64 has a seal
//	2       2      row count
//	4       2      custody group count pinned for the verdict
//	6       2      size of one cell with its proof; 0 without columns
//	8       4      size of the header, seal or certificate with its checksum, or 0
//	12      8      round number
//	20      32     header hash
//	52      8      offset of this entry in the log
//	60      8      release time
//	68      16     columns in this log entry
//	84      8      verdict: acceptance time; 2^63 without one
//	92      16     verdict: custody columns
//	108     16     verdict: sampled columns
//	124     4      CRC-32C of bytes 0 to 123
//
// An index holds a copy of each descriptor, and tombstones. A tombstone withdraws
// damaged items of the log entry at its offset. One with flag 1 withdraws nothing, and records that the log
// has lost a verdict of its round.
//
// # Commits and recovery
//
// A group is the log entries that share one fsync. It becomes visible, and enters the
// index, only after that fsync. The index is not synced. Large commits are split into
// groups of 4 MiB. A failed write or fsync fails the commit and truncates the log.
//
// Loading a segment drops index entries that the log does not confirm, and checks all
// log entries that the index lacks. An unindexed last group is kept up to its first damaged
// log entry and synced again, because data can be readable without being durable. While that fails, its
// rounds may have verdicts. A group that the running process has synced needs no second sync.
//
// # Damage
//
// Until backfill repairs it, each kind of damage loses the following:
//
//   - Bytes of a column, header, seal or certificate, or a bad sector: that item. The
//     verdict stays.
//   - A log that cannot be opened, or whose last descriptor or unindexed log entries cannot be
//     read: the segment, until it is readable. Meanwhile its rounds are neither listed nor absent.
//   - A descriptor in the log or in the index: nothing, unless it is the log's last
//     descriptor, which loses its log entry.
//   - Both copies of a descriptor: that log entry, and those up to the next valid index entry.
//   - A truncated or stale log: the log entries that it no longer holds whole.
//   - A missing or swapped log: the segment. If the index of this or a truncated log remains, Disk.HasLostVerdict
//     reports the rounds that were accepted.
//   - Segments of another node: its verdicts. Headers and columns are kept.
//   - An index, "format", "oldest", or one of a small value's two copies: nothing.
//
// Disk.TakeChanges reports each loss and each return. Disk.RecheckFiles repeats failed reads.
//
// # Files
//
//   - lock: Locked while the store is open. A second process is refused.
//   - format: The format version and network ID. A newer version or another network is refused.
//   - generation: Random IDs of the last two starts on a shared volume, which package node keeps.
//   - oldest: The lowest round that is not pruned.
//   - newest: The newest header, written only while superseded rounds lie above it.
//   - state/KEY: One small value, such as the custody history or the vote.
//   - state/KEY.count: A sparse file whose size counts the writes of the vote or the custody advertisement. A backup
//     of hard links shares it, so a count that is ahead of the value's shows a restore. So does a missing file.
//   - state/KEY.reserve: Padding that is given up on a full disk, so that a voter can still grant a term, and store a
//     checkpoint, its uptime, a configuration update, a registry and their reservations.
//   - segments/FIRST+COUNT.log: The log entries of the COUNT rounds from round FIRST, in the order of writing.
//   - segments/FIRST+COUNT.index: A copy of each log entry's descriptor. It can be rebuilt from the log.
//   - segments/FIRST+COUNT.unreadable.*: A quarantined log and its index.
//   - segments/FIRST+COUNT.replacement.*: The log and index of a segment whose usual files are quarantined under their
//     own names, because the file system is too corrupt to rename them.
//
// A segment is a log with its index. It holds 1/32 of the retention window, from 4 to 256 rounds: by default 206 MB on
// a member and 3.3 GB on a full-custody node. Pruning hides rounds at once and deletes whole segments. Opening the
// store loads only the newest segment. On a full disk, reads and pruning still work. A store of format 1 or 2 is
// upgraded in place, and older programs then refuse it.
//
// # Read errors
//
// While the store's path leads to another directory than at its opening, as after its volume was detached, every file is unreadable.
//
// A read error never counts as absence, and deletes nothing. An unreadable item is fetched from peers, and its read is
// repeated at least every 32 s until one of the two succeeds.
//
// If a whole log is unreadable, its rounds count in missing_column_count, requests for them get backfilling, and
// pruning continues. The node tries the log every second, and after three failures it reports store_failure with the
// file's name. Except during the start, a read fails after 5 s, and further ones of those bytes at once until it returns.
// After 30 failures, or at once for the newest log at a
// start, and only if the rest of the disk works, the node renames the segment and backfills its rounds. Whatever it
// can still read of the renamed log, then or later, is copied back. That file is deleted once it is copied or its
// rounds expire. Until then, a request for the verdict of a round that only it has gets backfilling. If the
// segment already has a quarantined log, store_failure lasts until the operator repairs the file.
//
// A value in state/ that becomes unreadable is retried and reported in the same way. After 30 I/O errors it counts as
// damaged, so that a voter recovers its vote from the others, unless it becomes readable first. A node does not start
// while it cannot read a value that it needs at once, such as its registry or custody history, and names the file.
package store
