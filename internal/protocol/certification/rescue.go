package certification

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// A node offers its superseded rounds to up to maxRescuerCount others.
	maxRescuerCount = 8
	// maxRescueCount bounds the offers that a Rescuer works on, and so its memory.
	maxRescueCount = 4
)

// RescueSource is the component with which a node that has left the registry offers the rounds that the last committee
// replacement has given up. They may be acknowledged, and no reader or backfill asks a node without a record.
type RescueSource struct {
	context *core.Context
	timer   *core.Timer
	// version is that of the replacement, and baseRound the last round that it keeps.
	version   uint64
	baseRound round.Number
	// offeredRounds holds the round of each Rescuer's open offer, and rescuedRounds the last that needs no further offer.
	offeredRounds, rescuedRounds map[identity.NodeID]round.Number
}

// NewRescueSource returns a source that is idle until the configuration has a replacement.
func NewRescueSource(context *core.Context) *RescueSource { return &RescueSource{context: context} }

// HandleEvent implements core.Component.
func (s *RescueSource) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started, core.ConfigurationChanged:
		s.applyReplacement()
	case core.MessageReceived:
		message, isStored := event.Message.(*wire.SupersededRoundStored)
		if isStored && message.Round > 0 && message.Round == s.offeredRounds[event.Peer] {
			s.offeredRounds[event.Peer], s.rescuedRounds[event.Peer] = 0, message.Round
			s.offerNextRound(event.Peer)
		}
	}
}

func (s *RescueSource) applyReplacement() {
	file := s.context.Config.Network
	if version := file.CommitteeReplacement.Version; version > 0 && version != s.version {
		s.version, s.baseRound = version, getLastKeptRound(file.ListChanges()[file.CountUpdatesUpTo(version)-1].Change)
		s.offeredRounds, s.rescuedRounds = map[identity.NodeID]round.Number{}, map[identity.NodeID]round.Number{}
		s.timer.Stop()
		s.offerRounds()
	}
}

// offerRounds repeats the open offer to each publisher and full-custody node once per interval.
func (s *RescueSource) offerRounds() {
	directory := s.context.Directory
	s.timer = s.context.After(s.context.Config.Interval, s.offerRounds)
	if directory.GetRecord(s.context.Config.NodeID) != nil {
		return
	}
	rescuers := slices.Concat(directory.ListPublishers(), directory.ListFullCustody())
	for _, record := range rescuers[:min(len(rescuers), maxRescuerCount)] {
		s.offerNextRound(record.NodeID)
	}
}

func (s *RescueSource) offerNextRound(peer identity.NodeID) {
	parameters, version, last := s.context.Config.Parameters, s.version, max(s.baseRound, s.rescuedRounds[peer])
	var offer *wire.SupersededRoundOffer
	s.context.StartTask(core.QueueRead, func(resources core.Resources) (err error) {
		oldest, highest := resources.Store.GetBounds()
		for last = max(last+1, oldest) - 1; offer == nil && last < highest; {
			last++
			if offer, err = describeSupersededRound(resources.Store, parameters, last, version); err != nil && !store.IsMissingOrDamaged(err) {
				return err
			}
		}
		return nil
	}, func(err error) {
		switch record := s.context.Directory.GetRecord(peer); {
		case version != s.version || record == nil || err != nil:
		case offer == nil:
			s.rescuedRounds[peer] = last
		case s.context.Peers.Get(peer) == nil:
			s.context.Peers.Connect(record)
		default:
			s.offeredRounds[peer] = last
			s.context.Send(peer, offer)
		}
	})
}

// describeSupersededRound returns the offer of the newest settled variant of a round from before configuration version, or nil.
func describeSupersededRound(source store.Store, parameters round.Parameters, number round.Number, version uint64) (offer *wire.SupersededRoundOffer, err error) {
	rounds, err := source.ListRounds(number, number)
	if err != nil || len(rounds) == 0 {
		return nil, err
	}
	var newest *round.Header
	for _, variant := range rounds[0].Variants {
		header, err := source.ReadHeader(round.ID{Number: number, Hash: variant.Hash})
		if err != nil {
			return offer, err
		}
		if variant.IsSettled() && header.Term.Configuration < version && !parameters.IsHeaderRevoked(header) && header.IsNewerThan(newest) {
			newest, offer = header, &wire.SupersededRoundOffer{Header: header.Encode(), Columns: variant.Columns.Encode()}
		}
	}
	return offer, nil
}

