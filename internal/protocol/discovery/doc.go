// Package discovery keeps a node's configuration, registry and directory equal to
// its peers', and maintains the node's own custody count and record.
//
// Nodes exchange small summaries: on each new connection, after a change, and
// periodically with a few random members, the neighbors. A node that sees a newer
// registry or an unknown directory digest pulls the difference from one peer at
// a time, so it downloads and verifies each record once.
//
// With Config.IsDirectorySupplied, only the custody count and the own record are maintained.
//
// A node exchanges a summary every 2 to 4 s, and downloads between rounds. It answers one directory request of a peer
// at a time, and ignores further ones. A change of configuration, registry, address, custody or a full-custody node's
// link rates is announced at once, while other link rates and software versions wait for the summaries. In a large
// network, a node without a directory waits a random time of up to 10 s before it dials a bootstrap node, so that all
// members can start together.
//
// # The record check at the start
//
// A node cannot tell whether its volume is an old snapshot, which may lack its latest advertisement. So every start
// has two provisional stages:
//
//  1. Until a member has answered, the node serves what it has, but stores and signs nothing.
//  2. Until most of its sample of members have shown their copy of its record, it reports is_custody_provisional. The
//     node samples and serves, but answers backfilling instead of not_custodied, and lowers no custody count. Unless
//     it keeps all 128 columns, it accepts rounds only once two in a row have arrived live, the second or a later one
//     is sealed, and a quorum of voters has shown its copy of the record.
//
// A node whose store is new or a copy does not know its columns during both stages, unless it keeps all 128. It
// samples rounds but accepts none, and its advertised_columns and custody_history are null. If that lasts, it reports
// catching_up.
//
// The node's ID determines its sample, which grows from 15 to 31, 63 and 127 members while it has no majority. While
// its verdicts wait, it dials the first 31 ahead of its other peers, and its downloads do not yield to rounds. No
// timeout ends the wait. Restored nodes can be most of a small sample by chance. So below the largest size, a member
// counts only once it has heard most of its own sample since its start, and has downloaded their newer records, unless
// a digest shows that those state the same custody. The sample leaves out members that never started, once the node
// knows a round, has the records of a quorum of voters, and finds no further records at its peers.
//
// Members whose stores are new or copies may all have lost the same record. So a node with such a store also waits for
// one of these:
//
//   - Most of its sample have answered from intact disks. A peer that ends its own check reports that, and then counts.
//   - Round 1 is sealed, and its peers had reported no round.
//   - A round has arrived about an interval after its predecessor and is sealed, a quorum of voters has answered, and
//     a further interval has passed. A voter counts only if its disk is intact, or once an election has readmitted it
//     and it has downloaded its sample's newer records.
//   - Its whole largest sample has answered. If no round is known, as in a new network, every registered member must
//     have started instead.
//
// # Raising the custody count
//
// After a disk loss or a rollback, a node recovers its advertisement and its offer from its record. So a rise by PUT
// /v1/custody or group_count is promised only once more than three fifths of the sample, at each of its sizes, and
// more than three fifths of the voters have the new record on disk, and the registry that consents to it. The node
// itself does not count, so a voter of a small committee needs all the others. Every later start then hears of the
// rise even if one other member was rolled back too, unless the node has only one or three others to ask, or the
// committee has up to three voters. Until then the node backfills and serves the new columns, but its status shows the
// previous ones, which are provisional after a restart. An offer that cancels a pending fall waits in the
// same way. A rise from stake needs no such wait, because the registry
// restores it.
package discovery
