package certification

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// retryPeriod is how long a round waits before a receipt is requested or its
	// certificate is pushed to further members.
	retryPeriod = 2 * time.Second
	checkPeriod = retryPeriod / 4
)

// pendingRound is a released round before its core.RoundCertified.
type pendingRound struct {
	header     *round.Header
	releasedAt time.Duration
	receipts   []certificate.Receipt
	// lastReceiptAt is when the newest signer was added.
	lastReceiptAt time.Duration
	// nextRequestAt is the earliest time of the next request for its receipts, to voters that have stayed connected.
	nextRequestAt time.Duration
	// signedColumns holds the columns of each receipt, by signer.
	signedColumns map[identity.NodeID]round.ColumnSet
	// distribution is nil until the certificate exists.
	distribution        *distribution
	isDurabilityReduced bool
}

func (p *pendingRound) hasReceipt(signer identity.NodeID) bool {
	_, hasReceipt := p.signedColumns[signer]
	return hasReceipt
}

// Collector is the component with which a publisher certifies its rounds.
type Collector struct {
	context   *core.Context
	forwarder *Forwarder
	proofs    *ProofRetainer
	// current is zero between terms.
	current core.TermStarted
	// pending is ordered by round number.
	pending     []*pendingRound
	requestedAt time.Duration
}

// NewCollector returns a collector without a term.
func NewCollector(context *core.Context, forwarder *Forwarder, proofs *ProofRetainer) *Collector {
	return &Collector{context: context, forwarder: forwarder, proofs: proofs}
}

// HandleEvent implements core.Component.
func (c *Collector) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		c.context.Every(checkPeriod, c.retryRounds)
	case core.TermStarted:
		c.current = event
		c.prepareRoutes(c.context.GetChainHeight() + 1)
	case core.TermEnded:
		c.current, c.pending = core.TermStarted{}, nil
	case core.RoundReleased:
		c.addRound(event.Header)
	case core.CheckpointCommitted:
		decidedCount, _ := c.searchRound(event.Checkpoint.Round.Number)
		c.pending = slices.Delete(c.pending, 0, decidedCount)
	case core.PeerConnected:
		for _, pending := range c.pending {
			pending.distribution.handleConnection(event.Peer)
			if c.current.Committee.HasSeat(event.Peer) {
				pending.nextRequestAt = 0
			}
		}
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.Receipt:
			if pending := c.findRound(message.Round, message.HeaderHash); pending != nil && pending.distribution == nil {
				c.addReceipt(pending, event.Peer, message.Receipt)
			}
		case *wire.CopyStored:
			if index := slices.IndexFunc(c.pending, func(pending *pendingRound) bool { return pending.distribution.isConfirmedBy(message) }); index >= 0 {
				c.pending[index].distribution.handleConfirmation(event.Peer, message)
			}
		}
	}
}

func (c *Collector) searchRound(number round.Number) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.pending, number, func(pending *pendingRound, number round.Number) int {
		return cmp.Compare(pending.header.Number, number)
	})
}

func (c *Collector) findRound(number round.Number, hash []byte) *pendingRound {
	if index, isFound := c.searchRound(number); isFound && c.pending[index].header.Hash == round.Hash(hash) {
		return c.pending[index]
	}
	return nil
}

func (c *Collector) addRound(header *round.Header) {
	index, isFound := c.searchRound(header.Number)
	if isFound || c.current.Committee == nil || header.Term != c.current.Term {
		return
	}
	c.pending = slices.Insert(c.pending, index, &pendingRound{
		header: header, releasedAt: c.context.Now, signedColumns: map[identity.NodeID]round.ColumnSet{},
	})
	c.pending = slices.Delete(c.pending, 0, max(0, len(c.pending)-core.MaxUncertifiedRounds))
	// Handshakes at the release would delay its chunks.
	c.context.After(c.context.Config.Interval/2, func() { c.prepareRoutes(header.Number + 1) })
}

func (c *Collector) addReceipt(pending *pendingRound, peer identity.NodeID, encoded []byte) {
	if !c.current.Committee.HasSeat(peer) || len(encoded) != certificate.ReceiptBytes {
		return
	}
	receipt := certificate.Receipt(encoded)
	// After a rise in custody, a member's new receipt may supply the missing columns.
	if pending.hasReceipt(peer) && receipt.GetColumns().Len() <= pending.signedColumns[peer].Len() {
		return
	}
	if receipt.GetSigner() != peer || !receipt.IsValidFor(pending.header) {
		c.context.Peers.Ban(peer, "receipt has an invalid signature")
		return
	}
	if pending.hasReceipt(peer) {
		pending.receipts = slices.DeleteFunc(pending.receipts, func(earlier certificate.Receipt) bool { return earlier.GetSigner() == peer })
	} else {
		pending.lastReceiptAt = c.context.Now
	}
	pending.receipts, pending.signedColumns[peer] = append(pending.receipts, receipt), receipt.GetColumns()
	c.certifyIfReady(pending)
}

// certifyIfReady forms and distributes the certificate if the receipts suffice.
func (c *Collector) certifyIfReady(pending *pendingRound) {
	electorate := certificate.NewElectorate(c.current.Committee, c.context.Directory, pending.hasReceipt)
	formed := certificate.Certificate{
		Header: pending.header, Committee: electorate.Committee, Publishers: electorate.Publishers,
		Receipts: pending.receipts,
	}
	if len(formed.Receipts) < membership.GetQuorum(formed.CountVoters()) || formed.GetColumns().Len() < round.DataColumnCount {
		return
	}
	coverage := c.measureCoverage(pending)
	if coverage.majority.Len() >= round.DataColumnCount || coverage.reachable.Len() < round.DataColumnCount || c.isOverdue(pending) {
		c.startDistribution(pending, formed.Encode(), coverage.majority.Len() < round.DataColumnCount)
	}
}

