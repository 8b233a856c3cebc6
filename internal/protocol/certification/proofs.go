package certification

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// ProofKey is the key of the newest proof among the store's states.
const ProofKey = "checkpoint"

// ProofRetainer is the component that maintains and stores core.Context.Proof. A
// checkpoint decides all earlier rounds, so only the newest proof is retained.
type ProofRetainer struct {
	context    *core.Context
	membership election.Membership
	// encoded is the encoding of Context.Proof.
	encoded []byte
	// isLoaded is set once the stored proof was read. Until then it may be the newer one, and is not overwritten.
	isLoaded bool
	// requestID and source belong to the last request, until it is answered.
	requestID uint64
	source    identity.NodeID
	// requestedAt is when that request was sent.
	requestedAt time.Duration
	// attemptCount counts the requests since Context.Proof changed.
	attemptCount int
	// survey is the last search for the proof that a backfill needs, or nil.
	survey *survey
	// requiredRound is the highest round whose proof a backfill or a contested round has needed.
	requiredRound round.Number
	// surveyTimer ends the survey's request, or starts its next pass.
	surveyTimer *core.Timer
}

// NewProofRetainer returns a retainer that reads the stored proof at core.Started.
func NewProofRetainer(context *core.Context, membership election.Membership) *ProofRetainer {
	return &ProofRetainer{context: context, membership: membership}
}

// HandleEvent implements core.Component.
func (r *ProofRetainer) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		r.repeatLoad()
		r.context.Repeat(func() time.Duration { return max(r.context.Config.Interval/2, retryPeriod) }, r.requestProof)
	case core.ConfigurationChanged:
		if proof := r.context.Proof; proof != nil && proof.Checkpoint.IsReplaced(event.Config.Network) {
			r.context.Proof, r.encoded = nil, nil
		}
		r.updateStoreChain()
	case headers.SettledRoundContested:
		r.requiredRound = max(r.requiredRound, event.Number)
		r.surveyRequiredRound()
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.CheckpointPush:
			r.handlePush(event.Peer, message)
		case *wire.CheckpointReply:
			if event.Peer == r.source && message.RequestId == r.requestID {
				r.handleReply(event.Peer, message.Proof)
			}
		}
	}
}

// updateStoreChain lets Context.Proof select the store's variants. The queue has one worker, so the last call takes effect.
func (r *ProofRetainer) updateStoreChain() {
	committed := r.context.Proof.GetCheckpointSinceLaunch(r.context.Config.Parameters)
	r.context.RunFunction(core.QueueCommit, func(resources core.Resources) { resources.Store.SetCommitted(committed) }, func() {})
}

func (r *ProofRetainer) handleReply(peer identity.NodeID, encoded []byte) {
	r.source = identity.NodeID{}
	continueSurvey := func() {
		if r.survey.addReply(peer); r.surveyTimer.IsPending() {
			r.surveyTimer.Stop()
			r.advanceSurvey()
		}
	}
	if len(encoded) == 0 {
		continueSurvey()
	} else {
		r.verifyAndStore(copySource{peer: peer}, encoded, core.QueueBackground, func(*checkpoint.Checkpoint) { continueSurvey() }, continueSurvey)
	}
}

// startSurvey obtains the proof for the newest round that this node holds, unless an earlier survey covers it.
func (r *ProofRetainer) startSurvey() {
	r.requiredRound = max(r.requiredRound, r.findHeldRound(0))
	r.surveyRequiredRound()
}

// surveyRequiredRound leaves later rounds to requestProof. If commits take longer than
// an interval, the newest round never has a proof, and its surveys would not end.
func (r *ProofRetainer) surveyRequiredRound() {
	if !r.survey.isOpen() && r.requiredRound > 0 && (r.survey == nil || r.requiredRound > r.survey.number) {
		r.survey = &survey{number: r.requiredRound}
		r.advanceSurvey()
	}
}

func (r *ProofRetainer) advanceSurvey() {
	current := r.survey
	r.source = identity.NodeID{}
	if known := r.context.Proof.GetCheckpoint(); known != nil && known.Round.Number >= current.number {
		current.isConclusive = true
	}
	if current.isConclusive {
		r.surveyRequiredRound() // A backfill may have required a later round meanwhile.
		return
	}
	current.findNextSource(r.context, func(source *core.Peer) {
		if source != nil {
			r.sendRequest(source)
		}
		if current.isOpen() {
			r.surveyTimer = r.context.After(requestTimeout, r.advanceSurvey)
		}
	})
}

// loadProof reads the stored proof. It leaves a missing, damaged or invalid one to
// requestProof, and passes any other error of the read to onFinished.
func (r *ProofRetainer) loadProof(onFinished func(error)) {
	file := r.context.Config.Network
	var proof *checkpoint.Proof
	var encoded []byte
	r.context.StartTask(core.QueueCommit, func(resources core.Resources) (err error) {
		encoded, err = resources.Store.ReadState(ProofKey)
		if store.IsMissingOrDamaged(err) && !store.MayBecomeReadable(err) {
			return nil
		}
		if err == nil {
			if verified, verifyErr := checkpoint.VerifyProof(file, encoded); verifyErr == nil {
				proof = verified
			}
		}
		return err
	}, func(err error) {
		r.isLoaded = r.isLoaded || err == nil || store.MayBecomeReadable(err)
		if proof != nil {
			r.raiseProof(proof, encoded)
		}
		r.updateStoreChain()
		onFinished(err)
	})
}

