package certification

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// ProofKey is the key of the newest proof among the store's states.
const ProofKey = "checkpoint"

// ProofKeeper is the component that maintains and stores core.Context.Proof. A
// checkpoint decides all earlier rounds, so only the newest proof is retained.
type ProofKeeper struct {
	context *core.Context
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
	// surveyTimer ends the survey's request, or starts its next pass.
	surveyTimer *core.Timer
}

// NewProofKeeper returns a keeper that reads the stored proof at core.Started.
func NewProofKeeper(context *core.Context) *ProofKeeper { return &ProofKeeper{context: context} }

// HandleEvent implements core.Component.
func (k *ProofKeeper) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		k.repeatLoad()
		k.context.Repeat(func() time.Duration { return max(k.context.Config.Interval/2, retryPeriod) }, k.requestProof)
	case core.ConfigurationChanged:
		if proof := k.context.Proof; proof != nil && proof.Checkpoint.IsReplaced(event.Config.Network) {
			k.context.Proof, k.encoded = nil, nil
		}
	case core.ProofNeeded:
		k.requestNeededProof(event.Peer)
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.CheckpointPush:
			k.handlePush(event.Peer, message)
		case *wire.CheckpointReply:
			if event.Peer == k.source && message.RequestId == k.requestID {
				k.handleReply(event.Peer, message.Proof)
			}
		}
	}
}

func (k *ProofKeeper) handleReply(peer identity.NodeID, encoded []byte) {
	k.source = identity.NodeID{}
	continueSurvey := func() {
		if k.survey.addReply(peer); k.surveyTimer.IsPending() {
			k.surveyTimer.Stop()
			k.advanceSurvey()
		}
	}
	if len(encoded) == 0 {
		continueSurvey()
	} else {
		k.verifyAndStore(peer, encoded, core.QueueBackground, func(*checkpoint.Checkpoint) { continueSurvey() }, continueSurvey)
	}
}

// startSurvey obtains the proof for the newest round that this node holds, unless an earlier survey covers it.
func (k *ProofKeeper) startSurvey() {
	if k.survey.isOpen() {
		return
	}
	if number := k.findHeldRound(0); number > 0 && (k.survey == nil || number > k.survey.number) {
		k.survey = &survey{number: number}
		k.advanceSurvey()
	}
}

func (k *ProofKeeper) advanceSurvey() {
	current := k.survey
	k.source = identity.NodeID{}
	if known := k.context.Proof.GetCheckpoint(); known != nil && known.Round.Number >= current.number {
		current.isConclusive = true
	}
	if current.isConclusive {
		k.startSurvey() // The node may have learned of later rounds meanwhile.
		return
	}
	current.findNextSource(k.context, func(source *core.Peer) {
		if source != nil {
			k.sendRequest(source)
		}
		if current.isOpen() {
			k.surveyTimer = k.context.After(requestTimeout, k.advanceSurvey)
		}
	})
}

// loadProof reads the stored proof. It leaves a missing, damaged or invalid one to
// requestProof, and passes any other error of the read to onFinished.
func (k *ProofKeeper) loadProof(onFinished func(error)) {
	file := k.context.Config.Network
	var proof *checkpoint.Proof
	var encoded []byte
	k.context.StartTask(core.QueueCommit, func(resources core.Resources) (err error) {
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
		k.isLoaded = k.isLoaded || err == nil || store.MayBecomeReadable(err)
		if proof != nil {
			k.raiseProof(proof, encoded)
		}
		onFinished(err)
	})
}

// repeatLoad calls loadProof until that succeeds.
func (k *ProofKeeper) repeatLoad() {
	k.loadProof(func(err error) {
		if err != nil {
			k.context.After(retryPeriod, k.repeatLoad)
		}
	})
}

func (k *ProofKeeper) raiseProof(proof *checkpoint.Proof, encoded []byte) {
	raised := proof.Checkpoint
	if raised.IsNewerThan(k.context.Proof.GetCheckpoint()) && !raised.IsReplaced(k.context.Config.Network) {
		k.context.Proof, k.encoded, k.attemptCount = proof, encoded, 0
		k.context.Notify(core.CheckpointLearned{Proof: proof})
	}
}

