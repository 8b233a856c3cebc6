package discovery

import (
	"encoding/json"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const reservationsKey = "reservations"

// reservations are the highest that a voter has granted.
type reservations struct {
	configuration network.Reservation
	registry      membership.RegistryHead
}

// storedReservations is the JSON value under reservationsKey.
type storedReservations struct{ Configuration, RegistryHead []byte }

// Voter is what a Reserver needs of election.Voter.
type Voter interface {
	GetReceiptTerm() (term round.Term, publisher identity.NodeID, ok bool)
}

// Reserver is the voter's side of the reservation of versions, which registrar.voterPoll explains.
// It answers each request at once, so a command repeats it until the reservations are stored.
//
// A reservation never keeps the node from learning a change from its peers. Otherwise
// an interrupted command could leave the voters behind the publisher.
type Reserver struct {
	*exchange
	voter Voter
	// granted is ahead of durable while a write is in progress or has failed.
	granted, durable    reservations
	isLoaded, isWorking bool
	// verifiedFile is the configuration under which granted was verified.
	verifiedFile *network.File
}

// NewReserver returns the component. s must exchange its directory with peers.
func NewReserver(s *Service, voter Voter) *Reserver {
	return &Reserver{exchange: s.exchange, voter: voter}
}

// HandleEvent implements core.Component.
func (r *Reserver) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		r.synchronizeStore()
	case core.MessageReceived:
		request, isRequest := event.Message.(*wire.ReservationRequest)
		if !isRequest {
			return
		}
		if r.isLoaded {
			r.grantRequest(request)
			r.context.Send(event.Peer, r.describeState(request.RequestId))
		}
		r.synchronizeStore()
	}
}

// synchronizeStore loads or writes the reservations. After an error, the next request repeats that.
func (r *Reserver) synchronizeStore() {
	if r.isWorking || r.isLoaded && r.granted == r.durable {
		return
	}
	r.isWorking = true
	stored, isLoaded := r.granted, r.isLoaded
	r.context.StartTask(core.QueueVote, func(resources core.Resources) (err error) {
		if isLoaded {
			return writeReservations(resources.Store, stored)
		}
		stored, err = loadReservations(resources.Store)
		return err
	}, func(err error) {
		if r.isWorking = false; err != nil {
			return
		}
		if r.durable = stored; !isLoaded {
			r.granted, r.isLoaded = stored, true
		}
		r.synchronizeStore()
	})
}

func writeReservations(target store.Store, written reservations) error {
	encoded, err := json.Marshal(storedReservations{Configuration: written.configuration[:], RegistryHead: written.registry.Encode()})
	if err != nil {
		return err
	}
	return target.WriteReservedState(reservationsKey, encoded)
}

func loadReservations(source store.Store) (loaded reservations, _ error) {
	encoded, err := readState(source, reservationsKey)
	var stored storedReservations
	if err == nil && json.Unmarshal(encoded, &stored) != nil {
		_ = writeReservations(source, loaded) // This only reserves the space for a key rotation on a full disk.
	}
	loaded.configuration = network.DecodeReservation(stored.Configuration)
	loaded.registry, _ = membership.DecodeRegistryHead(stored.RegistryHead) // A malformed head is no reservation.
	return loaded, err
}

func (r *Reserver) grantRequest(request *wire.ReservationRequest) {
	file := r.updater.downloader.GetNewest()
	r.discardRevokedReservations(file)
	requested := network.DecodeReservation(request.Configuration)
	if requested.GetVersion() > r.granted.configuration.GetVersion() && file.IsReservationValid(requested) {
		r.granted.configuration = requested
	}
	if head, _ := membership.DecodeRegistryHead(request.RegistryHead); head.Supersedes(r.granted.registry) && head.Verify(file.NetworkID, file.RegistryKey) == nil {
		r.granted.registry = head
	}
	if len(request.Update) == 0 || requested != r.granted.configuration {
		return
	}
	// After an error, the reply shows that the update was not adopted.
	if updated, err := file.ApplyUpdates(request.Update); err == nil && updated.GetConfigurationVersion() == requested.GetVersion() {
		r.updater.downloader.OfferBranch(updated)
		r.discardRevokedReservations(updated)
	}
}

// discardRevokedReservations keeps the thief of a replaced key from holding the highest versions.
func (r *Reserver) discardRevokedReservations(file *network.File) {
	if r.verifiedFile != nil && r.verifiedFile.RegistryKey.Equal(file.RegistryKey) {
		return
	}
	r.verifiedFile = file
	if !file.IsReservationValid(r.granted.configuration) {
		r.granted.configuration = network.Reservation{}
	}
	if r.granted.registry.Verify(file.NetworkID, file.RegistryKey) != nil {
		r.granted.registry = membership.RegistryHead{}
	}
}

func (r *Reserver) describeState(requestID uint64) *wire.ReservationReply {
	file, granted := r.updater.downloader.GetNewest(), r.granted
	term, _, _ := r.voter.GetReceiptTerm()
	return &wire.ReservationReply{
		RequestId: requestID, ReservedConfiguration: granted.configuration[:], ReservedRegistryHead: granted.registry.Encode(),
		AreReservationsStored: granted == r.durable,
		ConfigurationVersion:  file.GetConfigurationVersion(), ConfigurationHash: file.GetShortConfigurationHash(),
		IsConfigurationStored: r.updater.durable.Contains(file),
		RegistryHead:          r.replica.registry.GetHead().Encode(), IsRegistryStored: r.replica.registryWriter.err == nil,
		GrantedTerm: term.Encode(), IsVoteIntact: r.context.IsVoteIntact,
	}
}
