package election

import (
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// handover passes the registry and the reservations of the outgoing committees to that of a claim.
// Operator commands ask only the new committee once its term has started; see registrar.voterPoll.
//
//  1. Each outgoing voter reports its state after its grant. From then on its replies
//     count for a command only together with the new committee's.
//  2. The claim wins only if those reports amount to the consent of each outgoing committee,
//     and a quorum of the new one has stored the highest registry and reservations among them.
//
// A report counts only if the candidate has that registry or a later one. So a voter that names
// a registry which it does not supply has the effect of a silent one. Registries spread by the
// directory exchange. Reservations are signed, so the candidate forwards them.
type handover struct {
	// reports holds the voters whose state is part of required.
	reports  replies
	required operatorState
	// stored holds the last state of each connected voter, if that was durable.
	stored      map[identity.NodeID]operatorState
	requestedAt map[identity.NodeID]time.Duration
	// recoveryNonces holds the voters that were recovering at the claim, whose reports may lack anything.
	recoveryNonces map[identity.NodeID]uint64
}

// operatorState is what a voter holds for operator commands.
type operatorState struct {
	registry, reservedRegistry membership.RegistryHead
	reservedConfiguration      network.Reservation
}

func newHandover(recoveryNonces map[identity.NodeID]uint64) handover {
	return handover{
		reports: replies{}, stored: map[identity.NodeID]operatorState{}, requestedAt: map[identity.NodeID]time.Duration{},
		recoveryNonces: maps.Clone(recoveryNonces),
	}
}

// decodeOperatorState takes a malformed field for zero.
func decodeOperatorState(message *wire.ReservationReply) operatorState {
	state := operatorState{reservedConfiguration: network.DecodeReservation(message.ReservedConfiguration)}
	state.registry, _ = membership.DecodeRegistryHead(message.RegistryHead)
	state.reservedRegistry, _ = membership.DecodeRegistryHead(message.ReservedRegistryHead)
	return state
}

// raiseTo adds the higher fields of reported, apart from reservations that the registry key of file has not signed.
func (s *operatorState) raiseTo(reported operatorState, file *network.File) {
	if reported.registry.Supersedes(s.registry) {
		s.registry = reported.registry
	}
	if head := reported.reservedRegistry; head.Supersedes(s.reservedRegistry) && head.Verify(file.NetworkID, file.RegistryKey) == nil {
		s.reservedRegistry = head
	}
	if reservation := reported.reservedConfiguration; reservation.GetVersion() > s.reservedConfiguration.GetVersion() && file.IsReservationValid(reservation) {
		s.reservedConfiguration = reservation
	}
}

func (h *handover) hasStoredRequired(id identity.NodeID) bool {
	stored, isStored := h.stored[id]
	return isStored && !h.required.registry.Supersedes(stored.registry) && !h.required.reservedRegistry.Supersedes(stored.reservedRegistry) &&
		stored.reservedConfiguration.GetVersion() >= h.required.reservedConfiguration.GetVersion()
}

// listOutgoingCommittees returns the incumbents whose seats differ from those of the claim.
// It is empty if the driver supplies the registry, because voters then keep neither that nor reservations.
func (c *Candidate) listOutgoingCommittees() []*knownCommittee {
	incumbents, _ := c.known.listIncumbents()
	return slices.DeleteFunc(incumbents, func(incumbent *knownCommittee) bool {
		return c.context.Config.IsDirectorySupplied || incumbent.HasSameSeats(c.committee.Committee)
	})
}

// sendHandoverRequest asks a voter that has granted the claim for its state, unless nothing more is needed of it.
func (c *Candidate) sendHandoverRequest(id identity.NodeID) {
	h, peer := &c.handover, c.context.Peers.Get(id)
	if _, hasGranted := c.grants[id]; !hasGranted || peer == nil || c.phase != phaseClaiming || len(c.listOutgoingCommittees()) == 0 {
		return
	}
	if _, hasReported := h.reports[id]; hasReported && (!c.committee.HasSeat(id) || h.hasStoredRequired(id)) {
		return
	}
	h.sendRequest(c.context, peer, 0)
}

// sendRequest forwards the required reservations and asks for the state of peer, unless it was asked just now.
func (h *handover) sendRequest(context *core.Context, peer *core.Peer, requestID uint64) {
	if requestedAt, isRequested := h.requestedAt[peer.ID]; isRequested && context.Now-requestedAt < tickPeriod/2+peer.RoundTrip {
		return
	}
	h.requestedAt[peer.ID] = context.Now
	context.Send(peer.ID, &wire.ReservationRequest{
		RequestId: requestID, Configuration: slices.Clone(h.required.reservedConfiguration[:]), RegistryHead: h.required.reservedRegistry.Encode(),
	})
}

func (h *handover) recordStored(peer identity.NodeID, message *wire.ReservationReply) {
	if delete(h.stored, peer); message.IsRegistryStored && message.AreReservationsStored && message.IsConfigurationStored {
		h.stored[peer] = decodeOperatorState(message)
	}
}

func (c *Candidate) handleHandoverReply(peer identity.NodeID, message *wire.ReservationReply) {
	h, term := &c.handover, c.claim.getTerm()
	// A voter with a later configuration may have confirmed that. The claim ends once the candidate has it too.
	if _, hasGranted := c.grants[peer]; !hasGranted || c.phase != phaseClaiming ||
		round.DecodeTerm(message.GrantedTerm) != term || message.ConfigurationVersion != term.Configuration {
		return
	}
	state := decodeOperatorState(message)
	if _, hasReported := h.reports[peer]; !hasReported && !state.registry.Supersedes(c.membership.GetRegistry().GetHead()) {
		h.reports[peer] = reply{recoveryNonce: h.recoveryNonces[peer]}
		h.required.raiseTo(state, c.context.Config.Network)
	}
	h.recordStored(peer, message)
	c.leadIfElected()
}

// hasOutgoingReports reports whether handover.required has all that an outgoing committee has confirmed or reserved.
func (c *Candidate) hasOutgoingReports() bool {
	return !slices.ContainsFunc(c.listOutgoingCommittees(), func(outgoing *knownCommittee) bool {
		votes := c.handover.reports.countVotes(outgoing, c.getElectorate())
		return !votes.hasConsent() || c.known.hasActed(outgoing) && !votes.hasAllHistory()
	})
}

func (c *Candidate) isHandoverComplete() bool {
	if len(c.listOutgoingCommittees()) == 0 {
		return true
	}
	voters, storedCount := c.committee.ListVoters(c.context.Directory), 0
	for _, id := range voters {
		storedCount += countIf(c.handover.hasStoredRequired(id))
	}
	return storedCount >= membership.GetQuorum(len(voters)) && c.hasOutgoingReports()
}
