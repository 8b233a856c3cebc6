package publishing

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

const (
	// maxHeaderSourceCount bounds the members that one Source.ReadHeaders asks.
	maxHeaderSourceCount = 8
	// rowTimeout bounds one attempt to fetch a row, whose sources may stall.
	rowTimeout = 15 * time.Second
)

var errUnavailable = errors.New("neither the store nor any member that answered has it")

// Source reads the rounds of a committed chain. Each method makes one attempt, and
// calls onFinished once, after it has returned.
type Source interface {
	// GetFloorRound returns the oldest round that has not expired.
	GetFloorRound() round.Number
	// ReadHeaders obtains the header of id and some of its ancestors from round first on.
	// The result may hold other headers too, and is empty after a failure.
	ReadHeaders(id round.ID, first round.Number, onFinished func([]*round.Header))
	// ReadPayload obtains verified bytes of a round.
	ReadPayload(header *round.Header, extent round.Extent, onFinished func([]byte, error))
}

// NetworkSource is the Source that reads the node's store, and asks members for what that lacks.
type NetworkSource struct {
	Engine *fetch.Engine
	Floor  interface{ GetFloorRound() round.Number }
}

// GetFloorRound implements Source.
func (s NetworkSource) GetFloorRound() round.Number { return s.Floor.GetFloorRound() }

// ReadHeaders implements Source.
func (s NetworkSource) ReadHeaders(id round.ID, first round.Number, onFinished func([]*round.Header)) {
	count := int(min(id.Number-first+1, wire.MaxRoundsPerRequest))
	var stored []*round.Header
	s.Engine.GetContext().RunFunction(core.QueueRead, func(resources core.Resources) {
		for next := id; len(stored) < count; next = stored[len(stored)-1].GetParentID() {
			header, err := resources.Store.ReadHeader(next)
			if err != nil {
				return // Members supply the rest.
			}
			stored = append(stored, header)
		}
	}, func() {
		if len(stored) > 0 {
			onFinished(stored)
		} else {
			s.requestHeaders(id, count, onFinished)
		}
	})
}

// requestHeaders checks no signature, because the hashes link each header that is used to a checkpoint.
func (s NetworkSource) requestHeaders(id round.ID, count int, onFinished func([]*round.Header)) {
	context := s.Engine.GetContext()
	query := &fetch.Query{
		Sources: func(yield func([]*membership.Record, int) bool) {
			yield(context.Directory.ListRecords(), maxHeaderSourceCount)
		},
		BuildMessage: func(requestID uint64) wire.Control {
			first := id.Number - uint64(count) + 1
			return &wire.HeadersRequest{RequestId: requestID, FirstRound: first, RoundCount: uint32(count)}
		},
		ReplyBytes: count * context.Config.MaxRows * context.Config.ProofBytes, // A commitment has the size of a proof.
		OnFailed:   func() { onFinished(nil) },
	}
	query.OnReply = func(_ identity.NodeID, messages []wire.Message) {
		var headers []*round.Header
		reply, _ := messages[0].(*wire.HeadersReply)
		for _, encoded := range reply.GetHeaders() {
			if header, err := round.DecodeHeader(encoded); err == nil {
				headers = append(headers, header)
			}
		}
		if !slices.ContainsFunc(headers, func(header *round.Header) bool { return header.ID == id }) {
			query.RejectReply()
			return
		}
		query.Cancel()
		onFinished(headers)
	}
	s.Engine.StartQuery(query)
}

// ReadMetadata obtains the metadata of a round with an index. It is nil unless that has the first format and names one.
func (s NetworkSource) ReadMetadata(header *round.Header, onFinished func(*wire.RoundMetadata, error)) {
	s.ReadPayload(header, header.GetIndexExtent(), func(index []byte, err error) {
		entries, extent, indexError := splitIndex(header, index)
		if err = cmp.Or(err, indexError); err != nil || extent.Length == 0 {
			onFinished(nil, err)
			return
		}
		s.ReadPayload(header, extent, func(encoded []byte, err error) {
			metadata, metadataError := decodeMetadata(encoded, len(entries))
			onFinished(metadata, cmp.Or(err, metadataError))
		})
	})
}

// ReadPayload implements Source. It reads one row after another.
func (s NetworkSource) ReadPayload(header *round.Header, extent round.Extent, onFinished func([]byte, error)) {
	part := extent
	part.Length = min(extent.Length, round.RowPayloadBytes-extent.Offset%round.RowPayloadBytes)
	s.readRow(header, part, func(start []byte, err error) {
		if err != nil || part == extent {
			onFinished(start, err)
			return
		}
		remainder := round.Extent{Offset: part.End(), Length: extent.Length - part.Length}
		s.ReadPayload(header, remainder, func(end []byte, err error) { onFinished(slices.Concat(start, end), err) })
	})
}

func (s NetworkSource) readRow(header *round.Header, part round.Extent, onFinished func([]byte, error)) {
	context := s.Engine.GetContext()
	request := &fetch.Request{
		Header: header, Columns: part.GetColumns(), Rows: part.GetRows(), Mode: fetch.ModeDecode, IsRead: true,
	}
	var timer *core.Timer
	request.OnFinished = func() {
		timer.Stop()
		request.Cancel()
		if !request.IsComplete() {
			onFinished(nil, fmt.Errorf("row %d of round %d: %w", request.Rows.First, header.Number, errUnavailable))
			return
		}
		var payload []byte
		context.StartTask(core.QueueRead, func(resources core.Resources) (err error) {
			payload, err = request.DecodePayload(resources.Codec, part)
			return err
		}, func(err error) { onFinished(payload, err) })
	}
	timer = context.After(rowTimeout, request.OnFinished)
	s.Engine.Start(request)
}
