package certification

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

// GiveUpDelay is how long a sealed and certified round waits for stalled rounds before
// it. All acknowledgements wait meanwhile, but publishing a slow round's data again
// adds to the load that delays it. Safety does not depend on the value.
const GiveUpDelay = 30 * time.Second

// SectionSource maintains one of checkpoint.Sections on a publisher.
type SectionSource interface {
	// AmendProposal updates its section in next, which is committed with any rounds that are ready.
	// It reports whether the change must be committed even without a new round. If no source says so
	// and no round is ready, next is discarded. The first checkpoint of a term is never amended.
	AmendProposal(committed checkpoint.Contents, next *checkpoint.Contents) (isDue bool)
}

// undecidedRound is a released round that no proposal covers yet.
type undecidedRound struct {
	id                                         round.ID
	releasedAt                                 time.Duration
	isCertified, isSealed, isDurabilityReduced bool
	hasRows, isSealReduced                     bool
	// firstRequiredRound is that of core.RoundReleased.
	firstRequiredRound round.Number
	// completedAt is when the round was both certified and sealed, or 0.
	completedAt time.Duration
}

// proposal is a checkpoint from its signing until enough nodes store its proof.
type proposal struct {
	checkpoint.Proof
	// hasAnswered holds the voters that have voted or refused, and answeredAt is when the last of them first did either.
	hasVoted, hasAnswered map[identity.NodeID]bool
	answeredAt            time.Duration
	// releasedAt is the release of its round, or the start of the term.
	releasedAt, sentAt  time.Duration
	isDurabilityReduced bool
	// mayCountData is set if an acknowledgement may depend on the proof.
	mayCountData bool
	// distribution is nil until a quorum has voted.
	distribution *distribution
	// writeTime is the duration of this publisher's write of the proof, without its wait in core.QueueCommit.
	writeTime time.Duration
}

// proposerTerm is the state of a Proposer within one term.
type proposerTerm struct {
	election.TermWon
	// migration is not nil while the first checkpoint of an older network is computed.
	migration *migration
	// committed is nil until the term's first checkpoint is committed.
	committed *checkpoint.Checkpoint
	// Voters rely on there being one proposal at a time: the next one tells them
	// that the last is committed.
	proposal *proposal
	// lacksMajority is set while no proof of this term has had full durability for the earlier terms' data.
	lacksMajority bool
	// durableProofRound is that of the newest proof with a majority of copies. The other two are set by requireDurableProof.
	durableProofRound, requiredProofRound round.Number
	proofRequiredUntil                    time.Duration
	// durability is that of committed, without its new rounds if its proof had too few copies.
	durability checkpoint.Durability
	// undecided is ordered by round number.
	undecided []*undecidedRound
}

// Proposer is the component with which a publisher commits checkpoints.
type Proposer struct {
	// SelectIndex returns the part of the newest signed index that the first checkpoint of a term keeps.
	SelectIndex func(checkpoint.Index) checkpoint.Index

	context   *core.Context
	scheduler *upload.Scheduler
	candidate *election.Candidate
	proofs    *ProofRetainer
	headers   HeaderSource
	sources   []SectionSource
	disks     diskComparison
	refusals  refusalHistory
	// proposerTerm is zero between terms.
	proposerTerm
}

// NewProposer returns a proposer for the terms of candidate.
func NewProposer(context *core.Context, scheduler *upload.Scheduler, candidate *election.Candidate, proofs *ProofRetainer, headers HeaderSource) *Proposer {
	return &Proposer{context: context, scheduler: scheduler, candidate: candidate, proofs: proofs, headers: headers}
}

// AddSource lets source amend every later proposal.
func (p *Proposer) AddSource(source SectionSource) { p.sources = append(p.sources, source) }

// CheckSources asks the sources for a change now, instead of at the next check.
func (p *Proposer) CheckSources() { p.proposeRounds() }

