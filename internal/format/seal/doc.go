// Package seal defines attestations and seals, and the rule by which attestations
// justify a seal. Each type states its encoding, with big-endian integers,
// and testdata/vectors.json has test vectors.
//
// A round needs a seal if its term's nonce starts with the bytes 5e a1 ed. The publisher may sign one once 64 columns
// are held, which Tally defines. While some column has no ordinary custodian, or once the publisher has heard most
// voters but no new attestation for half an interval (at least 2.5 s), more than half of all custodians suffice, and
// the seal then marks reduced durability. A publisher counts as a custodian unless it could not store its own round.
//
// The key of a node's tags is the SHA-256 of "colonnade/tag-key/v1", the network ID, the node's public key, the
// current publisher key and their signature.ComputeSharedSecret.
//
// A ReceiptSet has one signature.Aggregate for each 32 receipts. In it, the weight of signature i is the first 16
// bytes, little-endian, of the SHA-256 of a seed and i (4 bytes). The seed is the SHA-256 of
// "colonnade/half-aggregate/v1" and each signature's challenge, SHA-512(R, key, message).
package seal
