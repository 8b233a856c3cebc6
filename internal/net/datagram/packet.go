package datagram

import (
	"encoding/binary"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// MaxMessageBytes bounds Message.Bytes. A diverted message and its envelope fit a stream frame of 1 MiB.
	MaxMessageBytes = 1<<20 - 16
	// headerBytes is the connection ID and the packet number.
	headerBytes = 4 + 4
	tagBytes    = 16
	// emptyPacketBytes is the size of a packet with only its flags.
	emptyPacketBytes = headerBytes + 1 + tagBytes
)

// The bits of a packet's first encrypted byte.
const (
	flagRequestsAck = 1 << iota
	flagHasAck
	flagTailMissing
	flagFlooded
	flagDefersAck
	knownFlags = 1<<iota - 1
)

var errMalformed = fmt.Errorf("%w: malformed packet", ErrViolation)

// Lane is a sequence of messages. A loss in one lane never delays the other.
type Lane uint8

// The lanes, in order of priority.
const (
	// LaneControl delivers its messages in order.
	LaneControl Lane = iota
	// LaneBulk delivers each message as soon as it is complete.
	LaneBulk
	// LaneCount is the number of lanes.
	LaneCount
)

// Message is the unit of delivery.
type Message struct {
	Lane Lane
	// Sequence counts the messages of a lane from 0. Connection.Send sets it.
	Sequence uint32
	// Bytes is the encoded size, from 1 to MaxMessageBytes.
	Bytes int
	// Data is the encoding. A driver that does not encode packets leaves it nil.
	Data []byte
	// PacingRate, unless it is 0, is the bits per second at which a message of LaneBulk leaves.
	PacingRate int64
	// IsCritical is set on a small message that gets copies where a retransmission would take long.
	IsCritical bool
	// IsAckDeferrable is set on a small message that another to the same peer usually follows, and
	// whose loss may stay unnoticed until then.
	IsAckDeferrable bool
	// Value is opaque. It reaches the receiver only in a packet that is not encoded.
	Value any
}

// Fragment is the bytes [Start, End) of a message. Its Data holds only those bytes.
type Fragment struct {
	Message
	Start, End int
}

// Ack reports the 64 packet numbers up to Largest.
type Ack struct {
	// Largest is 0 in a packet without an acknowledgment.
	Largest uint32
	// Missing has bit i set if packet Largest-i has not arrived.
	Missing uint64
	// IsTailMissing is set if the last packet of Largest's burst is overdue.
	IsTailMissing bool
}

// Packet is the content of one UDP datagram.
type Packet struct {
	// Number counts the packets of one direction from 1.
	Number uint32
	// The last packet of a burst has RequestsAck, or DefersAck if its acknowledgment may take maxAckDeferral.
	RequestsAck, DefersAck bool
	// IsFlooded is set while other traffic overflows the downlink of the packet's sender.
	IsFlooded bool
	Ack       Ack
	Fragments []Fragment
}

func (f *Fragment) getHeaderFields() [4]uint64 {
	return [...]uint64{uint64(f.Sequence)<<1 | uint64(f.Lane), uint64(f.Bytes), uint64(f.Start), uint64(f.End - f.Start)}
}

func (f *Fragment) countHeaderBytes() (bytes int) {
	for _, field := range f.getHeaderFields() {
		bytes += protowire.SizeVarint(field)
	}
	return bytes
}

// CountBytes returns the size of the packet's UDP payload.
func (p *Packet) CountBytes() int {
	bytes := emptyPacketBytes
	if p.Ack.Largest != 0 {
		bytes += protowire.SizeVarint(uint64(p.Ack.Largest)) + protowire.SizeVarint(p.Ack.Missing)
	}
	for index := range p.Fragments {
		fragment := &p.Fragments[index]
		bytes += fragment.countHeaderBytes() + fragment.End - fragment.Start
	}
	return bytes
}

// appendPayload appends the part of the packet that is encrypted.
func (p *Packet) appendPayload(buffer []byte) []byte {
	flagsIndex := len(buffer)
	buffer = append(buffer, 0)
	if p.RequestsAck {
		buffer[flagsIndex] |= flagRequestsAck
	}
	if p.DefersAck {
		buffer[flagsIndex] |= flagDefersAck
	}
	if p.IsFlooded {
		buffer[flagsIndex] |= flagFlooded
	}
	if p.Ack.Largest != 0 {
		buffer[flagsIndex] |= flagHasAck
		if p.Ack.IsTailMissing {
			buffer[flagsIndex] |= flagTailMissing
		}
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(p.Ack.Largest)), p.Ack.Missing)
	}
	for index := range p.Fragments {
		for _, field := range p.Fragments[index].getHeaderFields() {
			buffer = binary.AppendUvarint(buffer, field)
		}
		buffer = append(buffer, p.Fragments[index].Data...)
	}
	return buffer
}

// parsePayload replaces all fields but Number. The fragments refer to payload.
func (p *Packet) parsePayload(payload []byte) error {
	reader := fieldReader{rest: payload}
	flags := reader.readVarint(0, knownFlags)
	p.RequestsAck, p.Ack, p.Fragments = flags&flagRequestsAck != 0, Ack{}, p.Fragments[:0]
	p.IsFlooded, p.DefersAck = flags&flagFlooded != 0, flags&flagDefersAck != 0
	if flags&flagHasAck != 0 {
		p.Ack.Largest = uint32(reader.readVarint(1, math.MaxUint32))
		p.Ack.Missing = reader.readVarint(0, math.MaxUint64)
		p.Ack.IsTailMissing = flags&flagTailMissing != 0
	}
	for len(reader.rest) > 0 {
		name := reader.readVarint(0, math.MaxUint32<<1|1)
		messageBytes := reader.readVarint(1, MaxMessageBytes)
		start := reader.readVarint(0, messageBytes-1)
		length := reader.readVarint(1, messageBytes-start)
		message := Message{Lane: Lane(name & 1), Sequence: uint32(name >> 1), Bytes: int(messageBytes), Data: reader.readBytes(int(length))}
		p.Fragments = append(p.Fragments, Fragment{Message: message, Start: int(start), End: int(start + length)})
	}
	return reader.err
}

// fieldReader consumes the rest of its input on the first error.
type fieldReader struct {
	rest []byte
	err  error
}

// readVarint returns lowest on an error.
func (r *fieldReader) readVarint(lowest, highest uint64) uint64 {
	value, length := binary.Uvarint(r.rest)
	if length <= 0 || value < lowest || value > highest {
		r.rest, r.err = nil, errMalformed
		return lowest
	}
	r.rest = r.rest[length:]
	return value
}

// readBytes returns nil on an error.
func (r *fieldReader) readBytes(length int) (field []byte) {
	if length > len(r.rest) {
		r.rest, r.err = nil, errMalformed
		return nil
	}
	field, r.rest = r.rest[:length], r.rest[length:]
	return field
}
