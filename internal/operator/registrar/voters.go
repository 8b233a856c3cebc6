package registrar

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

// errOutdated reports that the voters have a change that the bootstrap nodes lacked. The Registrar has it now.
var errOutdated = errors.New("the voters have a newer change than the bootstrap nodes")

// voterPoll orders the changes of all copies of the operator's directory, as the two phases of Paxos do.
// Updates and registries have separate versions.
//
//  1. A command reserves a version at an election quorum of voters, half of all with intact disks. Each
//     stores the reservation unless it has a higher one, and reports its newest change. The command
//     goes on only if its own change includes all of those.
//  2. It sends the change, and succeeds once a majority has stored it and has no higher reservation.
//
// Each later reservation meets a voter of that majority, so every higher version includes the
// change, and nodes follow the highest version. Both quorums are those of each committee that may act.
// A new committee acts only once it has the changes and reservations of the old one; see election.handover.
//
// An update can bring its own registry, which replaces any other. It first reserves a registry head, and gives up if its own
// reservation meets a higher head. A registry command in turn reserves nothing while an update is reserved but not sent.
type voterPoll struct {
	*Registrar
	members *memberScan
	// isRecovery waives both quorums, and acceptsLostVotes the intact disks.
	isRecovery, acceptsLostVotes bool
	// isRegistryCommand is set unless the command supersedes the reservations of earlier updates by its own.
	isRegistryCommand bool
	// abandonsReservations is set for an update without a change, which must supersede even that of one voter.
	abandonsReservations bool
	// blockingHead is the head that the next update has reserved for its registry, or zero.
	blockingHead membership.RegistryHead

	// replies holds the answers to the last request.
	replies map[identity.NodeID]*wire.ReservationReply
	// hasUnprovenReply is set if one of them names a newer change than its sender has supplied.
	hasUnprovenReply bool
	// registry is the newest that nodes have, or nil just after a change of the registry key.
	registry *membership.Registry
	// successors are the committees of all registries that nodes are known to have had.
	successors []*membership.Committee
	// reservation and reservedHead are the highest valid reservations that were reported.
	reservation  network.Reservation
	reservedHead membership.RegistryHead
}

// openVoterPoll scans the members of registry, and reads the voters' state. downloaded is the registry of the
// bootstrap nodes. It returns errOutdated if the voters have a newer registry or configuration.
func (r *Registrar) openVoterPoll(ctx context.Context, registry, downloaded *membership.Registry) (*voterPoll, error) {
	source, err := openReader(ctx, r.getContacts(), pollTimeout)
	if err != nil {
		return nil, err
	}
	p, file := &voterPoll{Registrar: r}, r.Network
	p.setRegistry(downloaded)
	if p.members, err = newMemberScan(ctx, source, r.Network, registry); err == nil {
		p.askVoters(ctx, &wire.ReservationRequest{}, false)
		err = ctx.Err()
	}
	if err == nil && (r.Network != file || p.registry != downloaded) {
		err = errOutdated
	}
	if err != nil {
		return nil, errors.Join(err, source.Close())
	}
	return p, nil
}

// close may be called on a nil poll.
func (p *voterPoll) close() {
	if p != nil {
		_ = p.members.source.Close() // Every result is known by now.
	}
}

func (p *voterPoll) setRegistry(registry *membership.Registry) {
	p.registry = registry
	if committee := registry.GetCommittee(); committee != nil {
		p.successors = append(p.successors, committee)
	}
}

// listCommittees returns those that may act, including one that has taken over since the scan.
func (p *voterPoll) listCommittees() []*membership.Committee {
	committees, granted := p.members.listConsentingCommittees(), p.members.checkpoints.grantedTerm
	for _, successor := range p.successors {
		isGranted := successor.Hash == granted.Committee && !p.members.isCommitteeReplaced(granted)
		for _, reply := range p.replies {
			isGranted = isGranted || p.getGrantedSuccessor(reply) == successor.Hash
		}
		if isGranted {
			committees = append(committees, successor)
		}
	}
	return slices.DeleteFunc(committees, func(committee *membership.Committee) bool { return committee == nil })
}

// getGrantedSuccessor returns the hash of the committee to which the sender of reply has handed over from the acting one, or zero.
func (p *voterPoll) getGrantedSuccessor(reply *wire.ReservationReply) round.Hash {
	granted, acting := round.DecodeTerm(reply.GrantedTerm), p.members.acting
	if acting == nil || granted.Committee == acting.Hash || granted.Compare(p.members.actingTerm) <= 0 || p.members.isCommitteeReplaced(granted) {
		return round.Hash{}
	}
	return granted.Committee
}

// hasUnknownSuccessor reports whether the sender of reply has handed over to a committee that the poll cannot ask. Such a reply does not count.
func (p *voterPoll) hasUnknownSuccessor(reply *wire.ReservationReply) bool {
	hash := p.getGrantedSuccessor(reply)
	return hash != round.Hash{} && !slices.ContainsFunc(p.successors, func(successor *membership.Committee) bool { return successor.Hash == hash })
}

// downloadSuccessor adds the committee of a voter's newest proof, which names an unknown successor once that has committed a checkpoint.
func (p *voterPoll) downloadSuccessor(ctx context.Context, id identity.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	known := p.members.checkpoints.proof
	_ = p.members.pollCheckpoints(ctx, p.members.directory.GetRecord(id)) // After an error, the successor stays unknown.
	if proof := p.members.checkpoints.proof; proof != known {
		p.successors = append(p.successors, proof.Committee)
	}
}

