// Package behavior makes members and the publisher misbehave, by wrapping the
// product's state machine. Like that machine it performs no I/O and is
// deterministic, so real processes and the simulator share it.
package behavior

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	claimedUplinkBitsPerSecond = 1e9
	floodPeriod                = 100 * time.Millisecond
	// maxFloodCount bounds the requests of one floodPeriod on a fast link.
	maxFloodCount = 100
	// floodRequestBit marks the request IDs that the machine did not allocate.
	floodRequestBit = 1 << 62
)

// WrapMember returns a stepper that drives machine with the given behavior.
// What gossipsub relays does not pass through the machine and is not affected.
func WrapMember(machine *protocol.Machine, behavior scenario.Behavior) protocol.Stepper {
	switch behavior {
	case scenario.BehaviorCorrupt:
		return rewriter{machine, func(action core.Action) core.Action { return corruptChunk(action, machine.Config.ProofBytes) }}
	case scenario.BehaviorStall:
		return rewriter{machine, dropChunks}
	case scenario.BehaviorSilent:
		return rewriter{machine, keepMembershipOnly}
	case scenario.BehaviorFlood:
		return flooder{machine}
	case scenario.BehaviorLie:
		return newLiar(machine)
	case scenario.BehaviorOverclaim:
		machine.AddComponents(overclaimer{machine.Context})
		return machine
	default:
		return machine
	}
}

// rewriter replaces each action of a machine, or drops it if rewrite returns nil.
type rewriter struct {
	*protocol.Machine
	rewrite func(core.Action) core.Action
}

func (r rewriter) Step(clock core.Clock, event core.Event) []core.Action {
	actions := r.Machine.Step(clock, event)
	for index, action := range actions {
		actions[index] = r.rewrite(action)
	}
	return slices.DeleteFunc(actions, func(action core.Action) bool { return action == nil })
}

// acceptingScheme lets a Codec mark any chunk of the right size as verified.
type acceptingScheme struct {
	commitment.Scheme
	proofBytes int
}

func (s acceptingScheme) ProofBytes() int                              { return s.proofBytes }
func (acceptingScheme) VerifyBatch(*round.Header, []round.Chunk) error { return nil }

func corruptChunk(action core.Action, proofBytes int) core.Action {
	send, isChunk := action.(core.SendChunk)
	chunk := send.Chunk.Chunk()
	if !isChunk || len(chunk.Data) == 0 {
		return action
	}
	// The lowest bit of a field element keeps it in range, so that only the proof check fails.
	chunk.Data = slices.Clone(chunk.Data)
	chunk.Data[round.FieldElementBytes-1] ^= 1
	header := &round.Header{ID: chunk.Round, Commitments: make([][]byte, chunk.Rows.End())}
	send.Chunk = commitment.Codec{Scheme: acceptingScheme{proofBytes: proofBytes}}.VerifyEach(header, []round.Chunk{chunk})[0]
	return send
}

func dropChunks(action core.Action) core.Action {
	switch action := action.(type) {
	case core.SendChunk, core.GossipColumn:
		return nil
	case core.Send:
		if _, isResult := action.Message.(*wire.ColumnResult); isResult {
			return nil
		}
	}
	return action
}

func keepMembershipOnly(action core.Action) core.Action {
	send, isSend := action.(core.Send)
	if !isSend {
		return dropChunks(action)
	}
	switch send.Message.(type) {
	case *wire.DirectorySummary, *wire.RegistryRequest, *wire.RegistryPage, *wire.BucketsRequest, *wire.BucketsReply,
		*wire.RecordsRequest, *wire.RecordsPage, *wire.Ping, *wire.Pong:
		return action
	default:
		return nil
	}
}

// flooder adds valid requests, far above the documented limits, to an honest machine.
type flooder struct{ *protocol.Machine }

func (f flooder) Step(clock core.Clock, event core.Event) []core.Action {
	switch typed := event.(type) {
	case core.Started:
		f.Clock = clock
		f.Every(floodPeriod, f.sendRequests)
	case core.MessageReceived:
		if reply, ok := typed.Message.(interface{ GetRequestId() uint64 }); ok && reply.GetRequestId()&floodRequestBit != 0 && isReply(typed.Message) {
			event = core.TimerExpired{}
		}
	}
	return f.Machine.Step(clock, event)
}

func isReply(message wire.Message) bool {
	switch message.(type) {
	case *wire.Chunk, *wire.ColumnResult, *wire.HeadersReply:
		return true
	default:
		return false
	}
}

func (f flooder) sendRequests() {
	peers := f.Peers.List()
	firstRound := max(f.NewestRound, wire.MaxRoundsPerRequest) - wire.MaxRoundsPerRequest + 1
	// Each request costs about one packet of this size.
	const packetBytes = 150
	count := min(maxFloodCount, int(floodPeriod/max(1, upload.GetTransferTime(packetBytes, f.Link.GetUplink()))))
	for index := 0; index < count && len(peers) > 0; index++ {
		requestID := f.AllocateID() | floodRequestBit
		var request wire.Control = &wire.HeadersRequest{RequestId: requestID, FirstRound: firstRound, RoundCount: wire.MaxRoundsPerRequest}
		if index%2 == 0 {
			request = &wire.ColumnsRequest{RequestId: requestID, FirstRound: firstRound, RoundCount: wire.MaxRoundsPerRequest, Columns: round.AllColumns().Encode()}
		}
		f.Send(peers[f.Random.IntN(len(peers))].ID, request)
	}
}

// overclaimer replaces each advertisement of the node's uplink. A configured cap limits the claim.
type overclaimer struct{ context *core.Context }

// HandleEvent implements core.Component.
func (o overclaimer) HandleEvent(event core.Event) {
	switch event.(type) {
	case core.Started, core.CapacityChanged:
		link := o.context.Link
		measured := link.GetMeasuredRates()
		link.SetMeasuredRates(core.LinkRates{Uplink: claimedUplinkBitsPerSecond, Downlink: measured.Downlink})
		isChanged := link.UpdateAdvertisement()
		link.SetMeasuredRates(measured)
		if isChanged {
			o.context.Notify(core.CapacityChanged{})
		}
	}
}
