package election

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// readmission is a handover from the intact voters to the recovering ones. A voter that has granted
// a term counts as intact for operator commands too, so it must first regain the registry and the
// reservations that it may have confirmed. A launch supersedes those, and so needs no readmission.
type readmission struct {
	handover
	// requestID marks the requests that were sent after every confirmed nonce was drawn.
	requestID uint64
	// recoveredNonces holds the confirmed nonces whose voters have stored handover.required.
	recoveredNonces map[identity.NodeID]uint64
}

// startReadmission asks the voters anew, because earlier reports may precede the loss of a disk.
func (c *Candidate) startReadmission() {
	recovered := map[identity.NodeID]uint64{}
	for id, nonce := range c.confirmedNonces {
		if nonce == c.readmission.recoveredNonces[id] || c.isLaunchConfirmed || c.context.Config.IsDirectorySupplied {
			recovered[id] = nonce
		}
	}
	c.readmission = readmission{handover: newHandover(nil), requestID: c.context.AllocateID(), recoveredNonces: recovered}
}

// getReadmittedNonce returns the nonce with which a claim ends the recovery of id, or 0.
func (c *Candidate) getReadmittedNonce(id identity.NodeID) uint64 {
	if nonce := c.confirmedNonces[id]; c.isReadmitting && nonce == c.readmission.recoveredNonces[id] {
		return nonce
	}
	return 0
}

// listUnrecoveredVoters returns the voters with a confirmed nonce that may lack the registry or a reservation.
func (c *Candidate) listUnrecoveredVoters() []identity.NodeID {
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(c.confirmedNonces), identity.NodeID.Compare), func(id identity.NodeID) bool {
		return c.confirmedNonces[id] == c.readmission.recoveredNonces[id]
	})
}

func (c *Candidate) sendReadmissionRequests() {
	r, unrecovered := &c.readmission, c.listUnrecoveredVoters()
	if len(unrecovered) == 0 {
		return
	}
	isReportMissing := !c.hasReadmissionReports()
	for _, peer := range c.listVoterPeers() {
		if _, hasReported := r.reports[peer.ID]; !hasReported && isReportMissing || slices.Contains(unrecovered, peer.ID) {
			r.sendRequest(c.context, peer, r.requestID)
		}
	}
}

// hasReadmissionReports reports whether readmission.required has all that the acting committees have confirmed or reserved.
func (c *Candidate) hasReadmissionReports() bool {
	acting := c.incumbents
	if c.phase == phaseLeading {
		acting = []*knownCommittee{c.committee}
	}
	return !slices.ContainsFunc(acting, func(committee *knownCommittee) bool {
		return !c.readmission.reports.countVotes(committee, c.getElectorate()).hasAllHistory()
	})
}

func (c *Candidate) handleReadmissionReply(peer identity.NodeID, message *wire.ReservationReply) {
	r, state := &c.readmission, decodeOperatorState(message)
	if c.phase == phaseWaiting || message.RequestId != r.requestID {
		return
	}
	if _, hasReported := r.reports[peer]; !hasReported && !c.hasReadmissionReports() {
		isSupplied := !state.registry.Supersedes(c.membership.GetRegistry().GetHead()) && message.ConfigurationVersion <= c.claim.getTerm().Configuration
		if isSupplied {
			r.required.raiseTo(state, c.context.Config.Network)
		}
		// Only the reports of intact voters are relied on, so a restored one with a lost change blocks nothing.
		if !message.IsVoteIntact {
			r.reports[peer] = reply{recoveryNonce: cmp.Or(c.reportedNonces[peer], 1)}
		} else if isSupplied {
			r.reports[peer] = reply{}
		}
	}
	r.recordStored(peer, message)
	if !c.hasReadmissionReports() {
		return
	}
	for _, id := range c.listUnrecoveredVoters() {
		if r.hasStoredRequired(id) {
			r.recoveredNonces[id] = c.confirmedNonces[id]
			c.sendClaim(id, false)
		}
	}
}
