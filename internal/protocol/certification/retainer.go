package certification

import (
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	maxActiveSearches = 4
	requestTimeout    = 4 * time.Second
	// A round may never be certified, so a search ends after maxAttemptCount
	// attempts, which take a day at 12 s. The next start repeats it.
	maxAttemptCount = 26
	// A search that keeps the node incomplete does not end, and its delay stops growing after maxOpenDelayShift doublings.
	maxOpenDelayShift = 8
	// absentAttemptCount is the number of attempts after which a certificate is called absent.
	absentAttemptCount = 2
	// Anyone with a revoked key can cause a call of SeekUnproven, so those searches are few and short.
	maxProofSearches, proofAttemptCount = 64, 4
)

// search is the state of a certificate that the store may lack.
type search struct {
	id           round.ID
	attemptCount int
	// isSuperseded is that of the stored variant at the last attempt.
	isSuperseded bool
	// peer and timer belong to the request in progress.
	peer  identity.NodeID
	timer *core.Timer
	// survey is nil unless the certificate is backfilled. While it is open, each attempt is one of its passes.
	survey *survey
}

// CertificateRetainer is the component that stores the certificates which this node must retain.
// Those of old rounds are first left to backfill.
type CertificateRetainer struct {
	// IsAwaitedByBackfill reports whether backfill is still to ask for a round's certificate. It must be set before the start.
	IsAwaitedByBackfill func(round.Number) bool

	context  *core.Context
	searches map[round.ID]*search
	// due holds the searches whose next attempt only waits for activeCount to fall.
	due         []*search
	activeCount int
	requests    map[uint64]*search
	// isUnproven holds the searches whose header is not stored.
	isUnproven map[round.ID]bool
	proofs     *ProofRetainer
	assignment assignment
	// storedRound is the newest round that the store had at the start.
	storedRound round.Number
	// missed holds the rounds that earlier processes have missed.
	missed missedRounds
}

// NewCertificateRetainer returns a retainer that scans the store soon after core.Started, and has proofs backfill too.
func NewCertificateRetainer(context *core.Context, proofs *ProofRetainer) *CertificateRetainer {
	r := &CertificateRetainer{
		context: context, proofs: proofs, storedRound: context.NewestRound, missed: newUnknownMissedRounds(),
		searches: map[round.ID]*search{}, requests: map[uint64]*search{}, isUnproven: map[round.ID]bool{},
	}
	r.requireMissedRounds(store.Range{First: r.storedRound + 1, Last: math.MaxUint64}, 0)
	return r
}

// HandleEvent implements core.Component.
func (r *CertificateRetainer) HandleEvent(event core.Event) {
	if _, isStarted := event.(core.Started); isStarted {
		r.loadMissedRounds()
	}
	switch event := event.(type) {
	case core.Started, core.DirectoryChanged:
		r.updateAssignment()
	case headers.CaughtUp:
		r.assignment.isCaughtUp, r.assignment.caughtUpRound = true, r.context.GetChainHeight()
		r.closeMissedRounds()
		r.proofs.startSurvey()
	case core.StoreChanged:
		r.context.ScanRange(store.Range{First: max(event.Rounds.First, r.context.GetFirstNewRound()), Last: event.Rounds.Last}, r.searchMissingCertificates)
	case core.BatchCommitted:
		if id := event.Batch.Header.ID; r.isUnproven[id] {
			r.deleteSearch(id)
		}
		if header := event.Batch.Header; len(event.Batch.Certificate) > 0 {
			delete(r.searches, header.ID)
		} else if !header.Term.IsZero() && header.Number >= r.context.GetFirstNewRound() {
			// Verdicts and seals of complete rounds have commits too.
			batch := event.Batch
			isNewData := len(batch.Columns) > 0 || batch.Verdict == nil && batch.Sampling == nil && batch.Seal == nil
			r.startSearch(header.ID, isNewData && r.isPastRound(header.Number))
		}
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.CertificatePush:
			r.handlePush(event.Peer, message)
		case *wire.CertificateReply:
			r.handleReply(event.Peer, message)
		}
	}
}

// startSearch obtains a certificate if this node is a holder and lacks it.
// Unless isBackfill is set, full-custody nodes go first, so that members find it there.
func (r *CertificateRetainer) startSearch(id round.ID, isBackfill bool) {
	if running := r.searches[id]; running != nil && (running.survey != nil || !isBackfill) || !r.isHolder(id.Number) {
		return
	}
	started, delay := &search{id: id}, max(r.context.Config.Interval/4, retryPeriod)
	if r.context.Custody.GetCurrentCount() < round.ColumnCount {
		delay *= 2
	}
	if isBackfill {
		started.survey, delay = &survey{number: id.Number}, surveyDelay
		r.proofs.startSurvey()
	}
	r.searches[id] = started
	r.scheduleAttempt(started, delay)
}

// isExpected reports whether a search is in its first attempts, or still to come.
func (r *CertificateRetainer) isExpected(id round.ID) bool {
	running := r.searches[id]
	return running != nil && (running.attemptCount < absentAttemptCount || running.survey.isOpen()) || r.IsAwaitedByBackfill(id.Number)
}

