package receipts

import (
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// minTimeout is the timeout of a search's first attempt. It doubles up to a quarter of a verdict timeout.
	minTimeout = 250 * time.Millisecond
	// maxAttemptCount bounds the attempts in progress, and one peer's unanswered requests for certificates.
	// A slower link has as many attempts as it carries certificates in minTimeout.
	maxAttemptCount = 16
	// typicalCertificateBytes is the size of a certificate with 255 seats.
	typicalCertificateBytes = 28 << 10
	// A turn is one attempt for each kind of source.
	turnAttemptCount = 3
	// An attempt waits latencyRatio times the latency of recent replies. Each reply has a weight of 1/latencyWeightRatio in that.
	latencyRatio, latencyWeightRatio = 2, 4
)

// search is the state of a round whose verdict lacks only the evidence.
type search struct {
	header *round.Header
	// hasCertificate is set once the store or a peer has supplied a valid certificate.
	// It counts once a checkpoint names its committee.
	hasCertificate bool
	attemptCount   int
	timeout        time.Duration
	// waitedDuration is the sum of the attempts' timeouts. It omits the time for which a catch-up queues the search.
	waitedDuration time.Duration
	// timer ends the attempt in progress.
	timer *core.Timer
}

type certificateRequest struct {
	peer   identity.NodeID
	id     round.ID
	sentAt time.Duration
}

// searchQueue holds the searches, which take turns.
type searchQueue struct {
	byRound map[round.ID]*search
	// due holds the searches whose next attempt waits for activeCount to fall, the next one first.
	due         []*search
	activeCount int
	// requests holds the unanswered requests to connected peers, also those of ended searches.
	requests      map[uint64]certificateRequest
	requestCounts map[identity.NodeID]int
	// latency is the mean time for which those requests have waited for their replies, as of repliedAt.
	latency, repliedAt time.Duration
}

func newSearchQueue() searchQueue {
	return searchQueue{byRound: map[round.ID]*search{}, requests: map[uint64]certificateRequest{}, requestCounts: map[identity.NodeID]int{}}
}

func (q *searchQueue) removeRequests(peer identity.NodeID) {
	if q.requestCounts[peer] > 0 {
		maps.DeleteFunc(q.requests, func(_ uint64, request certificateRequest) bool { return request.peer == peer })
	}
	delete(q.requestCounts, peer)
}

// StartSearch seeks the evidence for header until Verified is raised, or the round is accepted or pruned.
// isCertified is as for HasEvidence. It does nothing if that search is running.
func (s *Service) StartSearch(header *round.Header, isCertified bool) {
	q := &s.searches
	if q.byRound[header.ID] != nil {
		return
	}
	started := &search{header: header, hasCertificate: isCertified}
	q.byRound[header.ID] = started
	s.context.After(0, func() {
		if header.Number >= s.context.GetChainHeight() {
			s.startAttempt(started)
		} else {
			q.due = slices.Insert(q.due, 0, started)
		}
		s.startDueAttempts()
	})
}

func (s *Service) removeSearch(id round.ID) {
	q := &s.searches
	if removed := q.byRound[id]; removed != nil && removed.timer.IsPending() {
		removed.timer.Stop()
		q.activeCount--
		s.context.After(0, s.startDueAttempts)
	}
	delete(q.byRound, id)
}

// getTransferTime returns how long a certificate occupies this node's downlink.
func (s *Service) getTransferTime() time.Duration {
	return upload.GetTransferTime(typicalCertificateBytes, s.context.Link.GetDownlink())
}

// getReplyLatency returns how long sources have lately needed to answer. It halves in each verdict timeout without a reply.
func (s *Service) getReplyLatency() time.Duration {
	q := &s.searches
	return q.latency >> ((s.context.Now - q.repliedAt) / s.context.Config.GetVerdictTimeout())
}

func (s *Service) recordReplyLatency(request certificateRequest) {
	q, now, latency := &s.searches, s.context.Now, s.getReplyLatency()
	sample := min(now-request.sentAt, s.context.Config.GetVerdictTimeout()/latencyRatio)
	q.latency, q.repliedAt = latency+(sample-latency)/latencyWeightRatio, now
}

func (s *Service) startDueAttempts() {
	q, limit := &s.searches, min(maxAttemptCount, 1+int(minTimeout/max(1, s.getTransferTime())))
	for len(q.due) > 0 && q.activeCount < limit {
		next := q.due[0]
		q.due = q.due[1:]
		s.startAttempt(next)
	}
}

func (s *Service) startAttempt(current *search) {
	context, q, header := s.context, &s.searches, current.header
	if q.byRound[header.ID] != current {
		return
	}
	if s.HasEvidence(header, current.hasCertificate) {
		s.markVerified(header.ID)
		return
	}
	s.requestCheckpointFor(header)
	s.askSource(current)
	current.attemptCount++
	current.timeout = max(minTimeout, min(2*current.timeout, context.Config.GetVerdictTimeout()/4))
	timeout := max(current.timeout, latencyRatio*s.getReplyLatency())
	q.activeCount++
	current.timer = context.After(timeout+s.getTransferTime()+context.Peers.GetQueueingDelay()+context.GetRequestDelay(), func() {
		q.activeCount--
		s.recordTimeout(current, timeout)
		q.due = append(q.due, current)
		s.startDueAttempts()
	})
}