// repeatLoad calls loadProof until that succeeds.
func (r *ProofRetainer) repeatLoad() {
	r.loadProof(func(err error) {
		if err != nil {
			r.context.After(retryPeriod, r.repeatLoad)
		}
	})
}

func (r *ProofRetainer) raiseProof(proof *checkpoint.Proof, encoded []byte) {
	raised := proof.Checkpoint
	if proof.Supersedes(r.context.Config.Network, r.context.Proof) && !raised.IsReplaced(r.context.Config.Network) {
		r.context.Proof, r.encoded, r.attemptCount = proof, encoded, 0
		r.context.Notify(core.CheckpointLearned{Proof: proof})
	}
}

// storeProof makes a verified proof, or a newer one, durable.
func (r *ProofRetainer) storeProof(proof *checkpoint.Proof, encoded []byte, onFinished func(error)) {
	r.raiseProof(proof, encoded)
	if !r.isLoaded {
		r.loadProof(func(err error) {
			if !r.isLoaded {
				onFinished(err)
			} else {
				r.storeProof(proof, encoded, onFinished)
			}
		})
		return
	}
	newest, committed := r.encoded, r.context.Proof.GetCheckpointSinceLaunch(r.context.Config.Parameters)
	r.context.StartTask(core.QueueCommit, func(resources core.Resources) error {
		resources.Store.SetCommitted(committed)
		return resources.Store.WriteReservedState(ProofKey, newest)
	}, onFinished)
}

func (r *ProofRetainer) handlePush(peer identity.NodeID, push *wire.CheckpointPush) {
	if source, isMember := r.getPushSource(peer, push.IsAbbreviated); isMember {
		r.verifyAndStore(source, push.Proof, core.QueueRead, func(stored *checkpoint.Checkpoint) {
			confirmCopy(r.context, peer, stored.Hash)
		}, func() {})
	}
}

func (r *ProofRetainer) verifyAndStore(
	source copySource, encoded []byte, queue core.Queue, onStored func(*checkpoint.Checkpoint), onInvalid func(),
) {
	file := r.context.Config.Network
	var proof *checkpoint.Proof
	var err error
	verify := func() {
		if encoded, err = source.expandCopy(encoded); err == nil {
			proof, err = checkpoint.VerifyProof(file, encoded)
		}
	}
	r.context.StartJob(newQuorumJob(r.context, queue, verify), func() {
		if err != nil {
			source.rejectCopy(r.context, err)
			onInvalid()
			return
		}
		if known := r.context.Proof; proof.Checkpoint.IsNewerThan(known.GetCheckpoint()) && !proof.Supersedes(r.context.Config.Network, known) {
			onInvalid()
			return
		}
		r.storeProof(proof, encoded, func(err error) {
			if err == nil {
				onStored(proof.Checkpoint)
			}
		})
	})
}

// requestProof asks one node for a newer proof, if this node is a holder of a round
// that its own proof does not decide. It skips a round that has only just been released.
func (r *ProofRetainer) requestProof() {
	var skippedCount round.Number
	if r.context.Now-r.context.NewestRoundSeenAt < retryPeriod {
		skippedCount = 1
	}
	if number := r.findHeldRound(skippedCount); number > 0 && (!r.survey.isOpen() || r.source == identity.NodeID{}) {
		if source := chooseSource(r.context, number, r.attemptCount%maxAttemptCount); source != nil {
			r.sendRequest(source)
		}
		r.attemptCount++
	}
}

// RequestNewerProof asks one node for a newer proof than Context.Proof: preferred if that is connected, and
// otherwise one that should have it. core.CheckpointLearned follows if it has one. A call is
// ignored for a short time after an unanswered request, so the caller repeats it.
func (r *ProofRetainer) RequestNewerProof(preferred identity.NodeID) {
	if r.source != (identity.NodeID{}) && r.context.Now-r.requestedAt < retryPeriod {
		return
	}
	source := r.context.Peers.Get(preferred)
	if source == nil {
		source = chooseSource(r.context, r.context.GetChainHeight(), r.attemptCount%maxAttemptCount)
		r.attemptCount++
	}
	if source != nil {
		r.sendRequest(source)
	}
}

func (r *ProofRetainer) sendRequest(source *core.Peer) {
	request := &wire.CheckpointRequest{RequestId: r.context.AllocateID(), KnownPosition: r.context.Proof.GetCheckpoint().GetPosition().Encode()}
	r.requestID, r.source, r.requestedAt = request.RequestId, source.ID, r.context.Now
	r.context.Send(source.ID, request)
}

// findHeldRound returns the newest round above that of Context.Proof of which this node is a
// holder, or 0. It ignores the newest skippedCount rounds.
func (r *ProofRetainer) findHeldRound(skippedCount round.Number) round.Number {
	context, newest := r.context, r.context.NewestHeader
	if newest == nil || newest.Term.IsZero() {
		return 0
	}
	var known round.Number
	if decided := context.Proof.GetCheckpoint(); decided != nil {
		known = decided.Round.Number
	}
	number := newest.Number - skippedCount
	for ; number > known && newest.Number-number <= round.ColumnCount; number-- {
		if certificate.IsHolder(context.Directory, context.Config.NodeID, number) {
			return number
		}
	}
	return 0
}
