package election

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

// A ReportRelay waits minReportBatchDelay for further requests or reports before it passes them on. On a slow link they
// trickle in, so the delay doubles with each open collection or sent batch, up to maxReportBatchDoublings times.
const (
	minReportBatchDelay     = 50 * time.Millisecond
	maxReportBatchDoublings = 5
)

func getReportBatchDelay(earlierCount int) time.Duration {
	return minReportBatchDelay << min(earlierCount, maxReportBatchDoublings)
}

// ReportRelay is the component with which a publisher supplies the reports that a historyCheck needs. A voter
// signs one report for all that ask together, and needs no connection to them.
type ReportRelay struct {
	context   *core.Context
	scheduler *upload.Scheduler
	candidate *Candidate
	// queued holds the reports for each voter that the scheduler has not sent yet, in order.
	queued map[identity.NodeID][]*upload.Item
	// requestedAt holds the time of each voter's last request in the current term.
	requestedAt map[identity.NodeID]time.Duration
	// next is nil, or gains requesters until it starts.
	next        *reportCollection
	collections []*reportCollection
}

// reportCollection is one round of VoteReportRequest messages.
type reportCollection struct {
	requesters []identity.NodeID
	nonces     []uint64
	// isPending holds the voters that were asked and have not answered.
	isPending map[identity.NodeID]bool
	// unsent holds the reports since the last batch, and unsentByDigest the same by getReportDigest.
	unsent         []*wire.VoteReport
	unsentByDigest map[round.Hash]*wire.VoteReport
	batchCount     int
}

// NewReportRelay returns a relay for the terms of candidate.
func NewReportRelay(context *core.Context, scheduler *upload.Scheduler, candidate *Candidate) *ReportRelay {
	return &ReportRelay{
		context: context, scheduler: scheduler, candidate: candidate,
		queued: map[identity.NodeID][]*upload.Item{}, requestedAt: map[identity.NodeID]time.Duration{},
	}
}

// HandleEvent implements core.Component.
func (r *ReportRelay) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case TermLost:
		for peer := range r.queued {
			r.cancelReports(peer)
		}
		clear(r.requestedAt)
		r.collections = nil
	case core.PeerDisconnected:
		r.cancelReports(event.Peer)
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.VoteReportRequest:
			r.handleRequest(event.Peer, message)
		case *wire.VoteReport:
			r.handleReport(event.Peer, message)
		}
	}
}

func (r *ReportRelay) cancelReports(peer identity.NodeID) {
	for _, item := range r.queued[peer] {
		item.Cancel()
	}
	delete(r.queued, peer)
}

// handleRequest ignores a voter whose reports are still queued, so that repetitions cannot congest a slow uplink.
func (r *ReportRelay) handleRequest(peer identity.NodeID, request *wire.VoteReportRequest) {
	requestedAt, hasRequested := r.requestedAt[peer]
	if r.candidate.phase != phaseLeading || !r.candidate.committee.HasSeat(peer) || len(r.queued[peer]) > 0 ||
		hasRequested && r.context.Now-requestedAt < getRetryPeriod(r.context.Config) {
		return
	}
	r.requestedAt[peer] = r.context.Now
	if request.NeedsCommittees {
		reply := &wire.ActingCommittees{}
		incumbents, _ := r.candidate.known.listIncumbents()
		for _, incumbent := range incumbents {
			reply.Committees = append(reply.Committees, incumbent.Encode())
		}
		r.context.Send(peer, reply)
	}
	if r.next == nil {
		r.next = &reportCollection{isPending: map[identity.NodeID]bool{}, unsentByDigest: map[round.Hash]*wire.VoteReport{}}
		r.context.After(getReportBatchDelay(len(r.collections)), r.startCollection)
	}
	if len(r.next.nonces) < wire.MaxReportNonceCount {
		r.next.requesters, r.next.nonces = append(r.next.requesters, peer), append(r.next.nonces, request.Nonces[0])
	}
}

func (r *ReportRelay) startCollection() {
	started := r.next
	r.next, r.collections = nil, append(r.collections, started)
	request := &wire.VoteReportRequest{Nonces: started.nonces}
	for _, peer := range r.candidate.listVoterPeers() {
		started.isPending[peer.ID] = true
		r.context.Send(peer.ID, request)
	}
	r.context.After(2*r.context.Config.GetVerdictTimeout(), func() {
		r.collections = slices.DeleteFunc(r.collections, func(open *reportCollection) bool { return open == started })
	})
}

// handleReport leaves the voter's signature to the requesters. It checks the rest, which bounds the size of what it passes on.
func (r *ReportRelay) handleReport(peer identity.NodeID, message *wire.VoteReport) {
	index := slices.IndexFunc(r.collections, func(open *reportCollection) bool {
		return open.isPending[peer] && slices.Equal(open.nonces, message.Nonces)
	})
	if index < 0 || len(message.Signatures) != wire.ReportSignatureBytes {
		return
	}
	collection, digest := r.collections[index], getReportDigest(r.context.Config.NetworkID, message)
	delete(collection.isPending, peer)
	joined := collection.unsentByDigest[digest]
	if joined == nil {
		if _, err := verifyReport(r.context.Config, message); err != nil {
			return // The voter may lack an update.
		}
		joined = &wire.VoteReport{
			Nonces: collection.nonces, Claims: message.Claims, IsUnconfirmed: message.IsUnconfirmed,
			NewestCheckpoint: message.NewestCheckpoint, NewestHeader: message.NewestHeader, CommitteeHeader: message.CommitteeHeader,
		}
		if len(collection.unsent) == 0 {
			r.context.After(getReportBatchDelay(collection.batchCount), func() { r.sendBatch(collection) })
			collection.batchCount++
		}
		collection.unsent, collection.unsentByDigest[digest] = append(collection.unsent, joined), joined
	}
	if joined.Signatures = append(joined.Signatures, message.Signatures...); len(collection.isPending) == 0 {
		r.sendBatch(collection)
		r.collections = slices.Delete(r.collections, index, index+1)
	}
}

func (r *ReportRelay) sendBatch(collection *reportCollection) {
	for _, requester := range collection.requesters {
		for _, report := range collection.unsent {
			if r.context.Peers.Get(requester) != nil && r.candidate.phase == phaseLeading {
				r.enqueueReport(requester, report)
			}
		}
	}
	collection.unsent = nil
	clear(collection.unsentByDigest)
}

func (r *ReportRelay) enqueueReport(peer identity.NodeID, report *wire.VoteReport) {
	item := &upload.Item{Peer: peer, Class: upload.ClassCertificate, Message: report}
	item.OnSent = func() {
		r.queued[peer] = slices.DeleteFunc(r.queued[peer], func(queued *upload.Item) bool { return queued == item })
	}
	r.queued[peer] = append(r.queued[peer], item)
	r.scheduler.Enqueue(item)
}
