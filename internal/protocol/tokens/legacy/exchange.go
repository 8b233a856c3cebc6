package legacy

import (
	"cmp"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// tableStateKey holds a wire.TokenList.
const tableStateKey = "publisher-tokens"

// readStoredTable returns an empty table if the disk has none.
func readStoredTable(resources core.Resources) ([]byte, error) {
	encoded, err := resources.Store.ReadState(tableStateKey)
	if errors.Is(err, store.ErrNotFound) {
		return nil, nil
	}
	return encoded, err
}

func decodeTable(encoded []byte, decoded *wire.TokenList) error {
	return cmp.Or(proto.Unmarshal(encoded, decoded), decoded.Validate())
}

// requestTable asks publisher unless it has answered. Each attempt repeats that while the import is in doubt.
func (i *Importer) requestTable(publisher identity.NodeID) {
	if i.peerTables[publisher] == nil && i.context.Peers.Get(publisher) != nil {
		i.peerTables[publisher] = nil
		i.context.Send(publisher, &wire.EarlierTokensRequest{})
	}
}

// HandleEvent implements core.Component.
func (i *Importer) HandleEvent(event core.Event) {
	received, isMessage := event.(core.MessageReceived)
	if !isMessage {
		return
	}
	switch message := received.Message.(type) {
	case *wire.EarlierTokensRequest:
		if record := i.context.Directory.GetRecord(received.Peer); record != nil && record.IsPublisher && !i.isServing {
			i.serveTable(received.Peer)
		}
	case *wire.EarlierTokensReply:
		decoded := &wire.TokenList{}
		if _, isAsked := i.peerTables[received.Peer]; isAsked && decodeTable(message.Table, decoded) == nil {
			i.peerTables[received.Peer] = decoded
		}
	}
}

func (i *Importer) serveTable(publisher identity.NodeID) {
	reply := &wire.EarlierTokensReply{}
	i.isServing = true
	i.context.StartTask(core.QueueRead, func(resources core.Resources) (err error) {
		reply.Table, err = readStoredTable(resources)
		return err
	}, func(err error) {
		if i.isServing = false; err == nil && i.context.Peers.Get(publisher) != nil {
			i.context.Send(publisher, reply)
		}
	})
}
