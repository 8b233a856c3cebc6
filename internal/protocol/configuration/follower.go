// Package configuration downloads and verifies configuration updates, for nodes
// and for clients.
package configuration

import (
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// requestInterval separates the requests to a peer that has not supplied an update.
	requestInterval = time.Second
	// A client asks the first pollCount peers that connect or answer in each pollInterval.
	// Old rounds name no newer configuration, so it would not learn of a revocation otherwise.
	// A peer with a conflicting branch is also asked once in each pollInterval.
	pollCount    = 3
	pollInterval = time.Minute
)

// source is the state of a peer that was asked for updates.
type source struct {
	// download is nil unless a request with requestID is unanswered.
	download  *Download
	requestID uint64
	allowedAt time.Duration
	// hasConflict is set if the last download proved a branch that conflicts with the own one.
	hasConflict bool
}

// Downloader asks peers for updates, verifies their replies, and selects a branch.
type Downloader struct {
	context *core.Context
	// pinnedVersion is that of network.File.IsSupersededBy.
	pinnedVersion uint64
	// verified is the last branch that was selected, or nil.
	verified   *network.File
	onVerified func()
	sources    map[identity.NodeID]*source
}

// NewDownloader returns a component that calls onVerified when GetNewest has changed.
func NewDownloader(context *core.Context, pinnedVersion uint64, onVerified func()) *Downloader {
	return &Downloader{context: context, pinnedVersion: pinnedVersion, onVerified: onVerified, sources: map[identity.NodeID]*source{}}
}

// GetNewest returns the newest verified configuration, which Context.Config may not have yet.
func (d *Downloader) GetNewest() *network.File {
	if d.verified != nil && d.context.Config.Network.IsSupersededBy(d.verified, d.pinnedVersion) {
		return d.verified
	}
	return d.context.Config.Network
}

// OfferBranch makes a verified branch the newest, if it supersedes that.
func (d *Downloader) OfferBranch(branch *network.File) {
	if d.GetNewest().IsSupersededBy(branch, d.pinnedVersion) {
		d.verified = branch
		maps.DeleteFunc(d.sources, func(_ identity.NodeID, asked *source) bool { return asked.download == nil })
		d.onVerified()
	}
}

// HasConflict reports whether peer, whose last update has version and shortHash, has proven a conflicting branch.
func (d *Downloader) HasConflict(peer identity.NodeID, version, shortHash uint64) bool {
	asked := d.sources[peer]
	return asked != nil && asked.hasConflict && !d.GetNewest().HasUpdate(version, shortHash)
}

// RequestUpdates asks peer, unless it is not connected or was asked in vain just before.
func (d *Downloader) RequestUpdates(peer identity.NodeID) {
	if d.context.Peers.Get(peer) == nil {
		return
	}
	if d.sources[peer] == nil {
		d.sources[peer] = &source{}
	}
	asked := d.sources[peer]
	if asked.allowedAt > d.context.Now {
		return
	}
	// A repeated request keeps its ID, so that a slow reply still counts.
	if asked.download == nil {
		asked.download, asked.requestID = NewDownload(d.GetNewest()), d.context.AllocateID()
	}
	d.sendRequest(peer, asked)
}

func (d *Downloader) sendRequest(peer identity.NodeID, asked *source) {
	asked.allowedAt = d.context.Now + requestInterval
	d.context.Send(peer, asked.download.NewRequest(asked.requestID))
}

// HandleEvent implements core.Component.
func (d *Downloader) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.NewerConfigurationSeen:
		d.RequestUpdates(event.Peer)
	case core.PeerDisconnected:
		delete(d.sources, event.Peer)
	case core.MessageReceived:
		if reply, isReply := event.Message.(*wire.UpdatesReply); isReply {
			if asked := d.sources[event.Peer]; asked != nil && asked.download != nil && reply.RequestId == asked.requestID {
				d.handleReply(event.Peer, asked, reply)
			}
		}
	}
}

func (d *Downloader) handleReply(peer identity.NodeID, asked *source, reply *wire.UpdatesReply) {
	download := asked.download
	hasMore, err := download.AddReply(reply)
	if hasMore {
		asked.requestID = d.context.AllocateID()
		d.sendRequest(peer, asked)
	} else {
		asked.download, asked.hasConflict = nil, false
	}
	if err != nil {
		d.context.RejectInput(peer, err)
		return
	}
	d.OfferBranch(download.Branch)
	if _, err := d.GetNewest().SelectBranch(download.Branch); err != nil && !hasMore {
		asked.hasConflict, asked.allowedAt = true, d.context.Now+pollInterval
	}
}

// Follower keeps a client's Context.Config current. It stores nothing.
type Follower struct {
	*Downloader
	// polled holds the peers that were asked in the current pollInterval.
	polled     []identity.NodeID
	pollEndsAt time.Duration
}

// NewFollower returns the component. It discards no key rotation of context.Config.Network, which must not be nil.
func NewFollower(context *core.Context) *Follower {
	f := &Follower{}
	f.Downloader = NewDownloader(context, context.Config.GetConfigurationVersion(), func() { context.SetNetwork(f.verified) })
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
