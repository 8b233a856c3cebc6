// Package wire defines the messages that peers exchange.
//
// A frame is a varint length, followed by that many bytes: one type byte and a
// Protobuf message.
//
// Later versions may add types, fields and enum values. A receiver ignores an
// unknown type or field, and treats an unknown status as a refusal that proves
// nothing.
//
// A frame has at most 1 MiB. Its unpacked lists together have at most 512 entries, plus one for each 16 bytes of the
// message. A malformed message ends the session.
//
// The .proto files define each message's fields and who may send it. The Go file of the same name has its type byte,
// and its Validate method the bounds. GetLane says which messages travel as datagrams.
//
// # Bans
//
// A peer is banned for an hour only on proof: an item of a known version that fails verification, or twice the limits
// of package serving. An item that names a version which is not among the node's updates causes no ban.
package wire
