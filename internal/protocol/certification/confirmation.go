package certification

import (
	"crypto/ed25519"
	"errors"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const confirmationDomain = "colonnade/copy-stored/v1"

func isPublisher(context *core.Context, id identity.NodeID) bool {
	record := context.Directory.GetRecord(id)
	return record != nil && record.IsPublisher
}

func getConfirmationMessage(context *core.Context, hash round.Hash) []byte {
	return slices.Concat([]byte(confirmationDomain), context.Config.NetworkID[:], hash[:])
}

// confirmCopy tells the sender of a push that its copy is durable. It signs for a forwarder, which is not trusted.
func confirmCopy(context *core.Context, sender identity.NodeID, hash round.Hash) {
	stored := &wire.CopyStored{Hash: hash[:]}
	if !isPublisher(context, sender) {
		stored.Signature = ed25519.Sign(context.Config.PrivateKey, getConfirmationMessage(context, hash))
	}
	context.Send(sender, stored)
}

// signatureJob is a core.SignatureJob that runs a function.
type signatureJob struct {
	queue          core.Queue
	signatureCount int
	verify         func()
}

func (j *signatureJob) GetQueue() core.Queue { return j.queue }
func (j *signatureJob) CountSignatures() int { return j.signatureCount }
func (j *signatureJob) Run(core.Resources)   { j.verify() }

// newQuorumJob returns the job that verifies a certificate or a proof.
func newQuorumJob(context *core.Context, queue core.Queue, verify func()) *signatureJob {
	seatCount := min(len(context.Directory.ListRecords()), membership.MaxCommitteeSize)
	return &signatureJob{queue: queue, signatureCount: membership.GetQuorum(seatCount), verify: verify}
}

// copySource is how a certificate or a proof reached this node.
type copySource struct {
	peer identity.NodeID
	// isForwarded is set for a push from a node that is no publisher. That node forwards
	// before it verifies, so an invalid copy proves nothing about it.
	isForwarded bool
	// directory and committee supply what an abbreviated copy omits. directory is nil for a whole one.
	directory *membership.Directory
	committee *membership.Committee
}

func (s copySource) rejectCopy(context *core.Context, err error) {
	if !s.isForwarded && !errors.Is(err, certificate.ErrNotExpandable) {
		context.RejectInput(s.peer, err)
	}
}
