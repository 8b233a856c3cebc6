// Package archive copies namespaces to an object store before they expire, and reads them back without trusting that store.
// An [Archiver] writes, an [Archive] reads and verifies, and a [Fallback] combines one with the network.
// docs/archive.md has the stored format, and states what a reader can prove.
//
// An archive is a set of immutable segments, and has no other state, so a write is complete or absent. Each segment has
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
package archive