func (c *Collector) startDistribution(pending *pendingRound, encoded []byte, isDurabilityReduced bool) {
	pending.distribution = &distribution{
		context: c.context, scheduler: c.forwarder.scheduler, hash: pending.header.Hash, number: pending.header.Number,
		encoded: encoded, abbreviation: c.proofs.abbreviateCopy(encoded, c.current.Committee, len(pending.receipts), certificate.ReceiptBytes),
		newMessage: newCertificatePush,
		onStored:   func() { c.finishIfDistributed(pending) },
		releasedAt: pending.releasedAt, deadline: getDistributionDeadline(c.context, isDurabilityReduced),
	}
	pending.receipts, pending.signedColumns, pending.isDurabilityReduced = nil, nil, isDurabilityReduced
	pending.distribution.start(pending.header.RowCount() > 0)
	// A failed commit must not delay acknowledgements, which are what frees a full
	// disk. The retainer fetches the certificate later.
	commitCertificate(c.context, core.QueueCommit, pending.header, encoded, func(err error) {
		pending.distribution.markWritten(err)
	})
}

func newCertificatePush(content []byte, isAbbreviated bool, forwardTo []byte) wire.Control {
	return &wire.CertificatePush{Certificate: content, IsAbbreviated: isAbbreviated, ForwardTo: forwardTo}
}

// finishIfDistributed raises core.RoundCertified if enough nodes store the
// certificate, and reports whether the round is no longer pending.
func (c *Collector) finishIfDistributed(pending *pendingRound) bool {
	index := slices.Index(c.pending, pending)
	if index < 0 || !pending.distribution.isFinished() {
		return index < 0
	}
	c.pending = slices.Delete(c.pending, index, index+1)
	c.context.Notify(core.RoundCertified{
		Header:              pending.header,
		IsDurabilityReduced: pending.isDurabilityReduced || pending.distribution.isDurabilityReduced(),
	})
	pending.distribution.pushToFullCustody()
	return true
}

// isOverdue reports whether a round has waited long enough for members that are
// connected but do not answer. While receipts still arrive, the round is only slow.
func (c *Collector) isOverdue(pending *pendingRound) bool {
	return c.context.Now-pending.lastReceiptAt >= c.context.Config.GetVerdictTimeout()
}

// coverage describes a round's receipts from ordinary members.
type coverage struct {
	// reachable holds the columns that have a reachable custodian in the committee,
	// and majority those for which most such custodians have signed.
	reachable, majority round.ColumnSet
}

func (c *Collector) measureCoverage(pending *pendingRound) (measured coverage) {
	// surplus is the number of custodians that have signed, less those that have not.
	var surplus [round.ColumnCount]int
	peers := c.context.Peers
	for _, id := range c.current.Committee.Seats {
		record, hasSigned := c.context.Directory.GetRecord(id), pending.hasReceipt(id)
		if record == nil || record.IsFullCustody() || !hasSigned && (peers.HasFailedDial(id) || peers.IsBanned(id)) {
			continue
		}
		columns := record.Columns
		measured.reachable = measured.reachable.Union(columns)
		signed := pending.signedColumns[id]
		for column := range columns.All() {
			if signed.Has(column) {
				surplus[column]++
			} else {
				surplus[column]--
			}
		}
	}
	for column := range surplus {
		if surplus[column] > 0 {
			measured.majority.Add(column)
		}
	}
	return measured
}

// retryRounds works on the oldest and newest late rounds, and on a random run of the others.
func (c *Collector) retryRounds() {
	now := c.context.Now
	late := slices.DeleteFunc(slices.Clone(c.pending), func(pending *pendingRound) bool { return now-pending.releasedAt < retryPeriod })
	if extraCount := len(late) - wire.MaxRoundsPerRequest; extraCount > 0 {
		const endCount = wire.MaxRoundsPerRequest / 4
		first := endCount + c.context.Random.IntN(extraCount+1)
		late = slices.Concat(late[:endCount], late[first:first+2*endCount], late[len(late)-endCount:])
	}
	for _, pending := range late {
		if pending.distribution == nil {
			c.certifyIfReady(pending)
		} else if !c.finishIfDistributed(pending) {
			pending.distribution.repeatPushes()
		}
	}
	if len(late) > 0 && now-max(c.requestedAt, late[0].releasedAt) >= max(retryPeriod, c.context.SamplingTime) {
		c.requestedAt = now
		c.requestReceipts(late)
	}
}

// requestReceipts repeats its request for a round after half of the round's age, up to a verdict timeout.
func (c *Collector) requestReceipts(rounds []*pendingRound) {
	now := c.context.Now
	rounds = slices.DeleteFunc(rounds, func(pending *pendingRound) bool { return pending.distribution != nil || now < pending.nextRequestAt })
	for _, pending := range rounds {
		pending.nextRequestAt = now + min((now-pending.releasedAt)/2, c.context.Config.GetVerdictTimeout())
	}
	for _, id := range c.current.Committee.ListVoters(c.context.Directory) {
		peer, request := c.context.Peers.Get(id), &wire.ReceiptRequest{}
		if peer == nil {
			continue
		}
		for _, pending := range rounds {
			hasMoreColumns := peer.Record != nil && !pending.signedColumns[id].Contains(peer.Record.Columns)
			if hasMoreColumns || !pending.hasReceipt(id) {
				request.Rounds = append(request.Rounds, pending.header.Number)
			}
		}
		if len(request.Rounds) > 0 {
			c.context.Send(id, request)
		}
	}
}
