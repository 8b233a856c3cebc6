// Package configuration downloads and verifies configuration updates, for nodes
// and for clients.
package configuration

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// requestInterval separates the requests to a peer that has not supplied an update.
	requestInterval = time.Second
	// A client asks the first pollCount peers that connect or answer in each pollInterval.
	// Old rounds name no newer configuration, so it would not learn of a revocation otherwise.
	pollCount    = 3
	pollInterval = time.Minute
	// maxBatchBytes bounds a reply with several updates. Nodes of earlier versions accept no larger one.
	maxBatchBytes = 128 << 10
)

// NewReply returns the answer to request from the updates of file.
func NewReply(file *network.File, request *wire.UpdatesRequest) *wire.UpdatesReply {
	reply := &wire.UpdatesReply{RequestId: request.RequestId, NewestVersion: file.GetConfigurationVersion(), NewestHash: file.GetShortConfigurationHash()}
	for _, update := range file.ListUpdatesAfter(request.KnownVersion) {
		if len(reply.Updates) > 0 && len(reply.Updates)+len(update) > maxBatchBytes {
			break
		}
		reply.Updates = append(reply.Updates, update...)
	}
	return reply
}

// Downloader asks peers for updates, and verifies their replies.
type Downloader struct {
	context *core.Context
	// verified is the result of the last reply with a new update, or nil.
	verified   *network.File
	onVerified func()
	// allowedAt is when each peer may be asked again, and requestIDs holds the unanswered requests.
	allowedAt  map[identity.NodeID]time.Duration
	requestIDs map[identity.NodeID]uint64
}

// NewDownloader returns a component that calls onVerified when GetNewest has changed.
func NewDownloader(context *core.Context, onVerified func()) *Downloader {
	return &Downloader{context: context, onVerified: onVerified, allowedAt: map[identity.NodeID]time.Duration{}, requestIDs: map[identity.NodeID]uint64{}}
}

// GetNewest returns the newest verified configuration, which Context.Config may not have yet.
func (d *Downloader) GetNewest() *network.File {
	if d.verified != nil && d.verified.GetConfigurationVersion() > d.context.Config.GetConfigurationVersion() {
		return d.verified
	}
	return d.context.Config.Network
}

// RequestUpdates asks peer, unless it is not connected or was asked in vain just before.
func (d *Downloader) RequestUpdates(peer identity.NodeID) {
	if d.context.Peers.Get(peer) == nil || d.allowedAt[peer] > d.context.Now {
		return
	}
	// A repeated request keeps its ID, so that a slow reply still counts.
	if d.requestIDs[peer] == 0 {
		d.requestIDs[peer] = d.context.AllocateID()
	}
	d.allowedAt[peer] = d.context.Now + requestInterval
	d.context.Send(peer, &wire.UpdatesRequest{RequestId: d.requestIDs[peer], KnownVersion: d.GetNewest().GetConfigurationVersion()})
}

// HandleEvent implements core.Component.
func (d *Downloader) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.NewerConfigurationSeen:
		d.RequestUpdates(event.Peer)
	case core.PeerDisconnected:
		delete(d.allowedAt, event.Peer)
		delete(d.requestIDs, event.Peer)
	case core.MessageReceived:
		if reply, isReply := event.Message.(*wire.UpdatesReply); isReply && reply.RequestId != 0 && reply.RequestId == d.requestIDs[event.Peer] {
			d.handleReply(event.Peer, reply)
		}
	}
}

func (d *Downloader) handleReply(peer identity.NodeID, reply *wire.UpdatesReply) {
	delete(d.requestIDs, peer)
	updated, err := d.GetNewest().ApplyUpdates(reply.Updates)
	if err != nil {
		d.context.RejectInput(peer, err)
		return
	}
	if updated != d.GetNewest() {
		d.verified = updated
		clear(d.allowedAt)
		d.onVerified()
	}
	if reply.NewestVersion > updated.GetConfigurationVersion() {
		d.RequestUpdates(peer)
	}
}

// Follower keeps a client's Context.Config current. It stores nothing.
type Follower struct {
	*Downloader
	// polled holds the peers that were asked in the current pollInterval.
	polled     []identity.NodeID
	pollEndsAt time.Duration
}

// NewFollower returns the component. context.Config.Network must not be nil.
func NewFollower(context *core.Context) *Follower {
	f := &Follower{}
	f.Downloader = NewDownloader(context, func() {
		verified := f.verified
		f.verified = nil // The client may switch to other updates with a lower version.
		context.SetNetwork(verified)
	})
	return f
}

// HandleEvent implements core.Component.
func (f *Follower) HandleEvent(event core.Event) {
	f.Downloader.HandleEvent(event)
	switch event := event.(type) {
	case core.PeerConnected:
		f.pollPeer(event.Peer)
	case core.MessageReceived:
		f.pollPeer(event.Peer)
	}
}

func (f *Follower) pollPeer(peer identity.NodeID) {
	if f.context.Now >= f.pollEndsAt {
		f.polled, f.pollEndsAt = nil, f.context.Now+pollInterval
	}
	if len(f.polled) < pollCount && !slices.Contains(f.polled, peer) {
		f.polled = append(f.polled, peer)
		f.RequestUpdates(peer)
	}
}
