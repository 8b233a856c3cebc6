package certification

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/certificate"
	"github.com/cobalt-relay/colonnade/internal/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// ProofKey is the key of the newest proof among the store's states.
const ProofKey = "checkpoint"

// ProofKeeper is the component that maintains and stores core.Context.Proof. A
// checkpoint decides all earlier rounds, so only the newest proof is retained.
type ProofKeeper struct {
	context *core.Context
	// encoded is the encoding of Context.Proof.
	encoded []byte
	// requestID and source belong to the last request, until it is answered.
	requestID uint64
	source    identity.NodeID
	// attemptCount counts the requests since Context.Proof changed.
	attemptCount int
}

// NewProofKeeper returns a keeper that reads the stored proof at core.Started.
func NewProofKeeper(context *core.Context) *ProofKeeper { return &ProofKeeper{context: context} }

// HandleEvent implements core.Component.
func (k *ProofKeeper) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		k.loadProof()
		k.context.Repeat(func() time.Duration { return max(k.context.Config.Interval/2, retryPeriod) }, k.requestProof)
	case core.ConfigurationChanged:
		if proof := k.context.Proof; proof != nil && proof.Checkpoint.IsReplaced(event.Config.Network) {
			k.context.Proof, k.encoded = nil, nil
		}
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.CheckpointPush:
			k.handlePush(event.Peer, message)
		case *wire.CheckpointReply:
			if len(message.Proof) > 0 && event.Peer == k.source && message.RequestId == k.requestID {
				k.source = identity.NodeID{}
				k.verifyAndStore(event.Peer, message.Proof, core.QueueBackground, func(*checkpoint.Checkpoint) {})
			}
		}
	}
}

// loadProof leaves a missing or damaged proof to requestProof.
func (k *ProofKeeper) loadProof() {
	file := k.context.Config.Network
	var proof *checkpoint.Proof
	var encoded []byte
	k.context.StartTask(core.QueueCommit, func(resources core.Resources) (err error) {
		encoded, err = resources.Store.ReadState(ProofKey)
		if err == nil {
			proof, err = checkpoint.VerifyProof(file, encoded)
		}
		return err
	}, func(err error) {
		if err == nil {
			k.raiseProof(proof, encoded)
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
	newest := k.encoded
	k.context.WriteState(core.QueueCommit, ProofKey, func() ([]byte, error) { return newest, nil }, onFinished)
}

func (k *ProofKeeper) handlePush(peer identity.NodeID, push *wire.CheckpointPush) {
	if record := k.context.Directory.GetRecord(peer); record != nil && record.IsPublisher {
		k.verifyAndStore(peer, push.Proof, core.QueueRead, func(stored *checkpoint.Checkpoint) {
			k.context.Send(peer, &wire.CheckpointStored{CheckpointHash: stored.Hash[:]})
		})
	}
}

func (k *ProofKeeper) verifyAndStore(
	peer identity.NodeID, encoded []byte, queue core.Queue, onStored func(*checkpoint.Checkpoint),
) {
	file := k.context.Config.Network
	var proof *checkpoint.Proof
	k.context.StartTask(queue, func(core.Resources) (err error) {
		proof, err = checkpoint.VerifyProof(file, encoded)
		return err
	}, func(err error) {
		if err != nil {
			k.context.RejectInput(peer, err)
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
// that its own proof does not decide.
func (k *ProofKeeper) requestProof() {
	request := &wire.CheckpointRequest{}
	if known := k.context.Proof.GetCheckpoint(); known != nil {
		request.KnownTerm, request.KnownRound = known.Term.Encode(), known.Round.Number
	}
	number := k.findHeldRound(request.KnownRound)
	if number == 0 {
		return
	}
	source := chooseSource(k.context, number, k.attemptCount%maxAttemptCount)
	k.attemptCount++
	if source != nil && source.Capabilities.Has(wire.CapabilityCheckpoints) {
		request.RequestId = k.context.AllocateID()
		k.requestID, k.source = request.RequestId, source.ID
		k.context.Send(source.ID, request)
	}
}

// findHeldRound returns the newest round above known of which this node is a holder,
// or 0. It skips a round that has only just been released.
func (k *ProofKeeper) findHeldRound(known round.Number) round.Number {
	context, newest := k.context, k.context.NewestHeader
	if newest == nil || newest.Term.IsZero() {
		return 0
	}
	number := newest.Number
	if context.Now-context.NewestRoundSeenAt < retryPeriod {
		number--
	}
	for ; number > known && newest.Number-number <= round.ColumnCount; number-- {
		if certificate.IsHolder(context.Directory, context.Config.NodeID, number) {
			return number
		}
	}
	return 0
}
