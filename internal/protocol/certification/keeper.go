package certification

import (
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
	// absentAttemptCount is the number of attempts after which a certificate is called absent.
	absentAttemptCount = 2
	// Anyone with a revoked key can cause a core.HeaderUnproven, so those searches are few and short.
	maxProofSearches, proofAttemptCount = 64, 4
)

// search is the state of a certificate that the store may lack.
type search struct {
	id           round.ID
	attemptCount int
	// peer and timer belong to the request in progress.
	peer  identity.NodeID
	timer *core.Timer
	// survey is nil unless the certificate is backfilled. While it is open, each attempt is one of its passes.
	survey *survey
}

// Keeper is the component that stores the certificates which this node must retain.
type Keeper struct {
	context  *core.Context
	searches map[round.ID]*search
	// due holds the searches whose next attempt only waits for activeCount to fall.
	due         []*search
	activeCount int
	requests    map[uint64]*search
	// isUnproven holds the searches whose header is not stored.
	isUnproven map[round.ID]bool
	proofs     *ProofKeeper
	assignment assignment
}

// NewKeeper returns a keeper that scans the store soon after core.Started, and has proofs backfill too.
func NewKeeper(context *core.Context, proofs *ProofKeeper) *Keeper {
	return &Keeper{
		context: context, proofs: proofs,
		searches: map[round.ID]*search{}, requests: map[uint64]*search{}, isUnproven: map[round.ID]bool{},
	}
}

// HandleEvent implements core.Component.
func (k *Keeper) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started, core.DirectoryChanged:
		k.updateAssignment()
	case headers.CaughtUp:
		k.assignment.isCaughtUp, k.assignment.caughtUpRound = true, k.context.GetChainHeight()
		k.proofs.startSurvey()
	case core.StoreChanged:
		k.context.ScanRange(event.Rounds, k.searchMissingCertificates)
	case core.HeaderUnproven:
		if id := event.Round; k.searches[id] == nil && len(k.isUnproven) < maxProofSearches {
			k.searches[id], k.isUnproven[id] = &search{id: id}, true
			k.scheduleAttempt(k.searches[id], retryPeriod)
		}
	case core.BatchCommitted:
		if id := event.Batch.Header.ID; k.isUnproven[id] {
			k.deleteSearch(id)
		}
		if header := event.Batch.Header; len(event.Batch.Certificate) > 0 {
			delete(k.searches, header.ID)
		} else if !header.Term.IsZero() {
			// Verdicts and seals of complete rounds have commits too.
			batch := event.Batch
			isNewData := len(batch.Columns) > 0 || batch.Verdict == nil && batch.Sampling == nil && batch.Seal == nil
			k.startSearch(header.ID, isNewData && k.isPastRound(header.Number))
		}
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.CertificatePush:
			k.handlePush(event.Peer, message)
		case *wire.CertificateReply:
			k.handleReply(event.Peer, message)
		}
	}
}

// startSearch obtains a certificate if this node is a holder and lacks it.
// Unless isBackfill is set, full-custody nodes go first, so that members find it there.
func (k *Keeper) startSearch(id round.ID, isBackfill bool) {
	if running := k.searches[id]; running != nil && (running.survey != nil || !isBackfill) || !k.isHolder(id.Number) {
		return
	}
	started, delay := &search{id: id}, max(k.context.Config.Interval/4, retryPeriod)
	if k.context.Custody.GetCurrentCount() < round.ColumnCount {
		delay *= 2
	}
	if isBackfill {
		started.survey, delay = &survey{number: id.Number}, surveyDelay
		k.proofs.startSurvey()
	}
	k.searches[id] = started
	k.scheduleAttempt(started, delay)
}

// isExpected reports whether a search is in its first attempts.
func (k *Keeper) isExpected(id round.ID) bool {
	running := k.searches[id]
	return running != nil && (running.attemptCount < absentAttemptCount || running.survey.isOpen())
}

func (k *Keeper) scheduleAttempt(next *search, delay time.Duration) {
	k.context.After(delay, func() {
		k.due = append(k.due, next)
		k.startAttempts()
	})
}

// startAttempts takes the latest search first, so that new rounds overtake a backfill.
func (k *Keeper) startAttempts() {
	for k.activeCount < maxActiveSearches && len(k.due) > 0 {
		next := k.due[len(k.due)-1]
		k.due = k.due[:len(k.due)-1]
		if k.searches[next.id] != next {
			continue
		}
		k.activeCount++
		isMissing := false
		k.context.RunFunction(core.QueueBackground, func(resources core.Resources) {
			oldest, _ := resources.Store.GetBounds()
			_, err := resources.Store.ReadCertificate(next.id)
			isMissing = err != nil && next.id.Number >= oldest
		}, func() {
			if isMissing {
				k.askSource(next)
			} else {
				k.finishAttempt(next, true)
			}
		})
	}
}