// Rescuer is the component with which a full-custody node downloads the rounds that a RescueSource offers,
// so that they can be fetched by reference until they expire. It verifies them against their signed headers.
type Rescuer struct {
	context *core.Context
	syncer  *headers.Syncer
	engine  *fetch.Engine
	// isRescuing holds the peers whose offer is in progress.
	isRescuing map[identity.NodeID]bool
}

// NewRescuer returns a rescuer without an offer.
func NewRescuer(context *core.Context, syncer *headers.Syncer, engine *fetch.Engine) *Rescuer {
	return &Rescuer{context: context, syncer: syncer, engine: engine, isRescuing: map[identity.NodeID]bool{}}
}

// HandleEvent implements core.Component.
func (r *Rescuer) HandleEvent(event core.Event) {
	received, _ := event.(core.MessageReceived)
	if offer, isOffer := received.Message.(*wire.SupersededRoundOffer); isOffer {
		r.handleOffer(received.Peer, offer)
	}
}

// handleOffer does not answer after a failure, or while it is busy. The sender repeats its offer.
func (r *Rescuer) handleOffer(peer identity.NodeID, offer *wire.SupersededRoundOffer) {
	config := r.context.Config
	header, err := round.DecodeHeader(offer.Header)
	if err != nil || header.Term.Configuration >= config.Network.CommitteeReplacement.Version ||
		r.isRescuing[peer] || len(r.isRescuing) >= maxRescueCount || r.context.Custody.GetCount(r.context.NewestRound) < round.ColumnCount {
		return
	}
	r.isRescuing[peer] = true
	finishOffer := func(isStored bool) {
		if delete(r.isRescuing, peer); isStored && r.context.Peers.Get(peer) != nil {
			r.context.Send(peer, &wire.SupersededRoundStored{Round: header.Number})
		}
	}
	r.syncer.StoreHeaders(peer, [][]byte{offer.Header}, func(verified []*round.Header) {
		var variant store.Variant
		var isFound bool
		r.context.RunFunction(core.QueueRead, func(resources core.Resources) {
			_, variant, isFound = store.FindVariant(resources.Store, header.ID)
		}, func() {
			switch missing := round.DecodeColumnSet(offer.Columns).Subtract(variant.Columns); {
			case len(verified) == 0 || !isFound:
				finishOffer(header.Number < r.syncer.GetFloorRound())
			case missing.IsEmpty() || header.RowCount() == 0:
				finishOffer(true)
			default:
				r.downloadColumns(peer, verified[0], missing, finishOffer)
			}
		})
	})
}

func (r *Rescuer) downloadColumns(peer identity.NodeID, header *round.Header, columns round.ColumnSet, onFinished func(isStored bool)) {
	request := &fetch.Request{Header: header, Columns: columns, Priority: fetch.PriorityBackground}
	request.ListSources = func(int, fetch.Sources) fetch.Sources {
		return func(yield func([]*membership.Record, int) bool) {
			if r.context.Peers.Get(peer) != nil { // It may have no record, and so no address.
				yield([]*membership.Record{{NodeID: peer, Columns: columns}}, 1)
			}
		}
	}
	// A peer that stalls must not keep its share of maxRescueCount. The columns so far are stored.
	var timer *core.Timer
	request.OnFinished = func() {
		timer.Stop()
		request.Cancel()
		batch := r.context.NewHeaderBatch(header)
		for column := range request.Obtained.All() {
			batch.Columns = append(batch.Columns, request.Chunks[column])
		}
		r.context.Commit(core.QueueBackground, []store.Batch{batch}, func(err error) { onFinished(err == nil && request.IsComplete()) })
	}
	timer = r.context.After(2*r.context.Config.GetVerdictTimeout(), request.OnFinished)
	r.engine.Start(request)
}
