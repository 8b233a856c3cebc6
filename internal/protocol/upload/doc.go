// Package upload paces everything that a node sends in bulk to its uplink, so
// that queueing happens here, by priority, and not in the router.
//
// New rounds go first, then rebuilds, and then reads and backfill, which always keep a small share. Peers with a
// backlog take turns. The publisher's first copy of each chunk precedes everything else. During a round, clients get
// at most a third of the uplink. Packets for a slow link leave at its rate, as does a backlog for one member. Serving
// and backfill yield to the household's traffic: when pings show queueing delay at the router, they slow to as little
// as a third of the link. A new round does not yield.
package upload