// HandleEvent implements core.Component.
func (p *Proposer) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		p.context.Every(checkPeriod, p.retryProposal)
	case election.TermWon:
		p.startTerm(event)
	case election.TermLost:
		p.migration.stop()
		p.disks.endTerm(p.context)
		p.proposerTerm = proposerTerm{}
	case core.RoundReleased:
		p.addRound(event.Header, event.FirstRequiredRound)
	case core.RoundCertified:
		p.updateRound(event.Header.ID, func(updated *undecidedRound) {
			updated.isCertified, updated.isDurabilityReduced = true, event.IsDurabilityReduced
		})
	case core.RoundSealed:
		p.updateRound(event.Header.ID, func(updated *undecidedRound) {
			updated.isSealed, updated.isSealReduced = true, event.IsDurabilityReduced
		})
	case core.PeerConnected:
		if p.proposal != nil {
			p.proposal.distribution.handleConnection(event.Peer)
		}
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.CheckpointVote:
			if p.isProposed(message.CheckpointHash) && p.proposal.distribution == nil {
				p.addVote(event.Peer, message.Vote)
			}
		case *wire.CheckpointRefusal:
			if p.isProposed(message.CheckpointHash) {
				p.addRefusal(event.Peer, message)
			}
		case *wire.CopyStored:
			if p.proposal != nil && p.proposal.distribution.isConfirmedBy(message) {
				p.proposal.distribution.handleConfirmation(event.Peer, message)
			}
		case *wire.CertificateReply:
			p.migration.handleReply(event.Peer, message)
		}
	}
}

// startTerm proposes the newest signed checkpoint again, in the new term. No header
// is signed before that is committed, so a header also proves that its term's
// committee has taken over every earlier decision.
func (p *Proposer) startTerm(won election.TermWon) {
	p.TermWon = won
	propose := func(contents checkpoint.Contents) {
		contents.Term, contents.Recoveries = won.Term, p.candidate.MergeRecoveries(contents.Recoveries)
		// Dead members that still seem connected must not delay a failover for an interval.
		p.proposeContents(contents, &proposal{
			releasedAt: p.context.Now, isDurabilityReduced: true, mayCountData: contents.Round.Number > 0,
		})
	}
	if won.Checkpoint != nil {
		// Voters may be unable to vouch for marks that were never committed.
		inherited := won.Checkpoint.ContinueUnder(p.context.Config.Network)
		inherited.Retention.Marks = p.getProvenMarks(won.Checkpoint)
		inherited.Index = p.SelectIndex(inherited.Index)
		propose(inherited)
		return
	}
	p.migration = &migration{context: p.context, candidate: p.candidate, headers: p.headers, onFinished: propose}
	p.migration.start(won.Parent)
}

// getProvenMarks returns the marks of this node's proof or the base, unless they may describe other rounds than those
// of inherited. A launch or a rollback of many voters can have given up the rounds of a proof.
func (p *Proposer) getProvenMarks(inherited *checkpoint.Checkpoint) checkpoint.Marks {
	config := p.context.Config
	proven := checkpoint.SelectNewest(p.context.Proof.GetCheckpoint(), checkpoint.GetBase(config.Network))
	if proven == nil || proven.PrecedesLaunch(config.Parameters) && !inherited.PrecedesLaunch(config.Parameters) ||
		!inherited.Extends(config.Parameters, proven.Contents) {
		return checkpoint.Marks{}
	}
	return proven.GetMarks()
}

func (p *Proposer) addRound(header *round.Header, firstRequiredRound round.Number) {
	if p.committed == nil || header.Term != p.Term || header.Number <= p.getNewestRound() {
		return
	}
	// After an equivocation, the term's parent may be another variant of the committed round.
	// No voter lets its child count, but a gap in place of the child links the later rounds.
	if last := p.committed.Round; header.Number == last.Number+1 && header.GetParentID() != last {
		return
	}
	added := &undecidedRound{
		id: header.ID, releasedAt: p.context.Now, isSealed: !header.Term.IsSealing(), hasRows: header.RowCount() > 0,
		firstRequiredRound: firstRequiredRound,
	}
	p.undecided = core.AppendBounded(p.undecided, core.MaxUncertifiedRounds, added)
}

// getNewestRound returns the last round that is undecided, proposed or committed.
func (p *Proposer) getNewestRound() round.Number {
	switch {
	case len(p.undecided) > 0:
		return p.undecided[len(p.undecided)-1].id.Number
	case p.proposal != nil:
		return p.proposal.Checkpoint.Round.Number
	default:
		return p.committed.Round.Number
	}
}

