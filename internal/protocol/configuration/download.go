package configuration

import (
	"errors"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// maxBatchBytes bounds a reply with several updates.
const maxBatchBytes = 128 << 10

var errUnlinkedUpdates = fmt.Errorf("the peer's updates %w, because they do not form a branch", round.ErrUnverifiable)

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

// Download reads the branch of one peer. It asks for the updates after the own ones,
// and starts again from the first update if the peer is on another branch.
type Download struct {
	own *network.File
	// Branch has the peer's verified updates. It is own while the peer may have no others.
	Branch      *network.File
	isRestarted bool
}

// NewDownload returns the download of a caller that has own.
func NewDownload(own *network.File) *Download { return &Download{own: own, Branch: own} }

// NewRequest returns the next request.
func (d *Download) NewRequest(requestID uint64) *wire.UpdatesRequest {
	return &wire.UpdatesRequest{RequestId: requestID, KnownVersion: d.Branch.GetConfigurationVersion()}
}

// AddReply verifies the answer to NewRequest, and reports whether another request is due.
func (d *Download) AddReply(reply *wire.UpdatesReply) (hasMore bool, err error) {
	updated, err := d.Branch.ApplyUpdates(reply.GetUpdates())
	isUnlinked := errors.Is(err, network.ErrConflictingUpdate)
	isOtherBranch := isUnlinked || updated == d.Branch && !updated.HasUpdate(reply.GetNewestVersion(), reply.GetNewestHash())
	switch {
	case isOtherBranch && !d.isRestarted && d.Branch.GetConfigurationVersion() > 0:
		d.Branch, d.isRestarted = d.own.WithoutUpdates(), true
		return true, nil
	case isUnlinked:
		return false, errUnlinkedUpdates
	case err != nil || updated == d.Branch:
		return false, err
	}
	d.Branch = updated
	// The thief of a replaced key could supply updates without end.
	return updated.GetConfigurationVersion() < reply.GetNewestVersion() && !d.own.RevokesSignerOf(updated), nil
}
