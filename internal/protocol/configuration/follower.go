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
	// minRivalCount peers must prove a rival branch before a client leaves its launch or replacement.
	minRivalCount = 2
)

// source is the state of a peer that was asked for updates.
type source struct {
	// download is nil unless a request with requestID is unanswered.
	download  *Download
	requestID uint64
	allowedAt time.Duration
	// hasConflict is set if the last download proved a branch that conflicts with the own one.
	hasConflict bool
	// rival is that branch if each of the two has a recovery that the other lacks, and otherwise nil.
	rival *network.File
}

// Downloader asks peers for updates, verifies their replies, and selects a branch.
type Downloader struct {
	context *core.Context
	// pinnedVersion is that of network.File.IsSupersededBy.
	pinnedVersion uint64
	// verified is the last branch that was selected, or nil.
	verified   *network.File
	onVerified func()
	// isRecoveryInUse reports whether the launch or replacement with version is discarded only by AdoptRival.
	isRecoveryInUse func(version uint64) bool
	sources         map[identity.NodeID]*source
}

// NewDownloader returns a component that calls onVerified when GetNewest has changed.
func NewDownloader(context *core.Context, pinnedVersion uint64, isRecoveryInUse func(version uint64) bool, onVerified func()) *Downloader {
	return &Downloader{
		context: context, pinnedVersion: pinnedVersion, isRecoveryInUse: isRecoveryInUse, onVerified: onVerified, sources: map[identity.NodeID]*source{},
	}
}

// GetNewest returns the newest verified configuration, which Context.Config may not have yet.
func (d *Downloader) GetNewest() *network.File {
	if d.verified != nil && d.context.Config.Network.IsSupersededBy(d.verified, d.pinnedVersion) {
		return d.verified
	}
	return d.context.Config.Network
}

// OfferBranch makes a verified branch the newest, if it supersedes that and discards no recovery that is in use.
func (d *Downloader) OfferBranch(branch *network.File) {
	own := d.GetNewest()
	if own.IsSupersededBy(branch, d.pinnedVersion) && (!own.IsRivalOf(branch) || !d.isRecoveryInUse(own.FindDiscardedRecovery(branch))) {
		d.adoptBranch(branch)
	}
}

func (d *Downloader) adoptBranch(branch *network.File) {
	d.verified = branch
	maps.DeleteFunc(d.sources, func(_ identity.NodeID, asked *source) bool { return asked.download == nil })
	d.onVerified()
}

// GetRival returns the highest branch of a connected peer that is a rival of GetNewest, or nil.
func (d *Downloader) GetRival() (highest *network.File) {
	for _, asked := range d.sources {
		if asked.rival != nil && d.GetNewest().IsRivalOf(asked.rival) && (highest == nil || asked.rival.GetConfigurationVersion() > highest.GetConfigurationVersion()) {
			highest = asked.rival
		}
	}
	return highest
}

// AdoptRival makes GetRival, which must not be nil, the newest if it supersedes that. The caller has evidence that the network follows it.
func (d *Downloader) AdoptRival() {
	if rival := d.GetRival(); d.GetNewest().IsSupersededBy(rival, d.pinnedVersion) {
		d.adoptBranch(rival)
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
		asked.download, asked.hasConflict, asked.rival = nil, false, nil
	}
	if err != nil {
		d.context.RejectInput(peer, err)
		return
	}
	d.OfferBranch(download.Branch)
	if hasMore {
		return
	}
	if d.GetNewest().IsRivalOf(download.Branch) {
		asked.rival = download.Branch
	}
	if _, err := d.GetNewest().SelectBranch(download.Branch); err != nil || asked.rival != nil {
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
	f.Downloader = NewDownloader(context, context.Config.GetConfigurationVersion(), func(uint64) bool { return true }, func() { context.SetNetwork(f.verified) })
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
		if _, isReply := event.Message.(*wire.UpdatesReply); isReply {
			f.checkRival(event.Peer)
		}
	}
}

// checkRival switches to a rival that most of the connected peers have proven. If sender has one, it asks the others.
func (f *Follower) checkRival(sender identity.NodeID) {
	rival := f.GetRival()
	if asked := f.sources[sender]; rival == nil || asked == nil || asked.rival == nil {
		return
	}
	peers, rivalCount := f.context.Peers.List(), 0
	for _, peer := range peers {
		if asked := f.sources[peer.ID]; asked != nil && asked.rival != nil && rival.Contains(asked.rival) {
			rivalCount++
		} else {
			f.RequestUpdates(peer.ID)
		}
	}
	if rivalCount >= minRivalCount && 2*rivalCount > len(peers) {
		f.AdoptRival()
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