func (p *Proposer) updateRound(id round.ID, update func(*undecidedRound)) {
	index := slices.IndexFunc(p.undecided, func(listed *undecidedRound) bool { return listed.id == id })
	if index < 0 {
		return
	}
	updated := p.undecided[index]
	update(updated)
	if updated.isCertified && updated.isSealed && updated.completedAt == 0 {
		updated.completedAt = p.context.Now
		p.proposeRounds()
	}
}

// proposeRounds proposes the complete rounds up to the first stalled one that cannot be given up yet,
// and the changes of the sections.
func (p *Proposer) proposeRounds() {
	if p.proposal != nil || p.committed == nil {
		return
	}
	contents, next, decidedCount := p.committed.Contents, &proposal{releasedAt: p.context.Now, mayCountData: p.lacksMajority || p.isDurableProofRequired()}, 0
	contents.Durability = p.durability
	overdueIndex := p.findLastOverdueRound()
	for index, current := range p.undecided {
		if current.completedAt == 0 || !contents.CanAddRound(p.context.Config.Parameters, current.id.Number) {
			continue
		}
		if first := current.firstRequiredRound; first > 0 && !contents.CountsRange(first, current.id.Number-1) {
			continue
		}
		if index > decidedCount && index > overdueIndex {
			break
		}
		contents.Durability = contents.Durability.AddRound(
			contents.Round.Number, current.id.Number, current.hasRows, current.isDurabilityReduced || current.isSealReduced)
		contents, decidedCount = contents.AddRound(current.id), index+1
		next.releasedAt, next.mayCountData = current.releasedAt, next.mayCountData || current.hasRows
		next.isDurabilityReduced = next.isDurabilityReduced || current.isDurabilityReduced
	}
	isDue := decidedCount > 0
	if !isDue {
		contents.Revision++
	}
	for _, source := range p.sources {
		isDue = source.AmendProposal(p.committed.Contents, &contents) || isDue
	}
	if isDue {
		p.undecided = slices.Delete(p.undecided, 0, decidedCount)
		p.proposeContents(contents, next)
	}
}

// findLastOverdueRound returns the highest index in undecided of a round that has been complete for GiveUpDelay, or -1.
func (p *Proposer) findLastOverdueRound() int {
	for index, current := range slices.Backward(p.undecided) {
		if current.completedAt > 0 && p.context.Now-current.completedAt >= GiveUpDelay {
			return index
		}
	}
	return -1
}

func (p *Proposer) proposeContents(contents checkpoint.Contents, next *proposal) {
	config := p.context.Config
	next.Checkpoint = contents.Sign(config.PublisherPrivateKey, config.NetworkID)
	next.hasVoted, next.hasAnswered = map[identity.NodeID]bool{}, map[identity.NodeID]bool{}
	p.proposal, p.migration = next, nil
	p.candidate.AddProposal(next.Checkpoint)
	p.sendProposal()
}

func (p *Proposer) sendProposal() {
	current := p.proposal
	current.sentAt = p.context.Now
	message := &wire.CheckpointProposal{Checkpoint: current.Checkpoint.Encode()}
	for _, id := range p.Committee.ListVoters(p.context.Directory) {
		if p.context.Peers.Get(id) != nil && !current.hasVoted[id] {
			p.context.Send(id, message)
		}
	}
}

// getProposalPeriod leaves most of a slow uplink to the reports that voters may need before a term's first checkpoint.
func (p *Proposer) getProposalPeriod() time.Duration {
	const maxUplinkShareDivisor = 16
	period := max(checkPeriod, p.context.SamplingTime/2)
	if p.committed != nil {
		return period
	}
	byteCount := len(p.proposal.Checkpoint.Encode()) * (len(p.Committee.Seats) - len(p.proposal.Votes))
	transferTime := min(maxUplinkShareDivisor*upload.GetTransferTime(byteCount, p.context.Link.GetUplink()), p.context.Config.GetVerdictTimeout())
	return max(period, transferTime)
}

func (p *Proposer) retryProposal() {
	switch current := p.proposal; {
	case current == nil:
		p.migration.advanceSearches()
		p.proposeRounds()
	case current.distribution == nil && p.distributeIfQuorate(): // A publisher's record can lower the quorum after the last vote.
	case current.distribution == nil && p.isRefused():
		p.endRefusedTerm()
	case current.distribution == nil:
		if p.context.Now-current.sentAt >= p.getProposalPeriod() {
			p.sendProposal()
		}
	case !p.finishIfDistributed():
		current.distribution.repeatPushes()
	}
}

