// Package joining holds the requests of invited nodes until the operator collects them.
//
// A holder keeps requests only in memory. The invited node has its own on disk, and repeats it to several
// bootstrap nodes, so the loss of any holder loses nothing, and a request shows that its node is running.
package joining

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/invitation"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// MinRepeatInterval is the shortest time after which a node repeats its request.
	MinRepeatInterval = 5 * time.Second
	// MaxRepeatInterval is the longest.
	MaxRepeatInterval = 5 * time.Minute
	// Between those, each held request adds intervalPerRequest, so that a holder gets about 20 requests a second.
	intervalPerRequest = 50 * time.Millisecond
	// A node counts as running for runningIntervalCount repeat intervals.
	runningIntervalCount = 3
	// A request that is not repeated is dropped after retentionPeriod, at a check every prunePeriod.
	retentionPeriod, prunePeriod = time.Hour, 10 * time.Minute
	// maxNodesPerInvitation bounds the memory of one code, and shows the operator that several nodes have it.
	maxNodesPerInvitation = 2
	// maxServedBootstrapCount bounds the bootstrap list of a served network file.
	maxServedBootstrapCount = 256
)

// heldRequest has passed Request.Verify.
type heldRequest struct {
	invitation.Request
	receivedAt, repeatedAt, runningUntil time.Duration
}

// session is what a connected peer has asked for.
type session struct{ hasAskedForFile, hasSentRequest, isAwaitingList bool }

// Holder is the core.Component that answers invited nodes and the operator. A session gets one network
// file and one check of a request, which cost less than its handshake. Only a valid request leaves state.
type Holder struct {
	context   *core.Context
	scheduler *upload.Scheduler
	sessions  map[identity.NodeID]*session
	// requests is in the order of Request.Compare.
	requests   []*heldRequest
	pruneTimer *core.Timer
}

// NewHolder returns a holder without requests.
func NewHolder(context *core.Context, scheduler *upload.Scheduler) *Holder {
	return &Holder{context: context, scheduler: scheduler, sessions: map[identity.NodeID]*session{}}
}

// HandleEvent implements core.Component.
func (h *Holder) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.PeerDisconnected:
		delete(h.sessions, event.Peer)
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.NetworkFileRequest:
			h.sendNetworkFile(event.Peer, message)
		case *wire.JoinRequest:
			h.answerRequest(event.Peer, message)
		case *wire.JoinListRequest:
			h.sendList(event.Peer, message)
		}
	}
}

func (h *Holder) ensureSession(peer identity.NodeID) *session {
	if h.sessions[peer] == nil {
		h.sessions[peer] = &session{}
	}
	return h.sessions[peer]
}

func (h *Holder) sendNetworkFile(peer identity.NodeID, message *wire.NetworkFileRequest) {
	asked := h.ensureSession(peer)
	if asked.hasAskedForFile {
		h.context.Peers.Disconnect(peer, "second request for the network file")
		return
	}
	asked.hasAskedForFile = true
	file := *h.context.Config.Network
	file.Bootstrap = file.Bootstrap[:min(len(file.Bootstrap), maxServedBootstrapCount)]
	text, _ := file.Encode() // After an error, the peer rejects the empty text.
	h.scheduler.Enqueue(&upload.Item{Peer: peer, Class: upload.ClassBulk, Message: &wire.NetworkFileReply{RequestId: message.RequestId, Text: text}})
}

func (h *Holder) answerRequest(peer identity.NodeID, message *wire.JoinRequest) {
	asked := h.ensureSession(peer)
	if asked.hasSentRequest {
		h.context.Peers.Disconnect(peer, "second join request")
		return
	}
	asked.hasSentRequest = true
	reply := &wire.JoinReply{RequestId: message.RequestId}
	if held := h.holdRequest(peer, message); held != nil {
		interval := min(max(time.Duration(len(h.requests))*intervalPerRequest, MinRepeatInterval), MaxRepeatInterval)
		reply.RepeatSeconds, held.repeatedAt = uint32(interval/time.Second), h.context.Now
		if len(message.Presence) > 0 {
			held.runningUntil = h.context.Now + runningIntervalCount*interval
		}
		h.schedulePruning()
	}
	h.context.Send(peer, reply)
}

// holdRequest returns nil if it refuses message.
func (h *Holder) holdRequest(peer identity.NodeID, message *wire.JoinRequest) *heldRequest {
	file := h.context.Config.Network
	request, err := invitation.DecodeRequest(message.Request)
	if err != nil || request.Invitation.ID.IsExpired(h.context.Wall) || request.Verify(file) != nil ||
		len(message.Presence) > 0 && !request.IsValidPresence(file.NetworkID, peer, message.Presence) {
		return nil
	}
	index, isHeld := h.findRequest(request)
	if isHeld {
		h.requests[index].Request = request // The held one may have the signature of a replaced registry key.
		return h.requests[index]
	}
	first, end := index, index
	for first > 0 && h.requests[first-1].Invitation.ID == request.Invitation.ID {
		first--
	}
	for end < len(h.requests) && h.requests[end].Invitation.ID == request.Invitation.ID {
		end++
	}
	if end-first == maxNodesPerInvitation {
		offset := slices.IndexFunc(h.requests[first:end], func(held *heldRequest) bool { return !h.isRunning(held) })
		if offset < 0 {
			return nil
		}
		h.requests = slices.Delete(h.requests, first+offset, first+offset+1)
		index, _ = h.findRequest(request)
	}
	h.requests = slices.Insert(h.requests, index, &heldRequest{Request: request, receivedAt: h.context.Now})
	return h.requests[index]
}

func (h *Holder) findRequest(request invitation.Request) (index int, isHeld bool) {
	return slices.BinarySearchFunc(h.requests, request, func(held *heldRequest, request invitation.Request) int { return held.Compare(request) })
}

func (h *Holder) isRunning(held *heldRequest) bool { return h.context.Now < held.runningUntil }

func (h *Holder) schedulePruning() {
	if len(h.requests) == 0 || h.pruneTimer.IsPending() {
		return
	}
	h.pruneTimer = h.context.AfterCoarse(prunePeriod, func() {
		h.requests = slices.DeleteFunc(h.requests, func(held *heldRequest) bool { return h.context.Now-held.repeatedAt > retentionPeriod })
		h.pruneTimer = nil
		h.schedulePruning()
	})
}

// sendList ignores a peer whose last page is still queued.
func (h *Holder) sendList(peer identity.NodeID, message *wire.JoinListRequest) {
	asked := h.ensureSession(peer)
	if asked.isAwaitingList {
		return
	}
	remaining := h.requests
	if after, err := invitation.DecodeRequest(message.After); err == nil {
		index, isHeld := h.findRequest(after)
		if remaining = remaining[index:]; isHeld {
			remaining = remaining[1:]
		}
	}
	reply := &wire.JoinListReply{RequestId: message.RequestId, IsLast: len(remaining) <= wire.MaxJoinListCount}
	for _, held := range remaining[:min(len(remaining), wire.MaxJoinListCount)] {
		reply.Requests = append(reply.Requests, &wire.HeldJoinRequest{
			Request: held.Encode(), AgeSeconds: uint32((h.context.Now - held.receivedAt) / time.Second), IsRunning: h.isRunning(held),
		})
	}
	asked.isAwaitingList = true
	h.scheduler.Enqueue(&upload.Item{Peer: peer, Class: upload.ClassBulk, Message: reply, OnSent: func() { asked.isAwaitingList = false }})
}