// SeekOldCertificate searches for the certificate of an old round, which backfill did not obtain in a batch.
func (r *CertificateRetainer) SeekOldCertificate(id round.ID) { r.startSearch(id, true) }

// SeekUnproven searches for the certificate of a round whose header cannot be stored without it.
func (r *CertificateRetainer) SeekUnproven(id round.ID) {
	if r.searches[id] == nil && len(r.isUnproven) < maxProofSearches {
		r.searches[id], r.isUnproven[id] = &search{id: id}, true
		r.scheduleAttempt(r.searches[id], retryPeriod)
	}
}

func (r *CertificateRetainer) scheduleAttempt(next *search, delay time.Duration) {
	r.context.After(delay, func() {
		r.due = append(r.due, next)
		r.startAttempts()
	})
}

// startAttempts takes the latest search first, so that new rounds overtake a backfill.
func (r *CertificateRetainer) startAttempts() {
	for r.activeCount < maxActiveSearches && len(r.due) > 0 {
		next := r.due[len(r.due)-1]
		r.due = r.due[:len(r.due)-1]
		if r.searches[next.id] != next {
			continue
		}
		if !r.isUnproven[next.id] && !r.isHolder(next.id.Number) { // The directory has grown.
			r.deleteSearch(next.id)
			continue
		}
		r.activeCount++
		isMissing, isSuperseded := false, false
		r.context.RunFunction(core.QueueBackground, func(resources core.Resources) {
			oldest, _ := resources.Store.GetBounds()
			_, err := resources.Store.ReadCertificate(next.id)
			_, variant, _ := store.FindVariant(resources.Store, next.id)
			isMissing, isSuperseded = err != nil && next.id.Number >= oldest, variant.IsSuperseded
		}, func() {
			if next.isSuperseded = isSuperseded; isMissing {
				r.updateSurvey(next)
				r.askSource(next)
			} else {
				r.finishAttempt(next, true)
			}
		})
	}
}

// getLikelihood returns what this node's proof says about the certificate of running.
func (r *CertificateRetainer) getLikelihood(running *search) likelihood {
	switch decided, number := r.context.Proof.GetCheckpoint(), running.id.Number; {
	case running.isSuperseded:
		return itemOptional
	case decided == nil || number > decided.Round.Number:
		// Nodes that restart together must be able to deny a certificate, or each would wait for the others.
		if r.wasStoredInTime(number) {
			return itemOptional
		}
		return itemPossible
	case number >= decided.FirstSealedRound && decided.CountsRound(number):
		return itemCertain
	default:
		return itemOptional
	}
}

// updateSurvey prepares an attempt. A new round needs a survey too, once it counts and the usual sources have failed.
func (r *CertificateRetainer) updateSurvey(next *search) {
	current := r.getLikelihood(next)
	if next.survey == nil && current == itemCertain && next.attemptCount >= absentAttemptCount && !r.isUnproven[next.id] {
		next.survey = &survey{number: next.id.Number}
	}
	if next.survey != nil {
		next.survey.setLikelihood(current)
	}
}

func (r *CertificateRetainer) finishAttempt(finished *search, isFound bool) {
	r.activeCount--
	finished.attemptCount++
	switch {
	case r.searches[finished.id] != finished:
	case !isFound && finished.survey.isOpen() && finished.survey.likelihood == itemCertain:
		r.scheduleAttempt(finished, r.context.Config.Interval/4<<min(finished.attemptCount/2, maxOpenDelayShift))
	case isFound || finished.attemptCount >= maxAttemptCount || r.isUnproven[finished.id] && finished.attemptCount == proofAttemptCount:
		r.deleteSearch(finished.id)
	default:
		r.scheduleAttempt(finished, r.context.Config.Interval/4<<(finished.attemptCount/2))
	}
	r.startAttempts()
}

func (r *CertificateRetainer) deleteSearch(id round.ID) {
	delete(r.searches, id)
	delete(r.isUnproven, id)
}

// chooseSource alternates between the nodes that retain every certificate and a
// growing set of holders. If none of them is connected, it dials one and returns nil.
func chooseSource(context *core.Context, number round.Number, attemptCount int) *core.Peer {
	directory, peers := context.Directory, context.Peers
	sources := slices.Concat(directory.ListPublishers(), directory.ListFullCustody())
	if publisher := context.GetPublisher(); publisher != nil && attemptCount == 0 &&
		context.Custody.GetCurrentCount() == round.ColumnCount && peers.Get(publisher.NodeID) != nil {
		sources = []*membership.Record{publisher}
	} else if attemptCount%2 == 1 {
		sources = certificate.ListHolders(directory, number, certificate.MinHolderCount*(1+attemptCount/4))
	}
	var chosen *core.Peer
	order := context.Random.Perm(len(sources))
	for _, index := range order {
		if peer := peers.Get(sources[index].NodeID); peer != nil && !peer.IsSuspect {
			// A first attempt spares the publishers, which every voter would ask at the start of a term.
			if chosen = peer; attemptCount > 0 || !sources[index].IsPublisher {
				break
			}
		}
	}
	if chosen == nil && len(order) > 0 && peers.HasSpareDialCapacity() {
		peers.Connect(sources[order[0]])
	}
	return chosen
}

