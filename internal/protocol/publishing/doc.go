// Package publishing makes the publisher's decisions: it queues submissions, packs
// them into rounds, signs and releases a round every interval while it holds a term,
// and acknowledges a submission once a committed checkpoint counts all its rounds.
//
// The driver keeps the bytes in a Spool. It passes QueueOpened after
// core.Started, and Submitted for each upload. Each round takes these steps:
//
//  1. While the draft is open, whole rows are packed and encoded in batches.
//  2. At the cutoff the draft is closed: the last rows, with the metadata
//     and the index, are packed and encoded, and the next draft opens.
//  3. Shortly before the release time the header is signed, and the round is stored.
//  4. At the release time, core.RoundReleased is raised. From there, publisher_path.go
//     in package protocol follows the round to its acknowledgement.
//
// A draft stays open beyond its cutoff while the network is behind with earlier rounds: see pacer.
//
// Only its key identifies a submission: one with the key of a queued or counted submission of the
// same namespace is a retry, and any other is new, whatever its bytes are. A submission has one entry, or
// as a batch several, which count one after another. A round records its part of each as a keyRun, so
// a retry skips exactly the entries that count.
//
// A namespace's entries count in the order of their submission. One may start while its predecessors' rounds
// are undecided. Its round then requires those (core.RoundReleased.FirstRequiredRound), and is given up with them.
//
// No term outlives its process, so nothing about a round has to be durable to
// prevent equivocation. The committed chain says which submissions are published,
// and under which idempotency keys. Every publisher follows it, and packs nothing before
// it has read up to the checkpoint that started its term, and has that term's tokens.
// What the chain then lacks of the queue starts again from the first byte of an entry.
//
// # Key runs
//
// A keyRun's ID is the start of the SHA-256 of a zero byte, the SHA-256 of the key, the number of its first entry in
// the request (4 bytes), and the namespace. Its fingerprint is the start of the SHA-256 of the length (8) and digest
// of each of the request's entries. A later round repeats a run if its batch takes over five minutes.
package publishing