// askVoters replaces the replies, and downloads the changes that they name. It skips
// the voters that did not answer the scan, unless includesSilent is set.
func (p *voterPoll) askVoters(ctx context.Context, request *wire.ReservationRequest, includesSilent bool) {
	isAsked := map[identity.NodeID]bool{}
	for _, committee := range slices.Concat(p.listCommittees(), p.successors) {
		for _, id := range committee.ListVoters(p.members.directory) {
			isAsked[id] = includesSilent || p.members.hasAnswered(id) || p.replies[id] != nil
		}
	}
	if p.isRecovery { // The whole committee may be gone.
		for id := range p.members.newestHeaders {
			isAsked[id] = p.members.directory.GetRecord(id).CanVote()
		}
	}
	maps.DeleteFunc(isAsked, func(_ identity.NodeID, isAsked bool) bool { return !isAsked })
	var mutex sync.Mutex
	p.replies, p.hasUnprovenReply = map[identity.NodeID]*wire.ReservationReply{}, false
	p.members.askMembers(ctx, slices.Collect(maps.Keys(isAsked)), pollTimeout, func(ctx context.Context, voter *membership.Record) {
		if reply, err := remote.RequestReservation(ctx, p.members.source.Connect(voter), request); err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			p.replies[voter.NodeID] = reply
		}
	})
	for id, reply := range p.replies {
		if !p.downloadChanges(ctx, id, reply) {
			delete(p.replies, id)
		}
	}
	for id, reply := range p.replies {
		p.recordClaims(reply)
		if !p.isRecovery && p.hasUnknownSuccessor(reply) {
			p.downloadSuccessor(ctx, id)
		}
	}
}

// askVoter returns nil if the voter does not answer.
func (p *voterPoll) askVoter(ctx context.Context, id identity.NodeID, request *wire.ReservationRequest) (reply *wire.ReservationReply) {
	p.members.askMembers(ctx, []identity.NodeID{id}, pollTimeout, func(ctx context.Context, voter *membership.Record) {
		reply, _ = remote.RequestReservation(ctx, p.members.source.Connect(voter), request)
	})
	return reply
}

// downloadChanges adopts the newer configuration and registry of a voter, and reports whether it has no others.
func (p *voterPoll) downloadChanges(ctx context.Context, id identity.NodeID, reply *wire.ReservationReply) bool {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	connection := p.members.source.Connect(p.members.directory.GetRecord(id))
	if reply.ConfigurationVersion > p.Network.GetConfigurationVersion() {
		if updated, err := p.downloadConfiguration(ctx, connection); err == nil {
			p.setNetwork(updated)
		}
	}
	if !p.Network.HasUpdate(reply.ConfigurationVersion, reply.ConfigurationHash) {
		p.hasUnprovenReply = p.hasUnprovenReply || reply.ConfigurationVersion > p.Network.GetConfigurationVersion()
		return false
	}
	head := decodeHead(reply.RegistryHead)
	if !head.Supersedes(p.registry.GetHead()) || head.Verify(p.Network.NetworkID, p.Network.RegistryKey) != nil {
		return true
	}
	downloaded, _ := remote.DownloadRegistry(ctx, connection, p.Network) // It is nil after an error.
	if head.Supersedes(downloaded.GetHead()) {
		p.hasUnprovenReply = true
		return false
	}
	p.setRegistry(downloaded)
	p.voterRegistry = downloaded
	return true
}

// setNetwork forgets what a replaced registry key has signed.
func (p *voterPoll) setNetwork(file *network.File) {
	if !file.RegistryKey.Equal(p.Network.RegistryKey) {
		p.registry, p.voterRegistry, p.reservation, p.reservedHead = nil, nil, network.Reservation{}, membership.RegistryHead{}
	}
	p.Network = file
}

func (p *voterPoll) recordClaims(reply *wire.ReservationReply) {
	if granted := round.DecodeTerm(reply.GrantedTerm); granted.Compare(p.members.checkpoints.grantedTerm) > 0 {
		p.members.checkpoints.grantedTerm = granted
	}
	reservation := network.DecodeReservation(reply.ReservedConfiguration)
	if reservation != p.reservation && reservation.GetVersion() >= p.reservation.GetVersion() && p.Network.IsReservationValid(reservation) {
		p.reservation = reservation
	}
	if head := decodeHead(reply.ReservedRegistryHead); head.Supersedes(p.reservedHead) && head.Verify(p.Network.NetworkID, p.Network.RegistryKey) == nil {
		p.reservedHead = head
	}
}

// decodeHead returns the zero head for malformed input.
func decodeHead(encoded []byte) membership.RegistryHead {
	head, _ := membership.DecodeRegistryHead(encoded)
	return head
}

// addNewRecords adds the members that have joined or moved. It keeps those that have left the registry, which may still vote.
func (p *voterPoll) addNewRecords(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, slowMemberTimeout)
	defer cancel()
	refreshed, err := p.members.source.RefreshDirectory(ctx)
	if err != nil {
		return
	}
	records := map[identity.NodeID]*membership.Record{}
	for _, record := range slices.Concat(refreshed.ListRecords(), p.members.directory.ListRecords()) {
		if record.Supersedes(records[record.NodeID]) {
			records[record.NodeID] = record
		}
	}
	p.members.directory = membership.NewDirectory(slices.Collect(maps.Values(records)))
}
