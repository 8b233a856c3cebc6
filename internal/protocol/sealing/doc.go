// Package sealing gathers attestations, and signs, spreads and fetches seals.
//
// Every node attests a new round once its custody columns are durable. An attestation travels to
// the publisher backward along the header's two fastest paths, so it needs no hub and no plan. If both start at
// ordinary members, a connected hub replaces the second. Each relay verifies signatures and batches, and the
// publisher verifies only tags. The elected publisher signs the seal when seal.Tally allows it and a quorum of
// voters stores the round or a descendant. The seal returns along those paths and along all header subscriptions.
//
// Two mechanisms repair that. A node that stores a round without its seal asks changing
// peers for it. A publisher that does not get a seal that way floods a request, and the paths
// of that flood carry the attestations back. Both work for rounds of any term and age.
// A request names two rounds while the last has yielded no seals, and up to 32 otherwise. The next one waits while
// answers arrive. A starved member attests the same round once in a verdict timeout. A new round does not end the
// backoff of a node's polls while the previous one lacks its seal, and both kinds of retry follow the queueing delay.
// A recount uses the same flood to learn that a round whose seal has reduced durability is held by now.
//
// Each voter's receipt also gives its registry version and a digest of its directory's custody counts. If the digest differs
// from the publisher's, a sketch shows exactly which joins and rises the publisher lacks. A voter does not count while it has a
// newer registry, or differs too much for the sketch. The publisher takes the quorum that knows the least, and counts each member
// that only those voters know, or know with a higher count, as a custodian of every column that has not signed. It
// thus waits for the records that it lacks, and a minority's false reports change nothing while the others agree with it.
//
// After a failover, the last rounds of the old term are sealed together with the first round of the new one. A node
// ignores an attestation request whose nonce it has seen, or that is 8 rounds old. It reads stored seals for one
// request of a peer at a time, and drops further ones, which the peer repeats.
package sealing
