// Package serving answers any peer's requests for stored headers and columns.
//
// Load never causes a refusal. Each peer has a bounded queue of requests, peers
// take turns at the disk, and the upload scheduler interleaves their chunks.
// Members and other peers have separate budgets for data that is read but not
// yet sent, so that neither group can exhaust the other's. A peer whose connection
// is blocked gives up its part of an exhausted budget, and its data is read again.
//
// While a new round arrives, peers get one read at a time, so that its fsyncs do not queue on a hard disk. For each
// round and column, a wire.ColumnsRequest gets chunks and then one wire.ColumnResult, and only the status SERVED marks
// a complete column. Each of the two budgets has 12 MiB, and all peers together get about 10,000 refusals a second.
// Beyond either, readers wait.
package serving
