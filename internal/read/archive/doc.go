// Package archive copies namespaces to an object store before they expire, and reads them back without trusting that store.
// An [Archiver] writes, an [Archive] reads and verifies, and a [Fallback] combines one with the network.
// docs/archive.md states what a reader can prove.
//
// An archive is a set of immutable objects, so a write is complete or absent. Each segment has
// a run of rounds, with the evidence on which a list from the network rests:
//
//   - A committed checkpoint decides which rounds count. A later one cannot replace it, because expired gaps are pruned.
//   - The headers of the counted rounds are linked by their hashes up to the last, which the checkpoint or a certificate names.
//   - Each header commits to its whole index, and each index has the digests of its entries.
//
// So each segment is verified alone, under the configuration of its time. The later updates can weaken that in two
// ways. A base discards the rounds after it, which lists then omit. And once both keys are replaced, their thief can sign
// a committee, and with it any checkpoint. If the rotation does not list a segment's committee, the reader follows the
// hashes down from a later segment instead, because a header's hash covers its committee.
//
// # Writing
//
// An archiver stores the holes: the retained rounds that no segment has and no record excuses. The newest rounds are the last
// hole. It lists the store at its start and then periodically, and checks the headers, indexes and size of each retained segment that
// is new to it. It never replaces an object. If a segment is unusable, it stores those rounds under another name.
//
// An absence proves nothing, so a reader confirms that data has expired only from a record or from a verified segment.
//
// # Format
//
// This is version 1. A reader refuses a segment of another version, and ignores other objects. Integers are
// big-endian, and numbers in keys are decimal.
//
//   - rounds/SHARD/LAST-FIRST-VERSION.segment: Rounds FIRST to LAST, which is a round that counts. VERSION is the
//     configuration that verifies the segment. LAST has 20 digits, and SHARD, which is LAST / 100,000, has 15.
//   - updates/VERSION: The configuration updates up to that version, concatenated. VERSION has 20 digits.
//   - records/LAST-FIRST-VERSION-KIND.record: An unsigned statement about rounds FIRST to LAST, made under configuration VERSION.
//     LAST has 20 digits, and the content is not read. KIND is omitted for rounds that are missing on purpose, unexplained for
//     rounds that were missing before the archive had records, flawed for the segment of that name if it was damaged or lacked
//     an entry, or removed-NAME for a namespace that is kept up to round LAST.
//     A record with FIRST 0 says where the archive starts.
//
// A segment has these parts, with sizes in bytes in parentheses:
//
//   - Prefix: colonnade-archive and a line feed (18), the format version (1), and the length of the metadata (4).
//   - Metadata: The namespaces after their total length (3), each after its length (1). A checkpoint's proof after its
//     length (3). For each round that counts, the header after its length (2), and the lengths of its index (4),
//     certificate (4) and data (8).
//   - Indexes: For each round, the cells that overlap its index, each followed by its proof. Then one bit for each
//     entry of that index, lowest bit first, which is set if the segment has the entry's bytes.
//   - Certificates: For each round, its certificate or nothing. A round has one if it holds a stored entry or a part
//     of any entry that spans rounds, or if it ends the segment before the checkpoint's round.
//   - Data: For each round, the stored entries that end in it, whole and in the order of the index.
//
// The indexes cover all namespaces, because only a whole index shows that no entry is missing.
//
// A segment ends after the flush interval, which is at most a sixteenth of the retention window, at 512 rounds, or at
// 256 MiB of data or 4 MiB of indexes in its rounds.
package archive