func (p *Proposer) isProposed(hash []byte) bool {
	return p.proposal != nil && p.proposal.Checkpoint.Hash == round.Hash(hash)
}

func (p *Proposer) addVote(peer identity.NodeID, encoded []byte) {
	current := p.proposal
	if !p.Committee.HasSeat(peer) || current.hasVoted[peer] || len(encoded) != checkpoint.VoteBytes {
		return
	}
	vote := checkpoint.Vote(encoded)
	if vote.GetSigner() != peer || !vote.IsValidFor(p.context.Config.NetworkID, current.Checkpoint.Hash) {
		p.context.Peers.Ban(peer, "checkpoint vote has an invalid signature")
		return
	}
	current.Votes, current.hasVoted[peer] = append(current.Votes, vote), true
	current.hasAnswered[peer], current.answeredAt = true, p.context.Now
	p.distributeIfQuorate()
}

// distributeIfQuorate distributes the proof of the open proposal if its votes are a quorum, and reports whether they are.
func (p *Proposer) distributeIfQuorate() bool {
	current := p.proposal
	current.Electorate = certificate.NewElectorate(p.Committee, p.context.Directory, func(id identity.NodeID) bool {
		return current.hasVoted[id]
	})
	isQuorate := len(current.Votes) >= membership.GetQuorum(current.CountVoters())
	if isQuorate {
		p.distributeProof(current)
	}
	return isQuorate
}

func (p *Proposer) distributeProof(current *proposal) {
	proof := new(current.Proof)
	encoded := proof.Encode()
	current.distribution = &distribution{
		context: p.context, scheduler: p.scheduler, hash: proof.Checkpoint.Hash, number: proof.Checkpoint.Round.Number,
		encoded: encoded, abbreviation: p.proofs.abbreviateCopy(encoded, proof.Committee, len(proof.Votes), checkpoint.VoteBytes),
		newMessage: func(content []byte, isAbbreviated bool, forwardTo []byte) wire.Control {
			return &wire.CheckpointPush{Proof: content, IsAbbreviated: isAbbreviated, ForwardTo: forwardTo}
		},
		onStored: func() {
			if p.proposal == current {
				p.finishIfDistributed()
			}
		},
		releasedAt: current.releasedAt,
		deadline:   getDistributionDeadline(p.context, current.isDurabilityReduced),
	}
	current.distribution.start(current.mayCountData)
	writeStartedAt := p.context.Now
	if len(p.context.Directory.ListPublishers()) > 1 {
		// The queue has one worker, so the write starts when this empty job ends.
		p.context.RunFunction(core.QueueCommit, func(core.Resources) {}, func() { writeStartedAt = p.context.Now })
	}
	p.proofs.storeProof(proof, encoded, func(err error) {
		current.writeTime = p.context.Now - writeStartedAt
		current.distribution.markWritten(err)
	})
}

// finishIfDistributed ends the proposal if enough nodes store its proof, and reports whether they do.
func (p *Proposer) finishIfDistributed() bool {
	current := p.proposal
	if !current.distribution.isFinished() {
		return false
	}
	isReduced := current.distribution.isDurabilityReduced()
	if current.mayCountData && !isReduced {
		p.durableProofRound = current.Checkpoint.Round.Number
	}
	p.lacksMajority = isReduced && current.mayCountData && (p.committed == nil || p.lacksMajority)
	if p.durability = current.Checkpoint.Durability; isReduced && current.mayCountData && p.committed != nil {
		p.durability = p.durability.Truncate(p.committed.Round.Number)
	}
	if p.committed == nil {
		p.candidate.StartTerm(p.Parent, current.Checkpoint, isReduced)
	} else {
		p.context.Defer(func() { p.candidate.RecordCommit(current.Checkpoint.Round.Number) })
		p.context.Notify(core.CheckpointCommitted{
			Checkpoint: current.Checkpoint, IsDurabilityReduced: isReduced, LacksOrdinaryCopies: current.distribution.lacksOrdinaryCopies(),
			IsDiskSlow: p.disks.compareDisks(p.context, current),
		})
	}
	p.committed, p.proposal, p.refusals = current.Checkpoint, nil, refusalHistory{}
	p.proposeRounds()
	current.distribution.pushToFullCustody()
	return true
}
