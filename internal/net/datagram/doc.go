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
// drops all packets. Cipher implements the packet format.
//
// # Packet format
//
// Lane 0 delivers in order, and lane 1 as each message is complete. Each numbers its messages from 0. A number in
// parentheses is a size in bytes.
//
// The TLS exporter label EXPORTER-colonnade-datagram-v1, without a context, gives the QUIC client's connection ID (4;
// top 3 bits cleared), key (16) and nonce mask (12), and then the server's. A packet is the sender's connection ID and
// a packet number from 1 (4) as associated data, then these varints under AES-128-GCM, whose nonce is the mask XOR the
// number:
//
//  1. Flags: 1 asks for an acknowledgement now, 2 says that one follows, 4 that the acknowledged burst's end is
//     overdue, 8 that other traffic floods the sender's downlink, and 16 that the packet ends a burst whose
//     acknowledgement may wait 800 ms for a later one.
//  2. The acknowledgement: the largest packet number received, and 64 bits in which bit i says that packet largest-i
//     is missing.
//  3. For each piece of a message: 2*sequence+lane, the message's length, the piece's offset and length, and then its
//     bytes. A message is a frame without its length.
//
// Lost pieces are sent again under a new packet number. While no datagram passes, messages go on the stream in
// wire.Diverted. The session ends at packet 2^28. Forged and replayed packets get no answer, and packets go only to
// addresses that QUIC has validated.
package datagram
