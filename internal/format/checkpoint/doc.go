// Package checkpoint defines checkpoints, which decide the rounds that count and the
// other facts that all nodes must agree on, and the proofs that commit them. It performs
// no I/O.
//
// A reader passes what any node sends to VerifyProof, and keeps the newest result,
// starting from GetBase. Every committed checkpoint extends all older ones, so a
// stale or hostile node can only end a list early.
//
// # Order and gaps
//
// Checkpoints are ordered by their term, then by round number, and then by revision, which counts the checkpoints that
// changed only sections since that round was decided. The checkpoint's round and its ancestors count, back to the
// first described round, except those in a gap. A submission counts if every round from its first to its last does. A
// gap is deleted once it is below the floor, and the first described round then follows it. While there are 2,048 gaps,
// each further one ends more than 1/1,024 of a window after the last, so that the oldest expires before there are 4,096.
// Voters enforce these rules with Contents.CanFollow.
//
// Let k be the larger of retention_rounds/64 and the smaller of retention_rounds and 64. A gap is closed once the
// checkpoint's round is at least k above its last round, and while the floor is 0. Except for the first floor, the
// floor enters a gap only once the last mark is that high too. The publisher seals no round in a closed gap.
//
// # Encoding
//
// Contents.EncodeContents, Vote and Proof state their encodings, and testdata/vectors.json has test vectors. The
// sections have these tags and bodies:
//
//   - 1, Tokens: the length (4 bytes) and hash (32) of the token log.
//   - 2, Retention: the floor (8), and up to 64 marks (8 each) that do not ascend and are not 0.
//   - 3, Durability: up to 32 ascending ranges, each as its first (8) and last round (8). The rounds of a checkpoint
//     whose proof had too few copies are removed in the next.
//   - 4, Committees: up to 256 ascending round.CommitteeRanges. A voter refuses a range that contradicts an earlier
//     checkpoint or a counted header, and the deletion of an unexpired one while there is room.
//   - 5, Index: up to 256 spans, as AppendSpans encodes them.
//   - 6, Continuations: up to 256, each as its launch's version (8), last round (8) and parent version (8).
//   - 7, Recoveries: up to 510 parent IDs and 510 recovery nonces, as that type states.
package checkpoint