func (r *CertificateRetainer) askSource(current *search) {
	if current.survey.isOpen() {
		current.survey.findNextSource(r.context, func(source *core.Peer) { r.sendRequest(current, source) })
	} else {
		r.sendRequest(current, chooseSource(r.context, current.id.Number, current.attemptCount))
	}
}

// handleFailure continues an open survey with its next source, and ends any other attempt.
func (r *CertificateRetainer) handleFailure(current *search) {
	if current.survey.isOpen() && r.searches[current.id] == current {
		r.askSource(current)
	} else {
		r.finishAttempt(current, false)
	}
}

func (r *CertificateRetainer) sendRequest(current *search, source *core.Peer) {
	if source == nil {
		r.finishAttempt(current, false)
		return
	}
	requestID := r.context.AllocateID()
	r.requests[requestID], current.peer = current, source.ID
	current.timer = r.context.After(requestTimeout, func() {
		delete(r.requests, requestID)
		r.handleFailure(current)
	})
	r.context.Send(source.ID, &wire.CertificateRequest{RequestId: requestID, Round: current.id.Number, HeaderHash: current.id.Hash[:]})
}

func (r *CertificateRetainer) handleReply(peer identity.NodeID, reply *wire.CertificateReply) {
	answered := r.requests[reply.RequestId]
	if answered == nil || answered.peer != peer {
		return
	}
	delete(r.requests, reply.RequestId)
	answered.timer.Stop()
	if len(reply.Certificate) == 0 {
		given := answerLacking
		if reply.IsAbsent {
			given = answerDenied
		}
		answered.survey.addAnswer(peer, given)
		r.handleFailure(answered)
		return
	}
	r.verifyAndStore(copySource{peer: peer}, reply.Certificate, core.QueueBackground, core.QueueBackground, func(verified round.ID, commitErr error) {
		if verified == answered.id {
			if answered.survey != nil && answered.attemptCount > 0 && !r.proofs.survey.isOpen() {
				r.proofs.survey = nil // The holder that was missing may also have the only proof.
				r.proofs.startSurvey()
			}
			r.finishAttempt(answered, commitErr == nil)
			return
		}
		answered.survey.addReply(peer)
		r.handleFailure(answered)
	})
}

func (r *CertificateRetainer) handlePush(peer identity.NodeID, push *wire.CertificatePush) {
	source, isMember := r.proofs.getPushSource(peer, push.IsAbbreviated)
	if !isMember {
		return
	}
	r.verifyAndStore(source, push.Certificate, core.QueueRead, core.QueueCommit, func(stored round.ID, commitErr error) {
		if stored.Number > 0 && commitErr == nil {
			confirmCopy(r.context, peer, stored.Hash)
		}
	})
}

// verifyAndStore calls onFinished with the round of a valid certificate and the result
// of its commit, or with the zero ID.
func (r *CertificateRetainer) verifyAndStore(source copySource, encoded []byte, verifyQueue, commitQueue core.Queue, onFinished func(round.ID, error)) {
	file := r.context.Config.Network
	var verified *certificate.Certificate
	var err error
	verify := func() {
		if encoded, err = source.expandCopy(encoded); err == nil {
			verified, err = certificate.Verify(file, encoded)
		}
	}
	r.context.StartJob(newQuorumJob(r.context, verifyQueue, verify), func() {
		if err != nil {
			source.rejectCopy(r.context, err)
			onFinished(round.ID{}, nil)
			return
		}
		if !r.isAuthentic(verified) || source.isForwarded && !r.isHolder(verified.Header.Number) {
			onFinished(round.ID{}, nil)
			return
		}
		r.context.ObserveHeader(verified.Header)
		commitCertificate(r.context, commitQueue, verified.Header, encoded, func(err error) { onFinished(verified.Header.ID, err) })
	})
}

// isAuthentic reports whether the header of a verified certificate may be stored. With
// a replaced registry key too, a thief can sign a committee of one, so a header that
// is not stored yet then needs as many current members as a quorum has.
func (r *CertificateRetainer) isAuthentic(verified *certificate.Certificate) bool {
	config, directory, id := r.context.Config, r.context.Directory, verified.Header.ID
	version := verified.Header.Term.Configuration
	if !config.IsKeyRevoked(version) || config.Network.GetRegistryKey(version).Equal(config.Network.RegistryKey) || r.searches[id] != nil && !r.isUnproven[id] {
		return true
	}
	signerCount := 0
	for _, receipt := range verified.Receipts {
		if directory.GetRecord(receipt.GetSigner()) != nil {
			signerCount++
		}
	}
	return signerCount >= membership.GetQuorum(min(len(directory.ListRecords()), membership.MaxCommitteeSize)-len(directory.ListPublishers()))
}

func commitCertificate(context *core.Context, queue core.Queue, header *round.Header, encoded []byte, onFinished func(error)) {
	batch := context.NewHeaderBatch(header)
	batch.Certificate = encoded
	context.Commit(queue, []store.Batch{batch}, onFinished)
}
