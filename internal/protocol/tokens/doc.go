// Package tokens decides which bearer tokens may publish.
//
// A network has one append-only Log. An Entry creates a customer's token, revokes a token, or
// replaces the operator's token. Each checkpoint names the log's length and hash, and the Table
// is the result of the committed entries. No round holds a token, so none can be lost with a round.
//
// # Authority
//
// An Ed25519 key is derived from the operator's token. The log has its public key, and it signs
// every entry, so the publisher key alone can change no token. Two entries are exempt. The first one
// signs itself, and names the token in the token file of the network's first active publisher.
// A reset names a key of a configuration update, which the registry key has signed.
// If a log is lost and may have revoked the token in the file, the next one starts with a new token.
//
// # Replication
//
// Every voter and publisher has a Replica. The active publisher's Replicator pushes new entries to
// them, and proposes the entries once a quorum has them on disk. A full disk therefore stops
// token changes, but no round. A voter verifies what it stores, and votes only for a checkpoint
// whose log it has. So whichever checkpoint a later term inherits, a quorum has stored its log,
// and a new committee has the log before its first term starts.
//
// A replica replaces only uncommitted entries, and only for the publisher of its granted term.
// That publisher appends only after its first commit, from which on no election can choose them.
//
// # Recoveries
//
// A restore of most voters, or a base in a configuration update, can make the committed log shorter.
// A signature does not cover the entry's position, so any log can take a revocation from another.
// Each replica reports the revocations that a pushed log lacks, and the publisher appends them. After a base, a replica
// also reports those that the base lacks unasked, because its node may have left the registry.
// It appends no reset before a quorum has answered. After a base, the answers must also include every intact
// elector or, without the restored voters, intersect every quorum. It packs nothing before those entries are committed.
// A restored voter remembers its readmission until the first round, so a later term waits too, then also for silent voters.
//
// # Keys and hashes
//
// A log's hash is the SHA-256 of its previous hash, at first zeros, and its last entry. An entry's hash is the SHA-256
// of a customer's token or, for the name "default", the operator's public key. That key's seed is the SHA-256 of
// "colonnade/operator-key/v1", the network ID and the token. No hash becomes valid twice.
//
// When the operator's token is revoked, its successor is the first 26 base-32 characters of the HMAC-SHA-256 of
// "colonnade/operator-successor/v1", the entry's salt and the replaced token, under the private publisher key. Any
// other entry has a zero salt.
package tokens
