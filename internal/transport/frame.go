package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	pool "github.com/libp2p/go-buffer-pool"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cobalt-relay/colonnade/internal/wire"
)

// readBufferBytes holds a run of control messages. Larger frames bypass the buffer.
const readBufferBytes = 1 << 10

// readFrame returns the next message and the size of its frame.
func readFrame(reader *bufio.Reader) (wire.Message, int, error) {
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
