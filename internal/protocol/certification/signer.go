package certification

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/retention"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// recentReceiptCount is the number of receipts that a Signer does not repeat unasked.
const recentReceiptCount = 8

// Signer is the component with which a committee member signs receipts.
type Signer struct {
	context    *core.Context
	voter      *election.Voter
	membership election.Membership
	recent     []round.ID
	// custodyDigest is that of the last receipt.
	custodyDigest uint64
	// isAnswering is set while the job for a ReceiptRequest runs.
	isAnswering bool
}

// NewSigner returns a signer for the terms that voter grants.
func NewSigner(context *core.Context, voter *election.Voter, membership election.Membership) *Signer {
	return &Signer{context: context, voter: voter, membership: membership}
}

// HandleEvent implements core.Component.
func (s *Signer) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.BatchCommitted:
		if batch := event.Batch; len(batch.Columns) > 0 || batch.Header.RowCount() == 0 {
			s.offerReceipt(batch.Header)
		}
	case election.TermGranted:
		if newest := s.context.NewestHeader; newest != nil {
			s.offerReceipt(newest)
		}
	case core.MessageReceived:
		request, isRequest := event.Message.(*wire.ReceiptRequest)
		if !isRequest || s.isAnswering {
			return
		}
		if term, publisher, ok := s.voter.GetReceiptTerm(); ok && publisher == event.Peer {
			s.isAnswering = true
			s.sendReceipts(term, request, func() { s.isAnswering = false })
		}
	}
}

func (s *Signer) offerReceipt(header *round.Header) {
	if term, _, ok := s.voter.GetReceiptTerm(); ok && term == header.Term && !slices.Contains(s.recent, header.ID) && !s.isSettled(header) {
		s.sendReceipts(term, &wire.ReceiptRequest{Rounds: []round.Number{header.Number}}, func() {})
	}
}

// isSettled reports whether a round is known to be certified, or so old that the
// publisher will ask if it is not. Backfill then causes no receipts.
func (s *Signer) isSettled(header *round.Header) bool {
	newest := s.context.NewestHeader
	return newest != nil && (newest.VouchesFor(header.Number) || newest.Number > header.Number+wire.MaxRoundsPerRequest)
}

// sendReceipts signs for those of the rounds whose custody columns are stored.
func (s *Signer) sendReceipts(term round.Term, request *wire.ReceiptRequest, onFinished func()) {
	numbers := request.Rounds
	key, custody := s.context.Config.PrivateKey, make([]round.ColumnSet, len(numbers))
	for index, number := range numbers {
		custody[index] = s.context.GetCustodyColumns(number)
	}
	admission := retention.GetAdmission(s.context)
	var messages []*wire.Receipt
	s.context.RunFunction(core.QueueVerify, func(resources core.Resources) {
		for index, number := range numbers {
			header, columns := findStoredCustody(resources.Store, term, number, custody[index])
			if header != nil && admission.AllowsReceipt(resources.Store, header.ID) {
				receipt := certificate.SignReceipt(key, header, columns)
				messages = append(messages, &wire.Receipt{Round: number, HeaderHash: header.Hash[:], Receipt: receipt[:]})
			}
		}
	}, func() {
		onFinished()
		// A grant of a higher term may have been reported since, without these rounds.
		current, publisher, ok := s.voter.GetReceiptTerm()
		if !ok || current != term {
			return
		}
		directory, size := s.context.Directory, membership.SmallSketch
		if membership.SketchSize(request.SketchSize) == membership.LargeSketch {
			size = membership.LargeSketch
		}
		for index, message := range messages {
			s.recent = core.AppendBounded(s.recent, recentReceiptCount, round.ID{Number: message.Round, Hash: round.Hash(message.HeaderHash)})
			message.RegistryVersion = s.membership.GetRegistry().GetHead().Version
			message.CustodyDigest = directory.GetCustodyDigest()
			if index == len(messages)-1 && (request.SketchSize > 0 || message.CustodyDigest != s.custodyDigest) {
				message.CustodySketch, s.custodyDigest = directory.GetCustodySketch(size), message.CustodyDigest
			}
			s.context.Send(publisher, message)
		}
	})
}

// findStoredCustody returns the only header of term with this number and the
// columns of its receipt, or nil unless custody is stored.
func findStoredCustody(source store.Store, term round.Term, number round.Number, custody round.ColumnSet) (*round.Header, round.ColumnSet) {
	rounds, err := source.ListRounds(number, number)
	if err != nil || len(rounds) == 0 || rounds[0].IsEquivocated() {
		return nil, custody
	}
	for _, variant := range rounds[0].Variants {
		if !variant.Columns.Contains(custody) {
			continue
		}
		if header, err := source.ReadHeader(round.ID{Number: number, Hash: variant.Hash}); err == nil && header.Term == term {
			if header.RowCount() == 0 {
				custody = round.AllColumns()
			}
			return header, custody
		}
	}
	return nil, custody
}
