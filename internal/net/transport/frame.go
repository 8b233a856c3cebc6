package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	pool "github.com/libp2p/go-buffer-pool"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

const (
	// readBufferBytes holds a run of control messages. Larger frames bypass the buffer.
	readBufferBytes = 1 << 10
	// minWriteBytes makes every packet with a message longer than 42 bytes. quic-go
	// answers no shorter packet with a stateless reset, so without padding a Ping
	// would not reveal that the peer has restarted.
	minWriteBytes = 18
	// paddingType is the type byte of a frame that the receiver skips.
	paddingType = 0
)

// appendPadding extends frames to at least minWriteBytes.
func appendPadding(frames []byte) []byte {
	if len(frames) >= minWriteBytes {
		return frames
	}
	length := max(1, minWriteBytes-len(frames)-1)
	return append(append(frames, byte(length), paddingType), make([]byte, length-1)...)
}

// skipPadding skips one padding frame, if that is next. A second one is malformed.
func skipPadding(reader *bufio.Reader) error {
	prefix, err := reader.Peek(1)
	if err != nil || prefix[0] == 0 || prefix[0] >= minWriteBytes {
		return err
	}
	prefix, err = reader.Peek(2)
	if err == nil && prefix[1] == paddingType {
		_, err = reader.Discard(1 + int(prefix[0]))
	}
	return err
}

// readFrame returns the next message and the size of its frame.
func readFrame(reader *bufio.Reader) (wire.Message, int, error) {
	if err := skipPadding(reader); err != nil {
		return nil, 0, err
	}
	length, err := binary.ReadUvarint(reader)
	if err != nil {
		return nil, 0, err
	}
	if length > wire.MaxFrameBytes {
		return nil, 0, fmt.Errorf("%w: frame length %d exceeds %d", wire.ErrMalformed, length, wire.MaxFrameBytes)
	}
	frame := pool.Get(int(length))
	defer pool.Put(frame)
	if _, err := io.ReadFull(reader, frame); err != nil {
		return nil, 0, err
	}
	message, err := wire.Decode(frame)
	return message, protowire.SizeBytes(len(frame)), err
}
