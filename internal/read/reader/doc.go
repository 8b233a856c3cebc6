// Package reader reads published data, headers and other replies from a network. It
// drives the fetch engine: that of a node, or its own if it is a client.
//
// Most methods choose their peers, and move to others when one refuses, fails or
// stalls. Connect and the methods that end in From ask one given peer, and Poll asks several.
//
// A read downloads the cells that hold its bytes, and decodes from any 64 columns if one of those has no source.
// Concurrent reads share the downlink equally and buffer about 40 MB together. A slow consumer blocks no other, but
// while slow ones hold those buffers, the others download 0.5 MB at a time. The first range of an entry reads all of
// it, because only the SHA-256 of the whole shows that the headers commit to the reference's bytes. Later ranges follow those headers.
//
// A certificate document needs the directory of an index and one record. The records of a namespace ascend by offset, so
// a search reads a few cells for each namespace. Only a reference that it does not find costs a read of all records.
//
// A client's timeout counts time without progress. A download of the directory continues while its pages arrive, and
// once it has outlasted the timeout, a second node is tried beside the first. A client that sees no new header for two
// intervals also asks random members that it is not connected to.
package reader
