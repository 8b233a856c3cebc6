// Package fetch obtains data from peers, for nodes and for clients.
//
// A Query asks for one reply that any of several sources can give. The engine
// chooses a source, dials it if necessary, waits for capacity on the downlink, and
// adds a further source when one refuses or stalls. A Request names columns of a
// round. It runs one Query for each, verifies the replies in batches, and can
// recover columns that no source has from any 64 others.
//
// Everything runs on the event loop of a core.Context. No callback runs inside
// the call that starts, retries or cancels its Query or Request.
//
// Nodes and clients request a column from the custodian that should deliver first, then from temporary custodians, and
// last from the publisher. If a source refuses or stalls, they add another. Backfill uses the spare downlink, while
// reads may fill it. Both pause for each new round, except reads of up to 1 MiB. When downloads compete, the custody
// and samples of recent rounds get at least as much as reads, and every other kind keeps a share.
package fetch
