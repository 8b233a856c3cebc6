// Package network reads and writes the network file: the constants, public keys
// and bootstrap addresses that every node and client of one network shares.
//
// # Parameters digest
//
// Configuration version 0 is the network file. Its digest is the SHA-256 of one line "KEY VALUE\n" each for
// network_id, publisher_key, registry_key, scheme, max_blobs, stripe_rows, round_interval, retention and
// stake_per_group. The first three are 0x and lowercase hex. Durations are as Go prints them (12s, 432h0m0s), with
// retention rounded up to whole intervals.
//
// # Updates
//
// Change defines an update's content, and updateBody its encoding, in which byte strings are base64. An update signs
// the domain string "colonnade/configuration/v1", and a Reservation "colonnade/reservation/v1". No key may be used
// twice.
//
// Versions rise, and stay below 2^63. They are Unix times in microseconds, from 2^50 on, except that releases up to
// 0.5.0 counted from 1. If two lists differ after a common prefix, the one with the higher last version replaces the
// other, provided that this version is at least 2^50 and the discarded updates have no publisher_key, registry_key or
// operator_key. A client may also discard the first and the last of those, unless its updates.bin has them. If either
// list has a launch_nonce or a committee after the prefix, in a version of at least 2^50, the replacing list must have
// one above every discarded version. A signature that names a version of at least 2^50 between two updates is
// checked with the keys of the earlier one, and may have up to 256 rows.
//
// The first update with a new registry key after a configuration with a revoked publisher key limits that
// configuration's certificates. Up to the last of its committee ranges, a round must have the committee of its range,
// and after it one of Change.VerifiedCommittees. A checkpoint's proof counts as the round after its own.
package network
