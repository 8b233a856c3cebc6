// Package scenario reads scenario files and resolves them into plans.
//
// A File says what should happen in general terms: classes of members, shares
// of them that fail, rounds that the publisher withholds. Resolve applies the
// overrides and the scaling rules and draws every random choice from the seed,
// which gives a Plan that names concrete nodes and times. The runner and the
// simulator execute the same Plan.
//
// A scenario is a TOML file, whose defaults give the reference network with 256 members. Durations are strings such as
// "1.5s", and the lists below give each key's default in parentheses.
//
// # Top level
//
//   - description: One sentence.
//   - seed (1): Decides identities, positions, targets and published bytes.
//   - members (256): Members, without the publisher and the full-custody nodes.
//   - rounds (5): Live rounds.
//   - rows, chunk_rows (48, 8): Rows per round and per chunk, before scaling.
//   - min_rows (rows): Each live round gets a random size from this to rows.
//   - namespaces (0): The rounds' data goes to this many namespaces of uneven load: of 8, the busiest gets 65%. With
//     0, each submission has its own.
//   - identities ("even"): Keys cover the columns evenly, or are "random".
//   - scale (1): Divides rows and link rates.
//   - scheme ("kzg"): Or "sha256".
//   - dissemination ("forest"): Or "pull" or "gossipsub".
//   - round_interval ("12s"): Time between releases.
//   - retention_rounds (129600): The retention window.
//   - stake_per_group (32): Stake that requires one custody group.
//   - preloaded_rounds (0): Rounds that the nodes have accepted before they start. Live rounds are numbered after
//     them.
//   - warm_up, settle ("15s", "12s"): Time before the first release and after the last.
//   - configure_rates (false): Gives each node its link's rates as the caps uplink_mbit and downlink_mbit.
//   - min_round_trip, max_round_trip ("20ms", "120ms"): Each node has a random position in a unit square. The round
//     trip grows with distance and reaches the maximum at distance 1.
//
// # Links
//
// [link.NAME] defines a link. home (25 Mbit/s) and datacenter (1,000 Mbit/s) are predefined.
//
//   - uplink_mbit, downlink_mbit (required): Rates before scaling. The MTU is 1,500.
//   - queue ("100ms"): Depth of the drop-tail queue in each direction.
//   - reordering: Holds a share of the packets back for a random time of up to delay, in each direction.
//   - jitter, loss (0): Largest extra delay and loss probability of a packet, in each direction.
//   - burst_loss: { every, duration, loss }: a higher loss probability in both directions.
//   - rate_variation: { every, min_factor }: multiplies both rates by a new random factor up to 1.
//   - rate_change: A list of { round, offset, uplink_mbit, downlink_mbit }, timed as events are. An omitted rate
//     stays.
//   - cross_traffic: A list of { kind, direction, every, duration } that shares the queue of "up" or "down". A "burst"
//     sends at mbit regardless of loss. "tcp" is a CUBIC flow with a 40 ms round trip. Without times it is continuous.
//   - nat: { port_preserving, symmetric }: the share of nodes behind each kind.
//
// every (from start to start) and duration are means of exponential times, drawn for each node. Processes run the
// product's NAT traversal. The simulator models its delay and outcome, with relays that never fail.
//
// Use --scale 1 for latency on slow links: control traffic does not shrink with the scale.
//
// # Nodes
//
// [publisher] and [full_custody] take link ("datacenter") and cores (8). [publisher] also takes standbys (0), further
// publishers of class "standby". Any of them can win the first election. [full_custody] also takes count (40), the
// nodes at 6,000 members or more. A smaller network gets proportionally less total uplink, shared by at least
// min_count (2) nodes. Set count and min_count to one number to describe a real network.
//
// Each [[class]] is a group of members. Members that no class takes form the class member.
//
//   - name (required): Nodes are named NAME-0, NAME-1 and so on.
//   - share or count (the rest): Size of the class.
//   - link, cores ("home", 2): cores sizes the node's worker pools.
//   - hard_disk (false): The disk does one thing at a time: a seek takes 10 ms, an fsync 20 ms, and data 1 s per 150
//     MB. Only recent writes are cached, and on real processes also recent reads.
//   - groups, stake (8, the stake for 8): The custody count is the larger of groups and the count from stake. With a
//     hostile behavior, groups lacks the registry's consent.
//   - behavior ("honest"): "corrupt" flips a bit in every chunk that it sends. "stall" negotiates and never sends a
//     chunk. "silent" only keeps its record and connections. "flood" also sends up to 1,000 large requests a second.
//     "lie" signs receipts without storing, and grants every term. "overclaim" advertises a 1 Gbit/s uplink, unless
//     its rates are configured. What gossipsub relays is not affected.
//
// # Events
//
// Each [[event]] has an action, a time and a target.
//
//   - round, offset: The time: the release of that live round, counted from 1, plus offset, which may be negative. An
//     event after the last round is dropped.
//   - trigger, after, trigger_timeout: Wait for the first "release", "acceptance" or "acknowledgement" of that round
//     or a later one, or for the next "grant", and then for after. If that never comes, the event happens after
//     trigger_timeout (one interval).
//   - spread: Each target gets its own time, up to this much later.
//   - every: Repeat with new targets until the last release.
//   - class: A class, "full" or "publisher". The default is any member.
//   - columns: Only custodians of one of these columns.
//   - partitioned: Select among the nodes that a partition has cut off.
//   - share or count: How many of them. The default is all.
//   - near: [x, y] in the unit square. Select the nodes nearest to it, instead of random ones.
//   - keep_custodians, keep_custodian_share: Spare a member if a column would be left with fewer member custodians
//     that are up.
//
// An event skips the nodes that another event occupies.
//
// The actions are:
//
//   - kill: SIGKILL. Peers hear nothing.
//   - leave: Clean shutdown for good. It stays in the registry, unless method = "registry".
//   - join: A registered node first starts now, with an empty store. With method = "registry", it is registered now
//     and starts 2 s later.
//   - pause: SIGSTOP.
//   - restart: Clean shutdown and start.
//   - power_loss: Unsynced writes are dropped or torn.
//   - wipe_disk, old_disk, address_change: Kill, and restart with only the key, with the store of age ago, or on
//     another port.
//   - bit_flip: Flip bits (1) random bits of the running node's store.
//   - full_disk: Writes that grow a file fail.
//   - slow_disk: Every read and sync takes delay longer.
//   - slow_link: Both link rates are multiplied by factor. It takes no trigger.
//   - partition: The targets reach only each other, and those of the same side.
//   - clock_error: The wall clock is off by clock_error.
//   - custody_change: Change the count to groups. method is "api" (default), "stake" or "config", which restarts the
//     node.
//
// pause and partition need a duration. Without one, kill, full_disk, slow_disk, slow_link and clock_error last
// forever, and a restart takes 2 s. A publisher's outage postpones all later rounds, but no events. Leave time for
// that in settle.
//
// # The publisher
//
// Each [[release]] sets behavior for the live rounds in rounds.
//
//   - withhold: Only some columns leave the publisher. It takes columns, or a random column_count; default none.
//     to_class and to_count send them only to those nodes, of which one must be up at the release. reveal_after lifts
//     the restriction.
//   - selective: It pushes nothing, and answers requests until some number of distinct columns has left. It takes
//     column_count (63) and reveal_after.
//   - starve: It releases columns that cover the custody of many members, and also answers 8 samples of each member.
//     It takes columns or column_count (55), and reveal_after.
//   - forge: As starve, and it sends a false seal. Members must stay pending, unless the voters cover under 64
//     columns. It takes columns or column_count (55).
//   - equivocate: It releases two headers with different data. The chain continues from the first. It takes
//     second_header_after (0).
//
// # Clients and checks
//
// Each [[clients]] adds readers of whole columns that are not members. They are open-loop: requests go out at random
// times whether or not earlier ones have finished, up to 256 at once per client. One in eight peer requests covers up
// to three rounds.
//
//   - protocol: "peer" (QUIC, through link) or "http".
//   - count, share: Clients: count plus share times the members.
//   - rate: Reads per second per client.
//   - round_skew, column_skew: Zipf exponents of popularity; 0 is uniform. The newest round is the most popular.
//
// The section [checks] has these keys:
//
//   - reads_per_node (1): Columns read from each node in each round.
//   - submit_every (never): How often a customer submits with a new idempotency key. It retries at each publisher in
//     turn, also after a third of the acknowledgements. One client follows its namespace, and new clients list it.
//   - recovery_every (never): How often a new client recovers a random retained round.
//   - final_recoveries (2): Rounds recovered at the end: the newest, the oldest, then random ones. The last
//     acknowledgement of each term is added.
package scenario
