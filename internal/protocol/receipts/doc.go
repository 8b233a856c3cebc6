// Package receipts gives a member evidence, other than the publisher's word, that a round is stored:
// receipts from a quorum of voters that cover 64 columns. A verdict needs that beside the seal.
//
// For a new round:
//
//  1. Each node asks the first peer that sent it the header for the round's receipt set, which forms a
//     tree whose root is the publisher. It asks the second too if it has requesters, or if the set is late.
//  2. Each voter sends a storage receipt to the publisher once its custody is durable.
//  3. The publisher forms the set, and each node verifies it before it answers those requests.
//
// After a failover, the old term's unfinished rounds take the tree of the new term's first, and its publisher asks the voters again.
//
// That does not wait for the seal. Sets stay in memory only. A node that still lacks the evidence when
// its verdict needs nothing else searches for it: the round's certificate is a stored form of it, and
// for a round without one, a publisher asks the present voters again.
//
// The publisher does not choose the committee: see committees.go. Nor can it keep an accepted
// header from the custodians by signing others of its number: see variants.go.
//
// # The search
//
// A node asks hubs, the certificate's holders and the publisher in turn, without giving up, for up to 16 rounds at
// once. An attempt waits at least twice as long as recent replies have taken. A member with a hub spares the
// publisher in its first turn: the hub asks for an overdue set once, for all of its members.
//
//   - For one of the newest 8 rounds, it takes a peer's receipt set or the certificate.
//   - For an older round it takes the certificate, so no voter needs to be up. A certificate counts if the newest
//     checkpoint names its committee for that round.
//   - For a round without a usable certificate, as after a failover, any one publisher must be up. Each present voter
//     signs for as much of its custody as it stores, which must be at least its first 8 columns.
package receipts
