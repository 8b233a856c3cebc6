// Package confirmation takes the newest rounds from header to verdict, in
// memory: it relays the header, fetches, verifies and forwards chunks, serves
// samples, and rebuilds missing chunks.
//
// A missing chunk has a planned source: the tree parent for a custody chunk, a
// reservation at a custodian for a sample. If that source is silent, declines or
// is overdue, the chunk is pulled: several holders are asked to announce it,
// and it is requested from the least loaded announcer.
//
// Package rounds stores the columns and decides the verdict. Backfill joins in
// when a round stalls, and continues alone after its deadline.
//
// # Messages
//
//  1. A node verifies each wire.HeaderPush and passes it to its header subscribers. If the round has rows, other
//     subscribers get an empty wire.ChunkControl, and send wire.HeaderQuery if they lack the header.
//  2. A parent verifies each chunk before it pushes it to its children. It keeps them if its own source fails.
//     A child that has only just subscribed sends "request" too, since the parent may already have planned the round.
//  3. A member sends "reserve" for each sample chunk to a custodian or hub, only after it has verified the header.
//     Each has a time slot, so that together the senders match the member's downlink. A sender declines a slot that it
//     cannot keep, and a second "reserve" postpones the first. No node offers its samples.
//  4. For a late chunk, a member sends "request" to another holder. If that fails, it sends "watch" to several
//     holders, and "request" to one that answers "have". It sends "cancel" to other sources once a copy arrives. A
//     holder sends a chunk once on each connection, unless one message lists it under both "cancel" and "request".
//
// # Repair
//
// A relay asks another hub, which asks the publisher, so the relay's children keep their parent. That includes a relay
// whose parent is the publisher, so a hub that rebuilds a round feeds the usual trees. Other members ask a custodian
// or a hub, and prefer the hub where members' uplinks are the limit. Leaves prefer relays and lower ranks, so those of
// a failed parent do not wait for each other. After the first failure in a round, a member prefers the peers that it
// has heard in that round, and after the second it pings the others. It postpones one sample for each repaired chunk
// that would overfill its downlink. When most replies are late, retries would add to the overload, so timeouts grow
// with the queueing delay. A node that holds 64 chunks of a stripe and stops receiving the rest rebuilds them. On a
// downlink below about 7 Mbit/s, slots never overlap, and a late chunk is requested again only once the link is idle.
// A custody chunk waits for that at most half an interval, or the round's download time.
//
// A round that takes over an eighth of the interval, and starts without parents or behind an unfinished one, reserves
// its samples only when most chunks before them have arrived. Backfill waits for such a round.
//
// Before each round, a member pings its nearest peer. If several peers take over 250 ms, as behind a household's
// upload, a second attempt would double its wait. It then reserves all samples at hubs, which cannot decline, and
// repeats those packets. It also declines reservations and gives up its leaves.
//
// Each wire.ChunkControl states how long its sender's verification batches take, with the wait for a core. A member whose
// own take over 15 ms, 4 times the median of its peers' and more than nine in ten of them, declines reservations, also
// those that it has accepted. After two such rounds it gives up its leaves.
//
// # Limits
//
//   - The newest 2 rounds stay in memory, and unfinished ones among the newest 8. Backfill takes over the others.
//   - Messages that overtake their header are kept for 2 s, up to 256 KiB for each peer and 8 MiB in all. Dropped
//     chunks are requested again when the header arrives.
//   - In one round, a member may request its custody and 16 other columns on each connection, and four times that in
//     all. Further requests are declined.
package confirmation
