package wire

//go:generate sh -c "protoc --go_out=. --go_opt=paths=source_relative *.proto"

import (
	"errors"
	"fmt"
	"reflect"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// MaxFrameBytes bounds a frame's length.
const MaxFrameBytes = 1 << 20

// ErrMalformed is wrapped by every error of Decode.
var ErrMalformed = errors.New("malformed message")

// Message is any message. One that Decode returned has passed Validate.
type Message interface {
	proto.Message
	// Validate checks sizes and ranges that do not depend on the network.
	Validate() error
}

// Control is any message except Chunk. Chunks are sent only as
// commitment.VerifiedChunk, through NewChunk.
type Control interface {
	Message
	isControl()
}

var (
	constructors [256]func() Message
	typeBytes    = map[reflect.Type]byte{}
)

// register assigns a type byte to the message type T.
func register[T any, P interface {
	*T
	Message
}](typeByte byte) {
	if constructors[typeByte] != nil {
		panic(fmt.Sprintf("type byte %d is registered twice", typeByte))
	}
	constructors[typeByte] = func() Message { return P(new(T)) }
	typeBytes[reflect.TypeFor[P]()] = typeByte
}

// GetFrameBytes returns the size of message's frame, length included.
func GetFrameBytes(message Message) int { return protowire.SizeBytes(getBodyBytes(message)) }

// GetTypeName returns the Protobuf name of message's type, such as "Chunk".
func GetTypeName(message Message) string { return string(message.ProtoReflect().Descriptor().Name()) }

// AppendFrame appends message's frame to buffer.
func AppendFrame(buffer []byte, message Message) ([]byte, error) {
	frameBytes := getBodyBytes(message)
	if frameBytes > MaxFrameBytes {
		return buffer, fmt.Errorf("%s of %d bytes exceeds the frame limit %d", GetTypeName(message), frameBytes, MaxFrameBytes)
	}
	return appendBody(protowire.AppendVarint(buffer, uint64(frameBytes)), message)
}

// Decode parses and validates a frame without its length. It does not retain frame.
func Decode(frame []byte) (Message, error) {
	if len(frame) == 0 || frame[0] == 0 {
		return nil, fmt.Errorf("%w: type byte is missing or 0", ErrMalformed)
	}
	if constructors[frame[0]] == nil {
		return &Unknown{Type: uint32(frame[0])}, nil
	}
	message := constructors[frame[0]]()
	var err error
	if frame[0] == packedChunkType {
		err = message.(*Chunk).unmarshalPacked(frame[1:])
	} else {
		err = unmarshalBody(frame[1:], message)
	}
	if err == nil {
		err = message.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrMalformed, GetTypeName(message), err)
	}
	return message, nil
}

// unmarshalBody fills an empty message. It does not retain body.
func unmarshalBody(body []byte, message Message) error {
	if err := checkEntryCount(body, message); err != nil {
		return err
	}
	return proto.UnmarshalOptions{DiscardUnknown: true, Merge: true}.Unmarshal(body, message)
}

func checkLength(field string, value []byte, expected int) error {
	if len(value) != expected {
		return fmt.Errorf("%s has %d bytes, expected %d", field, len(value), expected)
	}
	return nil
}

func checkRange[T uint32 | uint64 | int](field string, value, lowest, highest T) error {
	if value < lowest || value > highest {
		return fmt.Errorf("%s is %d, expected %d to %d", field, value, lowest, highest)
	}
	return nil
}