// storeProof makes a verified proof, or a newer one, durable.
func (k *ProofKeeper) storeProof(proof *checkpoint.Proof, encoded []byte, onFinished func(error)) {
	k.raiseProof(proof, encoded)
	if !k.isLoaded {
		k.loadProof(func(err error) {
			if !k.isLoaded {
				onFinished(err)
			} else {
				k.storeProof(proof, encoded, onFinished)
			}
		})
		return
	}
	newest := k.encoded
	k.context.StartTask(core.QueueCommit, func(resources core.Resources) error {
		return store.WriteReservedState(resources.Store, ProofKey, newest)
	}, onFinished)
}

func (k *ProofKeeper) handlePush(peer identity.NodeID, push *wire.CheckpointPush) {
	if record := k.context.Directory.GetRecord(peer); record != nil && record.IsPublisher {
		k.verifyAndStore(peer, push.Proof, core.QueueRead, func(stored *checkpoint.Checkpoint) {
			k.context.Send(peer, &wire.CheckpointStored{CheckpointHash: stored.Hash[:]})
		}, func() {})
	}
}

func (k *ProofKeeper) verifyAndStore(
	peer identity.NodeID, encoded []byte, queue core.Queue, onStored func(*checkpoint.Checkpoint), onInvalid func(),
) {
	file := k.context.Config.Network
	var proof *checkpoint.Proof
	k.context.StartTask(queue, func(core.Resources) (err error) {
		proof, err = checkpoint.VerifyProof(file, encoded)
		return err
	}, func(err error) {
		if err != nil {
			k.context.RejectInput(peer, err)
			onInvalid()
			return
		}
		if known := k.context.Proof; proof.Checkpoint.IsNewerThan(known.GetCheckpoint()) && proof.IsOfRetiredCommittee(k.context.Config.Network, known) {
			onInvalid()
			return
		}
		k.storeProof(proof, encoded, func(err error) {
			if err == nil {
				onStored(proof.Checkpoint)
			}
		})
	})
}

// requestProof asks one node for a newer proof, if this node is a holder of a round
// that its own proof does not decide. It skips a round that has only just been released.
func (k *ProofKeeper) requestProof() {
	var skippedCount round.Number
	if k.context.Now-k.context.NewestRoundSeenAt < retryPeriod {
		skippedCount = 1
	}
	if number := k.findHeldRound(skippedCount); number > 0 && (!k.survey.isOpen() || k.source == identity.NodeID{}) {
		if source := chooseSource(k.context, number, k.attemptCount%maxAttemptCount); source != nil {
			k.sendRequest(source)
		}
		k.attemptCount++
	}
}

func (k *ProofKeeper) requestNeededProof(preferred identity.NodeID) {
	if k.source != (identity.NodeID{}) && k.context.Now-k.requestedAt < retryPeriod {
		return
	}
	source := k.context.Peers.Get(preferred)
	if source == nil {
		source = chooseSource(k.context, k.context.GetChainHeight(), k.attemptCount%maxAttemptCount)
		k.attemptCount++
	}
	if source != nil {
		k.sendRequest(source)
	}
}

func (k *ProofKeeper) sendRequest(source *core.Peer) {
	request := &wire.CheckpointRequest{RequestId: k.context.AllocateID(), KnownPosition: k.context.Proof.GetCheckpoint().GetPosition().Encode()}
	k.requestID, k.source, k.requestedAt = request.RequestId, source.ID, k.context.Now
	k.context.Send(source.ID, request)
}

// findHeldRound returns the newest round above that of Context.Proof of which this node is a
// holder, or 0. It ignores the newest skippedCount rounds.
func (k *ProofKeeper) findHeldRound(skippedCount round.Number) round.Number {
	context, newest := k.context, k.context.NewestHeader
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
