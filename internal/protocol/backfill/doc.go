// Package backfill compares what a node advertises with what it stores, and requests
// the difference from the fetch engine. The one mechanism covers joining, downtime,
// a higher custody count, damage, and a new round that confirmation fails to deliver.
//
// Nothing about progress is persisted. A scan derives an entry for each incomplete
// round from the store, at the start and after each change. A bounded number of
// rounds, newest first, are loaded as tasks. A round whose task fails waits until
// a member announces one of its missing columns.
//
// The headers of old rounds, and then their seals and certificates, are requested in batches
// that share the spare downlink with the columns. Each scan also records which of those are missing.
//
// Custody of the last five rounds comes first, then their samples, then rounds that are damaged or whose verdict was
// asked for, and then the others. A node fetches only the certificates that it must hold. While its directory is still
// growing, it does not stand in for the holders of other columns. A certificate may not exist, so the node stops
// waiting once 16 of the round's sources have replied without it, or all reachable ones if those are at least half. It
// needs the seals of the rounds that count, asks once for the others, and repeats its requests for missing ones every
// 16 intervals.
//
// # What counts as missing
//
// While the chain names a parent that the node lacks, the unsealed rounds below it may be superseded. They count as
// missing. Reads by number wait for the parent during the first 5 s, and then get backfilling. Status.MissingColumnCount includes
// columns that no connected member has, but those do not raise the backfilling problem. These rounds are left out of
// it, and raise no data_lost:
//
//   - A round without a seal that is superseded or given up by a checkpoint, while no connected member has its
//     columns.
//   - A round whose header no peer supplies, if a checkpoint gave it up or it is above the chain's newest round.
//   - A superseded round that a launch or an update with --base-round has followed, after one attempt of at most half an
//     interval. The node then retries one such round about every interval.
//   - A round that a key rotation made invalid. It is not backfilled.
//
// A node asks its peers for the seal of a superseded round when it stores that round and after each start. It still
// serves the stored columns of these rounds by header hash until they expire, unless they are invalid.
package backfill
