// Package membership holds the signed registry of members, each member's signed
// record, and the directory of all records.
//
// Each type states its encoding. The domain string of a signature is "colonnade/NAME/v1", where NAME is registry,
// committee, record or publisher-record.
//
// In an encoded registry, a member is its node ID (32 bytes) and its stake (8). If the stake's first byte is from 128
// to 248, it is 120 more than the member's consent, and the other 7 bytes are the stake. Otherwise the member has no
// limit. Sections precede the registry as the byte 0x80, their length (4) and their encoding. Section 1 is an
// invitation.Ledger and section 2 a release.Announcement. Later versions keep the sections of unknown kinds.
//
// A record's address is a multiaddress such as /ip4/192.0.2.1/udp/7594/quic-v1, and that of a NAT relay continues with
// /p2p/PEER_ID/p2p-circuit. Its fingerprint is the first 8 bytes of its SHA-256. A bucket's digest is the first 8
// bytes of the SHA-256 of its fingerprints in node ID order, or 0 if it is empty, and a directory's digest is the same
// function of the 256 bucket digests.
//
// # Typical rates
//
// Every node downloads every new record, so a record states link rates only where they matter. Until a member has
// measured its link, its record stands for the typical rates, which are the medians of the 256 members with the lowest
// node IDs. Those members and the full-custody nodes then sign their rates. Any other member does so only once a rate
// differs from the typical one by more than a factor of 1.5.
//
// # What a client downloads
//
// A client downloads only as many records as its answer needs, in up to three steps.
//
//   - Hints, 30 kB at 50,000 members, are unverified addresses for fetching data that a reference proves.
//   - A Sample, 350 kB, serves whatever asks random members, and the search for anything that proves itself: data,
//     headers, certificates and checkpoints.
//   - The directory, 11 MB, serves every search that has failed in the sample, so no answer rests on absence from a
//     sample. Audits and the operator's commands always use it.
//
// A sample has 64 pages of 16 members, the publishers and some full-custody nodes. The pages are the first 64 distinct
// values, for the counters 0, 1 and so on, of the first 8 bytes of the SHA-256 of "colonnade/directory-sample/v1", the
// client's seed and the counter (4 bytes), modulo the page count. If over a quarter of the records are missing at two
// nodes, or the registry has no pages, the client downloads the directory.
package membership
