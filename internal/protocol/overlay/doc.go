// Package overlay plans, between rounds, the connections and
// subscriptions over which the next round travels. Package confirmation moves
// the chunks.
//
// Every design keeps a few custodians of each column connected, as sources of
// samples and repairs. They differ in how a node gets its own columns:
//
//   - gossipsub: from the libp2p mesh of each column's topic.
//   - pull: neighbors announce chunks, and each is requested once.
//   - forest: one parent per tree pushes chunks, and pull repairs.
//
// # The forest
//
// assignment.Forest plans the trees. Each node also gets the header from five peers: its nearest hubs or its earliest
// parents, and random members. Beside its parents, a member keeps hubs connected up to a total of 6, and fewer or none
// if that would give a hub over about 1,300 members. It keeps about 4 custodians of every column connected, and counts
// its parents and children among them.
//
// A parent accepts as many children as its uplink carries, and may reject a tree at any time. A parent that is silent
// or repeatedly late is replaced. A publisher with over 384 connected members disconnects those that it does not need
// after 2 idle seconds.
//
// # Outage reports
//
// Between rounds, the publisher pings the hubs and 32 random members, more often as the release nears. If a hub or
// several members stay silent while most answer, it floods a signed outage report. Every node then plans without the
// failed hubs, and pings its own peers. So a failure over about 2 s before a release is repaired before it. A hub that
// is back rejoins the plan after the next round. A report holds until the next one, or for 3 rounds. The publisher's
// node key signs "colonnade/outage-report/v1", the network ID, the round (8 bytes), the sequence (8), the length of
// late_hub_prefixes (2), late_hub_prefixes, is_new_outage (1) and hub_prefixes.
//
// While it seeds a round, the publisher also reports each hub that is silent, or that answers 70 ms late while most
// others are prompt. Members then ask others for that hub's chunks, without waiting for a timeout.
//
// A member that is connected to the publisher sends a wire.HubComplaint if a hub has sent it none of its chunks of a
// round that it completed. A hub has a fault if most of its relays among the voters complain, or if it fails while most
// others stay. After a second fault within 4 rounds, the reports exclude it for 4 rounds, and after each relapse for 4
// times as many, up to 256. An excluded hub still stores, serves and rebuilds. A new publisher knows no earlier faults.
//
// While most hubs have lately answered over 70 ms late, they are busy. The publisher then waits for each hub three times
// their median delay longer, by up to 2 s, reports none as only late, and records no faults.
//
// # Thin columns
//
// A column is thin for a node if fewer than 2 of its custodians respond. The node then asks hubs or, if they fail, the
// column's temporary custodians, a few members chosen by a hash. A request makes those fetch, serve and store the
// column for the next 3 rounds, or until they reach its custodians again. They do not advertise it.
package overlay
