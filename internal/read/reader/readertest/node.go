package readertest

import (
	"cmp"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/protocol/configuration"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// Fault is a way in which a node misbehaves.
type Fault int32

// The faults.
const (
	FaultNone Fault = iota
	// FaultSilent accepts connections and answers nothing.
	FaultSilent
	// FaultWrongColumn sends the next column's cells under the requested index.
	FaultWrongColumn
	// FaultTruncated omits the last row of a column and reports success.
	FaultTruncated
	// FaultNoRounds claims to be caught up and to know no round.
	FaultNoRounds
	// FaultOwnRecordOnly omits all other members from the directory.
	FaultOwnRecordOnly
	// FaultAllPruned is FaultOwnRecordOnly, and also claims to have pruned every round but the newest.
	FaultAllPruned
	// FaultNoRegistry answers no request for the registry, so that the download of the directory times out.
	FaultNoRegistry
	// FaultEndlessRecords answers a request for records with a page of one record every few seconds.
	FaultEndlessRecords
	// FaultNoColumns answers no request for columns.
	FaultNoColumns
	// FaultNewestHeaderOnly answers no request for headers but that for the newest.
	FaultNewestHeaderOnly
)

// Node is one mock node.
type Node struct {
	Record *membership.Record
	// Stop closes the node's socket, whose port stays bound. It may be called more than once.
	Stop func()
	// IsRestarted makes the node report that it has not voted since its start.
	IsRestarted atomic.Bool
	// IsCovering makes the node serve columns outside its custody.
	IsCovering atomic.Bool
	// ReplyDelay is the time.Duration that the node waits before it handles a message.
	ReplyDelay atomic.Int64
	// ReplyLatency is ReplyDelay that does not delay the following messages further.
	ReplyLatency atomic.Int64
	// Certificates maps a header hash to the encoded certificate that the node has.
	Certificates sync.Map
	// IsVoteIntact is false for a node that replies as one with a new disk.
	IsVoteIntact atomic.Bool
	// IsAwaitingCertificates makes the node reply as one that still backfills those that it lacks.
	IsAwaitingCertificates atomic.Bool
	// Proof is the proof that the node has, or nil.
	Proof atomic.Pointer[checkpoint.Proof]
	// Signed, if set, is the checkpoint that the node has voted for instead of that of Proof.
	Signed atomic.Pointer[checkpoint.Checkpoint]
	// GrantedTerm and HeldTerm, if set, are part of every CheckpointReply.
	GrantedTerm, HeldTerm atomic.Pointer[round.Term]
	// Seal, if set, is part of every CertificateReply.
	Seal atomic.Pointer[seal.Seal]
	// Configuration, if set, replaces Network.Updated for this node.
	Configuration atomic.Pointer[network.File]
	// Superseded, if set, has the superseded headers of every InventoryReply.
	Superseded atomic.Pointer[wire.InventoryReply]
	// Missing has the round.ID of each round that the node lacks as a key.
	Missing sync.Map
	// Unreadable has the round.ID of each round whose columns the node refuses as a key.
	Unreadable sync.Map
	// Omitted, if set, is left out of the node's directory.
	Omitted atomic.Pointer[membership.Record]

	network   *Network
	transport *transport.Transport
	fault     atomic.Int32
}

// SetFault replaces the node's fault.
func (n *Node) SetFault(fault Fault) { n.fault.Store(int32(fault)) }

// SetLimits replaces the node's limits for new connections.
func (n *Node) SetLimits(limits transport.Limits) { n.transport.SetLimits(limits) }

func (n *Node) hasFault(faults ...Fault) bool { return slices.Contains(faults, Fault(n.fault.Load())) }

// StartNode starts the node with index in Nodes, until the test ends.
func (n *Network) StartNode(index int, socket net.PacketConn) *Node {
	reservePort(n.t, socket)
	endpoint, err := transport.Open(transport.Options{
		PrivateKey: n.Nodes[index].PrivateKey, NetworkID: n.File.NetworkID, PacketConn: socket,
	})
	require.NoError(n.t, err)
	isOwn := func(record *membership.Record) bool { return record.NodeID == n.Nodes[index].NodeID }
	node := &Node{Record: n.Records[slices.IndexFunc(n.Records, isOwn)], network: n, transport: endpoint}
	stopping := make(chan struct{})
	node.Stop = sync.OnceFunc(func() {
		close(stopping)
		require.NoError(n.t, endpoint.Close())
	})
	n.t.Cleanup(node.Stop)
	go func() {
		for {
			select {
			case <-endpoint.Ready():
				event, isMessage := endpoint.NextEvent().(core.MessageReceived)
				if _, isPadding := event.Message.(*wire.Padding); isMessage && !isPadding && !node.hasFault(FaultSilent) {
					select {
					case <-time.After(time.Duration(node.ReplyDelay.Load())):
						if latency := time.Duration(node.ReplyLatency.Load()); latency > 0 {
							time.AfterFunc(latency, func() { node.handleMessage(event.Peer, event.Message) })
						} else {
							node.handleMessage(event.Peer, event.Message)
						}
					case <-stopping:
					}
				}
			case <-stopping:
				return
			}
		}
	}()
	return node
}

func (n *Node) handleMessage(peer identity.NodeID, message wire.Message) {
	n.network.mutex.Lock()
	defer n.network.mutex.Unlock()
	var replies []wire.Control
	switch request := message.(type) {
	case *wire.RegistryRequest:
		registry := cmp.Or(n.network.NextRegistry.Swap(nil), n.network.Registry)
		if len(request.SampleSeed) > 0 && registry.IsPaged() {
			sample := registry.EncodeSample(membership.SampleSeed(request.SampleSeed), membership.NewDirectory(n.listRecords()))
			replies = wire.NewSamplePages(request.RequestId, 0, sample)
			break
		}
		n.network.RegistryRequestCount.Add(1)
		if !n.hasFault(FaultNoRegistry) {
			replies = wire.NewRegistryPages(request.RequestId, 0, registry.EncodeUpdate(nil), false)
		}
	case *wire.UpdatesRequest:
		reply := configuration.NewReply(cmp.Or(n.Configuration.Load(), n.network.Updated.Load(), &network.File{}), request)
		reply.UnixMicroseconds = time.Now().UnixMicro()
		replies = append(replies, reply)
	case *wire.RecordsRequest:
		if n.hasFault(FaultEndlessRecords) {
			replies = append(replies, &wire.RecordsPage{RequestId: request.RequestId, Records: [][]byte{n.Record.Encode()}})
			time.AfterFunc(5*time.Second, func() { n.handleMessage(peer, message) })
			break
		}
		replies = append(replies, n.answerRecordsRequest(request))
	case *wire.HeadersRequest:
		if n.hasFault(FaultNewestHeaderOnly) && request.FirstRound > 0 {
			break
		}
		replies = append(replies, n.answerHeadersRequest(request))
	case *wire.CertificateRequest:
		stored, _ := n.Certificates.Load(round.Hash(request.HeaderHash))
		encoded, _ := stored.([]byte)
		reply := &wire.CertificateReply{RequestId: request.RequestId, Certificate: encoded}
		reply.IsAbsent = encoded == nil && !n.IsAwaitingCertificates.Load()
		if roundSeal := n.Seal.Load(); roundSeal != nil {
			reply.Seal = roundSeal[:]
		}
		replies = append(replies, reply)
	case *wire.CheckpointRequest:
		replies = append(replies, n.answerCheckpointRequest(request))
	case *wire.InventoryRequest:
		reply := &wire.InventoryReply{RequestId: request.RequestId}
		reply.SealedSuperseded, reply.UnsealedSuperseded = n.Superseded.Load().GetSealedSuperseded(), n.Superseded.Load().GetUnsealedSuperseded()
		for offset := range uint64(request.RoundCount) {
			reply.AddRound(n.getClaimedColumns(request.FirstRound + offset))
		}
		replies = append(replies, reply)
	case *wire.ColumnsRequest:
		if n.hasFault(FaultNoColumns) {
			break
		}
		for column := range round.DecodeColumnSet(request.Columns).All() {
			status := n.sendColumn(peer, request, column)
			replies = append(replies, &wire.ColumnResult{RequestId: request.RequestId, Round: request.FirstRound, Column: uint32(column), Status: status})
		}
	}
	for _, reply := range replies {
		n.transport.Perform(core.Send{Peer: peer, Message: reply})
	}
}

func (n *Node) answerCheckpointRequest(request *wire.CheckpointRequest) *wire.CheckpointReply {
	proof := n.Proof.Load()
	reply := &wire.CheckpointReply{
		RequestId: request.RequestId, ConfigurationVersion: cmp.Or(n.Configuration.Load(), n.network.Updated.Load(), n.network.File).GetConfigurationVersion(),
		IsVoteIntact: proof != nil || n.IsVoteIntact.Load(), SignedPosition: cmp.Or(n.Signed.Load(), proof.GetCheckpoint()).GetPosition().Encode(),
		IsRestarted: n.IsRestarted.Load(),
	}
	if proof != nil {
		reply.Proof = proof.Encode()
	}
	if term := n.GrantedTerm.Load(); term != nil {
		reply.GrantedTerm = term.Encode()
	}
	if term := n.HeldTerm.Load(); term != nil {
		reply.HeldTerm = term.Encode()
	}
	return reply
}

func (n *Node) listRecords() []*membership.Record {
	return slices.DeleteFunc(slices.Clone(n.network.Records), func(record *membership.Record) bool {
		return record == n.Omitted.Load() || n.hasFault(FaultOwnRecordOnly, FaultAllPruned) && record != n.Record ||
			n.network.IsHidden != nil && n.network.IsHidden(n, record)
	})
}

// answerRecordsRequest answers with whole buckets, in one page.
func (n *Node) answerRecordsRequest(request *wire.RecordsRequest) *wire.RecordsPage {
	page, records, byteCount := &wire.RecordsPage{RequestId: request.RequestId, IsLast: true}, n.listRecords(), 0
	for index, bucket := range request.Buckets {
		if byteCount > wire.DirectoryPageBytes {
			page.RemainingBuckets = request.Buckets[index:]
			break
		}
		for _, record := range records {
			if record.NodeID[0] == bucket {
				page.Records, byteCount = append(page.Records, record.Encode()), byteCount+len(record.Encode())
			}
		}
	}
	return page
}

func (n *Node) answerHeadersRequest(request *wire.HeadersRequest) *wire.HeadersReply {
	reply := &wire.HeadersReply{RequestId: request.RequestId, IsVoteIntact: n.IsVoteIntact.Load(), OldestRound: n.network.getFloor()}
	if n.hasFault(FaultAllPruned) {
		reply.OldestRound = n.network.newest.Number
	}
	for _, stored := range n.listRounds(cmp.Or(request.FirstRound, n.getNewestRound()), request.RoundCount) {
		reply.Headers = append(reply.Headers, stored.Header.Encode())
	}
	return reply
}

func (n *Node) getClaimedColumns(number round.Number) (columns round.ColumnSet) {
	if len(n.listRounds(number, 1)) > 0 {
		return n.Record.Columns.Subtract(n.network.withheld)
	}
	return columns
}

func (n *Node) getNewestRound() round.Number {
	for _, stored := range slices.Backward(n.network.rounds) {
		if _, isMissing := n.Missing.Load(stored.Header.ID); !isMissing {
			return stored.Header.Number
		}
	}
	return 0
}

// listRounds returns the retained rounds in a range.
func (n *Node) listRounds(first round.Number, count uint32) []commitmenttest.Round {
	return slices.DeleteFunc(slices.Clone(n.network.rounds), func(stored commitmenttest.Round) bool {
		number := stored.Header.Number
		_, isMissing := n.Missing.Load(stored.Header.ID)
		isMissing = isMissing || n.hasFault(FaultAllPruned) && number < n.network.newest.Number
		return isMissing || n.hasFault(FaultNoRounds) || number < first || number >= first+uint64(count) ||
			number < n.network.getFloor()
	})
}

func (n *Node) sendColumn(peer identity.NodeID, request *wire.ColumnsRequest, column int) wire.ColumnStatus {
	variants := n.listRounds(request.FirstRound, 1)
	index := slices.IndexFunc(variants, func(stored commitmenttest.Round) bool {
		return len(request.HeaderHash) == 0 || stored.Header.Hash == round.Hash(request.HeaderHash)
	})
	switch {
	case index < 0:
		return wire.ColumnStatus_COLUMN_STATUS_UNKNOWN_ROUND
	case !n.Record.Columns.Has(column) && !n.IsCovering.Load():
		return wire.ColumnStatus_COLUMN_STATUS_NOT_CUSTODIED
	case n.network.withheld.Has(column):
		return wire.ColumnStatus_COLUMN_STATUS_BACKFILLING
	}
	stored := variants[index]
	if _, isUnreadable := n.Unreadable.Load(stored.Header.ID); isUnreadable {
		return wire.ColumnStatus_COLUMN_STATUS_BACKFILLING
	}
	verified, endRow := stored.Columns[column], stored.Header.RowCount()
	if request.RowCount > 0 {
		endRow = min(endRow, int(request.FirstRow+request.RowCount))
	}
	if n.hasFault(FaultTruncated) {
		endRow--
	}
	if n.hasFault(FaultWrongColumn) {
		chunk := stored.Columns[(column+1)%round.ColumnCount].Chunk()
		chunk.Column = column
		forged, _ := commitment.Codec{Scheme: acceptingScheme{n.network.codec.Scheme}}.Verify(stored.Header, []round.Chunk{chunk}) // The shape is valid.
		verified = forged[0]
	}
	for row, stripeRows := int(request.FirstRow), n.network.File.StripeRows; row < endRow; row += stripeRows - row%stripeRows {
		chunk := verified.Slice(round.RowRange{First: row, Count: min(stripeRows-row%stripeRows, endRow-row)})
		n.network.ServedBytes.Add(int64(len(chunk.Chunk().Data)))
		n.transport.Perform(core.SendChunk{Peer: peer, Chunk: chunk, RequestID: request.RequestId})
	}
	return wire.ColumnStatus_COLUMN_STATUS_SERVED
}

// acceptingScheme lets a faulty node send a chunk that does not match.
type acceptingScheme struct{ commitment.Scheme }

func (acceptingScheme) VerifyBatch(*round.Header, []round.Chunk) error { return nil }
