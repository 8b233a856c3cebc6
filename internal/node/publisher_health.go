package node

import (
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// recordCommit notes whether committed is the first checkpoint to count some round with data.
func (n *Node) recordCommit(committed *checkpoint.Checkpoint) {
	observed := &n.observed
	for _, entry := range observed.roundSizes.entries[:] {
		if entry.number > observed.committedRound && entry.rowCount > 0 && committed.CountsRound(entry.number) {
			observed.dataCommittedAt = n.machine.Now
		}
	}
	observed.committedRound = committed.Round.Number
}

// readPublisherObservations runs on the event loop.
func (n *Node) readPublisherObservations(machine *protocol.Machine) health.PublisherObservations {
	if n.publisher == nil {
		return health.PublisherObservations{}
	}
	queue := machine.Publishing.GetStatus()
	observations := health.PublisherObservations{
		IsKeyRevoked: !machine.Config.HasPublisherKey(), IsSuspended: machine.Config.Network.IsSuspended,
		QueueBlockedFor: min(queue.OldestQueuedFor, machine.Now-n.observed.dataCommittedAt),
	}
	for _, peer := range machine.Peers.List() {
		if peer.IsRelayed && peer.Record != nil && peer.Record.IsFullCustody() && !peer.Record.IsPublisher {
			observations.RelayedHubs = append(observations.RelayedHubs, peer.ID)
		}
	}
	switch queue.Stall {
	case publishing.StallNotSealed:
		// With enough held columns the seal waits for voters, which packages certification and sealing report.
		unsealed := machine.Sealing.GetStatus()
		if len(unsealed.MissingSigners) > 0 && unsealed.HeldColumnCount < round.DataColumnCount {
			observations.UnsealedRound, observations.UnsealedFor = unsealed.Round, queue.StalledFor
			observations.HeldColumnCount, observations.MissingSigners = unsealed.HeldColumnCount, unsealed.MissingSigners
		}
	case publishing.StallNotCertified, publishing.StallNotCommitted: // Package certification reports the missing voters.
	default:
		observations.LocalFailure, observations.IsReadingChain = queue.StallDetail, queue.Stall == publishing.StallReadingChain
	}
	return observations
}
