package node

import (
	"context"
	"io"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/reader"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// lazyReader defers the reader's socket and memory, which most nodes never need.
type lazyReader struct {
	mutex    sync.Mutex
	reader   *reader.Reader
	isClosed bool
}

func (l *lazyReader) close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed = true; l.reader == nil {
		return nil
	}
	return l.reader.Close()
}

// GetReader returns the node's reader, which uses the node's directory but its
// own connections, so that reads do not queue ahead of live rounds.
func (n *Node) GetReader() (_ *reader.Reader, err error) {
	n.reader.mutex.Lock()
	defer n.reader.mutex.Unlock()
	if n.reader.isClosed {
		return nil, ErrStopped
	}
	if n.reader.reader == nil {
		n.reader.reader, err = reader.Open(reader.Options{Network: n.Network, GetDirectory: n.directory.Load, Logger: n.Logger})
	}
	return n.reader.reader, err
}

// Fetch streams the verified bytes of reference from the network to output.
func (n *Node) Fetch(ctx context.Context, reference round.Reference, output io.Writer) error {
	source, err := n.GetReader()
	if err != nil {
		return err
	}
	return source.Fetch(ctx, reference, output)
}
