// Package datagram delivers messages reliably over unreliable packets. It is a
// state machine without I/O, goroutines or a clock, and is not safe for concurrent
// use. The transport drives it with a socket, and the simulator with its link model.
//
// A node has one Endpoint, with a Connection for each peer. The driver:
//
//  1. Passes messages to Connection.Send and packets to Connection.ReceivePacket.
//  2. Then calls Endpoint.Flush, which writes the packets. If the node handles the
//     delivered messages before that, its replies carry the acknowledgments.
//  3. Calls Endpoint.HandleDeadlines and Flush at the time that Endpoint.GetDeadline returns.
//
// Each message is delivered exactly once, in the order that its Lane states.
//
// The caller sends at the uplink's rate, so only a message with a PacingRate is paced. Congestion
// windows start fully open and shrink only on loss; see window. A connection needs a
// reliable stream to the same peer, to which it diverts its messages while the path
// drops all packets. docs/protocol.md has the packet format, which Cipher implements.
package datagram