// askSource asks one peer for the set and the certificate.
func (s *Service) askSource(current *search) {
	id := current.header.ID
	e := s.ensureExchange(id)
	if s.askPaths(e); current.attemptCount == 0 && s.isSetExpected(e) {
		return
	}
	source := s.chooseSource(id.Number, current.attemptCount)
	if source == nil {
		return
	}
	// Most old rounds have a certificate, and a long catch-up must stay within the source's rate limit.
	if current.attemptCount > 0 || s.isRecent(id.Number) || current.hasCertificate || current.header.Term.IsZero() {
		s.requestSet(e, source, true)
	}
	// A set has under a third of the bytes, and is probably only late while its paths are intact.
	isSetLate := current.attemptCount < turnAttemptCount && slices.ContainsFunc(e.paths, func(path *core.Peer) bool { return s.isIntact(e, path) })
	if q := &s.searches; !isSetLate && !current.hasCertificate && !current.header.Term.IsZero() && q.requestCounts[source.ID] < maxAttemptCount {
		requestID := s.context.AllocateID()
		q.requests[requestID] = certificateRequest{peer: source.ID, id: id, sentAt: s.context.Now}
		q.requestCounts[source.ID]++
		s.context.Send(source.ID, &wire.CertificateRequest{RequestId: requestID, Round: id.Number, HeaderHash: id.Hash[:]})
	}
}

// chooseSource returns in turn a full-custody node, one of a growing set of the certificate's holders, and
// a publisher. That is the last leader in every second turn, and otherwise any, since a standby may lack a term.
// If none of that kind is connected, it dials one, and returns a peer of the next kind or nil.
//
// In its first turn, a member with a hub dials nobody and leaves out the publishers, which its hub asks for all members at once.
func (s *Service) chooseSource(number round.Number, attemptCount int) *core.Peer {
	directory, peers := s.context.Directory, s.context.Peers
	kinds := [turnAttemptCount][]*membership.Record{
		directory.ListFullCustody(), certificate.ListHolders(directory, number, certificate.MinHolderCount*(1+attemptCount/6)),
		directory.ListPublishers(),
	}
	mayDial := attemptCount > 0
	if !s.isHub() && s.chooseConnected(kinds[0]) != nil {
		if attemptCount -= turnAttemptCount; attemptCount < 0 {
			attemptCount, kinds[2], mayDial = attemptCount+turnAttemptCount, nil, false
		}
	}
	if publisher := s.context.GetPublisher(); publisher != nil && kinds[2] != nil && attemptCount/len(kinds)%2 == 0 {
		kinds[2] = []*membership.Record{publisher}
	}
	for offset := range kinds {
		records := kinds[(attemptCount+offset)%len(kinds)]
		if peer := s.chooseConnected(records); peer != nil {
			return peer
		}
		if offset > 0 || !mayDial || len(records) == 0 {
			continue
		}
		if record := records[s.context.Random.IntN(len(records))]; record.NodeID != s.context.Config.NodeID && peers.HasDialCapacity() && peers.TrySpendDial() {
			peers.Connect(record)
		}
	}
	return nil
}

// chooseConnected returns a responsive peer among records that may get another request, or nil.
func (s *Service) chooseConnected(records []*membership.Record) *core.Peer {
	if len(records) == 0 {
		return nil
	}
	peers, start := s.context.Peers, s.context.Random.IntN(len(records))
	for offset := range records {
		record := records[(start+offset)%len(records)]
		if peer := peers.Get(record.NodeID); peer != nil && peers.IsOpen(peer) && !peer.IsSuspect && (record.IsPublisher || s.searches.requestCounts[peer.ID] < maxAttemptCount) {
			return peer
		}
	}
	return nil
}

// observeCertificate lets a certificate that this node stores as a holder end a search.
func (s *Service) observeCertificate(batch store.Batch) {
	if len(batch.Certificate) > 0 {
		s.addCertificate(batch.Header.ID, batch.Certificate)
	}
}

func (s *Service) addCertificate(id round.ID, encoded []byte) {
	if e := s.findExchange(id); e != nil && e.set == nil {
		e.certificate = encoded
	}
	if current := s.searches.byRound[id]; current != nil {
		if current.hasCertificate = true; s.isCommitteeOf(current.header) {
			s.markVerified(id)
		}
	}
}

func (s *Service) handleCertificate(peer *core.Peer, reply *wire.CertificateReply) {
	q := &s.searches
	request, isRequested := q.requests[reply.RequestId]
	if !isRequested || request.peer != peer.ID {
		return
	}
	delete(q.requests, reply.RequestId)
	q.requestCounts[peer.ID]--
	s.recordReplyLatency(request)
	if current := q.byRound[request.id]; current == nil || current.hasCertificate || len(reply.Certificate) == 0 {
		return
	}
	job := &certificateJob{config: s.context.Config, encoded: reply.Certificate}
	s.context.StartJob(job, func() {
		if job.err != nil {
			s.context.RejectInput(peer.ID, job.err)
		} else {
			s.addCertificate(job.verified.Header.ID, job.encoded)
		}
	})
}

// certificateJob verifies a certificate.
type certificateJob struct {
	config   *core.Config
	encoded  []byte
	verified *certificate.Certificate
	err      error
}

func (*certificateJob) GetQueue() core.Queue { return core.QueueRead }

// CountSignatures implements core.SignatureJob. It is an upper bound.
func (j *certificateJob) CountSignatures() int { return len(j.encoded) / certificate.ReceiptBytes }

func (j *certificateJob) Run(core.Resources) {
	j.verified, j.err = certificate.Verify(j.config.Network, j.encoded)
}