func (k *Keeper) finishAttempt(finished *search, isFound bool) {
	k.activeCount--
	finished.attemptCount++
	switch {
	case k.searches[finished.id] != finished:
	case isFound || finished.attemptCount == maxAttemptCount || k.isUnproven[finished.id] && finished.attemptCount == proofAttemptCount:
		k.deleteSearch(finished.id)
	default:
		k.scheduleAttempt(finished, k.context.Config.Interval/4<<(finished.attemptCount/2))
	}
	k.startAttempts()
}

func (k *Keeper) deleteSearch(id round.ID) {
	delete(k.searches, id)
	delete(k.isUnproven, id)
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
		sources = certificate.ListHolders(directory, number, certificate.MinHolderCount*(1+attemptCount/4), nil)
	}
	order := context.Random.Perm(len(sources))
	for _, index := range order {
		if peer := peers.Get(sources[index].NodeID); peer != nil && !peer.IsSuspect {
			return peer
		}
	}
	if len(order) > 0 && peers.HasSpareDialCapacity() {
		peers.Connect(sources[order[0]])
	}
	return nil
}

func (k *Keeper) askSource(current *search) {
	if current.survey.isOpen() {
		current.survey.findNextSource(k.context, func(source *core.Peer) { k.sendRequest(current, source) })
	} else {
		k.sendRequest(current, chooseSource(k.context, current.id.Number, current.attemptCount))
	}
}

// handleFailure continues an open survey with its next source, and ends any other attempt.
func (k *Keeper) handleFailure(current *search) {
	if current.survey.isOpen() && k.searches[current.id] == current {
		k.askSource(current)
	} else {
		k.finishAttempt(current, false)
	}
}

func (k *Keeper) sendRequest(current *search, source *core.Peer) {
	if source == nil {
		k.finishAttempt(current, false)
		return
	}
	requestID := k.context.AllocateID()
	k.requests[requestID], current.peer = current, source.ID
	current.timer = k.context.After(requestTimeout, func() {
		delete(k.requests, requestID)
		k.handleFailure(current)
	})
	k.context.Send(source.ID, &wire.CertificateRequest{RequestId: requestID, Round: current.id.Number, HeaderHash: current.id.Hash[:]})
}

func (k *Keeper) handleReply(peer identity.NodeID, reply *wire.CertificateReply) {
	answered := k.requests[reply.RequestId]
	if answered == nil || answered.peer != peer {
		return
	}
	delete(k.requests, reply.RequestId)
	answered.timer.Stop()
	if len(reply.Certificate) == 0 {
		answered.survey.addReply(peer)
		k.handleFailure(answered)
		return
	}
	k.verifyAndStore(peer, reply.Certificate, core.QueueBackground, core.QueueBackground, func(verified round.ID, commitErr error) {
		if verified == answered.id {
			k.finishAttempt(answered, commitErr == nil)
			return
		}
		answered.survey.addReply(peer)
		k.handleFailure(answered)
	})
}

func (k *Keeper) handlePush(peer identity.NodeID, push *wire.CertificatePush) {
	if record := k.context.Directory.GetRecord(peer); record == nil || !record.IsPublisher {
		return
	}
	k.verifyAndStore(peer, push.Certificate, core.QueueRead, core.QueueCommit, func(stored round.ID, commitErr error) {
		if stored.Number > 0 && commitErr == nil {
			k.context.Send(peer, &wire.CertificateStored{Round: stored.Number, HeaderHash: stored.Hash[:]})
		}
	})
}

// verifyAndStore calls onFinished with the round of a valid certificate and the result
// of its commit, or with the zero ID.
func (k *Keeper) verifyAndStore(peer identity.NodeID, encoded []byte, verifyQueue, commitQueue core.Queue, onFinished func(round.ID, error)) {
	file := k.context.Config.Network
	var verified *certificate.Certificate
	var err error
	k.context.RunFunction(verifyQueue, func(core.Resources) { verified, err = certificate.Verify(file, encoded) }, func() {
		if err != nil {
			k.context.RejectInput(peer, err)
			onFinished(round.ID{}, nil)
			return
		}
		if !k.isAuthentic(verified) {
			onFinished(round.ID{}, nil)
			return
		}
		k.context.ObserveHeader(verified.Header)
		commitCertificate(k.context, commitQueue, verified.Header, encoded, func(err error) { onFinished(verified.Header.ID, err) })
	})
}

// isAuthentic reports whether the header of a verified certificate may be stored. With
// a replaced registry key too, a thief can sign a committee of one, so a header that
// is not stored yet then needs as many current members as a quorum has.
func (k *Keeper) isAuthentic(verified *certificate.Certificate) bool {
	config, directory, id := k.context.Config, k.context.Directory, verified.Header.ID
	version := verified.Header.Term.Configuration
	if !config.IsKeyRevoked(version) || config.Network.GetRegistryKey(version).Equal(config.Network.RegistryKey) || k.searches[id] != nil && !k.isUnproven[id] {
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
