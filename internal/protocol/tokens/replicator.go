package tokens

import (
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

// checkPeriod is the period of the active publisher's retries.
const checkPeriod = 200 * time.Millisecond

// OwnTokenLoaded tells a replicator the secret in its node's token file. Without it, the replicator starts no log.
type OwnTokenLoaded struct {
	core.EventMarker
	Credential
}

// TableChanged is the notice of a new committed table.
type TableChanged struct {
	core.EventMarker
	Table *Table
}

// TermReady is the notice that Replicator.IsReady has become true.
type TermReady struct{ core.EventMarker }

// replicatorTerm is the state of a Replicator from election.TermWon on. It is zero between terms.
type replicatorTerm struct {
	term      round.Term
	committee *membership.Committee
	wonAt     time.Duration
	// inherited is the head of the term's first checkpoint, which is started once that is committed.
	inherited Head
	started   *checkpoint.Checkpoint
	// log starts with the inherited log once hasLog is set. pending is its table.
	hasLog  bool
	log     Log
	pending *Table
	isReady bool

	progress map[identity.NodeID]progress
	// reported holds the revocations that each replica has beyond log, until the term has started.
	reported map[identity.NodeID][]Entry
	// formerRevocations holds the reported ones that await the signature of the present operator's token.
	formerRevocations map[round.Hash]Token
	// hasReported holds the replicas that have compared their log with one of this term.
	hasReported map[identity.NodeID]bool
	// wasVoteIntact is that of election.TermWon if no round has followed a base, which may lack revocations. Otherwise it is nil.
	wasVoteIntact map[identity.NodeID]bool
	download      download
	// storeAt is the earliest time for the next write of the own replica.
	storeAt  time.Duration
	requests []*request
}

// Replicator is a publisher's component that follows the committed table, and changes it while it holds a term.
type Replicator struct {
	// OnSectionChanged is called when AmendProposal has a change. It must not call the replicator before it returns.
	OnSectionChanged func()

	context *core.Context
	replica *Replica
	// own is the content of the token file, and lastRequester the token that last replaced itself here.
	own, lastRequester Credential
	// committed is the newest known checkpoint. table is that of tableHead, which lags while the log is missing.
	committed *checkpoint.Checkpoint
	table     *Table
	tableHead Head
	// newestClaim is the highest term for which the replica has taken entries.
	newestClaim round.Term
	// unsolved has the problems for which the last term was passed on, at which unsolvedRound was the last committed one.
	unsolved      []health.Problem
	unsolvedRound round.ID
	importState
	replicatorTerm
}

// NewReplicator returns a replicator without a term. importer supplies the tokens from before the log.
func NewReplicator(context *core.Context, importer Importer) *Replicator {
	k := &Replicator{context: context, table: &Table{}, importState: importState{importer: importer}}
	k.replica = NewReplica(context, k)
	return k
}

// GetTable returns the newest committed table that this node has.
func (r *Replicator) GetTable() *Table { return r.table }

// HasCommittedTable reports whether GetTable is that of the newest checkpoint that this node knows.
func (r *Replicator) HasCommittedTable() bool {
	return r.table.HasOperator() && r.committed != nil && r.committed.Tokens == r.tableHead
}

// IsReady reports whether the table has every change before this publisher's term. The term's rounds wait for that.
func (r *Replicator) IsReady() bool {
	return r.isReady || r.started != nil && r.hasLog && len(r.log.entries) == 0 && r.own.Secret == ""
}

// GetCommittedContents implements Follower for a standby, which has granted no term.
func (r *Replicator) GetCommittedContents(publisher identity.NodeID, term round.Term) (*checkpoint.Contents, bool) {
	if r.committee != nil || identity.NodeID(term.Publisher) != publisher || term.Compare(r.newestClaim) < 0 ||
		term.Configuration != r.context.Config.GetConfigurationVersion() {
		return nil, false
	}
	if r.newestClaim = term; r.committed == nil {
		return nil, true
	}
	return &r.committed.Contents, term.Compare(r.committed.Term) >= 0
}

// HandleEvent implements core.Component.
func (r *Replicator) HandleEvent(event core.Event) {
	r.replica.HandleEvent(event)
	switch event := event.(type) {
	case core.Started:
		r.context.Every(checkPeriod, r.advance)
		r.applyCheckpoint(nil)
	case OwnTokenLoaded:
		r.own = event.Credential
		r.reportSuccessor()
		r.advance()
	case ChangeRequested:
		r.requestChange(event)
	case ImportConfirmed:
		r.confirmImport(event)
	case core.ConfigurationChanged:
		r.applyCheckpoint(nil)
		r.reportSuccessor()
	case logStored:
		r.applyCheckpoint(nil)
	case core.CheckpointLearned:
		r.applyCheckpoint(event.Proof.Checkpoint)
	case core.CheckpointCommitted:
		r.applyCheckpoint(event.Checkpoint)
		r.finishRequests(event)
	case election.TermWon:
		r.startTerm(event)
	case core.TermStarted:
		r.started = event.Checkpoint
		r.applyCheckpoint(event.Checkpoint)
	case election.TermLost:
		r.cancelRequests()
		if problems := r.listTermProblems(); len(problems) > 0 {
			r.unsolved, r.unsolvedRound = problems, r.getCommittedRound()
		}
		r.replicatorTerm = replicatorTerm{}
	case core.PeerDisconnected:
		delete(r.progress, event.Peer) // It may return without its disk.
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.TokenLogStatus:
			r.handleStatus(event.Peer, message)
		case *wire.TokenLogPage:
			if r.committee != nil {
				r.handlePage(event.Peer, message)
			}
		}
	}
}

func (r *Replicator) startTerm(won election.TermWon) {
	r.replicatorTerm = replicatorTerm{
		term: won.Term, committee: won.Committee, wonAt: r.context.Now,
		progress: map[identity.NodeID]progress{}, reported: map[identity.NodeID][]Entry{},
		hasReported: map[identity.NodeID]bool{}, formerRevocations: map[round.Hash]Token{},
	}
	if r.newestClaim = won.Term; won.Checkpoint != nil {
		r.inherited = won.Checkpoint.Tokens
	}
	if file := r.context.Config.Network; won.Checkpoint == nil || won.Checkpoint.IsAtBase(file) {
		r.wasVoteIntact = won.WasVoteIntact
	}
	r.advance()
}

// applyCheckpoint updates the table for the newest of the known checkpoints. learned may be nil.
func (r *Replicator) applyCheckpoint(learned *checkpoint.Checkpoint) {
	file := r.context.Config.Network
	if r.committed = checkpoint.SelectNewest(r.committed, learned, checkpoint.GetBase(file)); r.committed != nil && r.committed.IsReplaced(file) {
		r.committed = nil
	}
	r.updateTable()
	r.advance()
}

func (r *Replicator) updateTable() {
	if r.committed == nil || r.committed.Tokens == r.tableHead {
		return
	}
	for _, log := range []Log{r.log, r.replica.stored} {
		if head := r.committed.Tokens; log.startsWith(head) {
			r.table, r.tableHead = log.getPrefix(head.Length).buildTable(), head
			if r.table.HasOperator() {
				r.refusedKey = round.Hash{} // Another publisher may have started the log.
			}
			r.context.Notify(TableChanged{Table: r.table})
			r.reportSuccessor()
			return
		}
	}
}

// adoptLog continues from inherited, the log of the term's first checkpoint.
func (r *Replicator) adoptLog(inherited Log) {
	r.hasLog, r.log, r.pending = true, inherited, inherited.buildTable()
	r.reported[r.context.Config.NodeID] = r.replica.stored.listRevocationsAfter(inherited)
	r.updateTable()
}

// advance takes every step of the term that is due.
func (r *Replicator) advance() {
	// The notice that an update has ended the term may follow that of the update.
	if r.committee == nil || !r.replica.isLoaded || r.term.Configuration != r.context.Config.GetConfigurationVersion() {
		return
	}
	if stored := r.replica.stored; !r.hasLog && stored.startsWith(r.inherited) {
		r.adoptLog(stored.getPrefix(r.inherited.Length))
	}
	if !r.hasLog {
		r.requestPage()
	} else if r.started != nil {
		r.extendLog()
	}
	r.pushLog()
	if !r.hasLog || r.started == nil || len(r.log.entries) == 0 {
		return
	}
	head, replicated := r.log.getHead(), r.findReplicatedHead()
	if !r.isReady && replicated == head && r.tableHead == head && len(r.listAwaitedReporters()) == 0 {
		r.isReady, r.unsolved = true, nil
		r.context.Notify(TermReady{})
	}
	if replicated.Length > r.tableHead.Length || len(r.listProposableRequests(replicated)) > 0 {
		r.OnSectionChanged()
	}
}

// extendLog appends the entries that no request asks for.
func (r *Replicator) extendLog() {
	config := r.context.Config
	if len(r.log.entries) == 0 {
		// A chain that starts again keeps this publisher's log.
		if r.replica.configuration >= config.Network.TokenDiscardVersion {
			r.appendEntries(r.replica.stored.entries...)
		}
		if r.startLog(); len(r.log.entries) == 0 {
			return
		}
	}
	for _, reporter := range slices.SortedFunc(maps.Keys(r.reported), identity.NodeID.Compare) {
		r.mergeRevocations(r.reported[reporter])
		r.collectFormerRevocations(r.reported[reporter])
	}
	clear(r.reported)
	r.signFormerRevocations()
	// A reset voids the signatures of unreported revocations.
	keys := config.Network.OperatorKeys
	if len(keys) > 0 && !r.pending.HasHash(keys[len(keys)-1]) && r.findReplicatedHead() == r.log.getHead() && len(r.listAwaitedReporters()) == 0 {
		r.appendEntries(newResetEntry(keys[len(keys)-1]))
	}
}

// listAwaitedReporters returns the intact electors that have not reported their revocations. It
// is empty once those that have intersect every quorum, and so have every confirmed revocation.
func (r *Replicator) listAwaitedReporters() (awaited []identity.NodeID) {
	voters, reportCount := r.committee.ListVoters(r.context.Directory), 0
	for _, id := range voters {
		switch wasIntact, isKnown := r.wasVoteIntact[id]; {
		case isKnown && !wasIntact:
		case r.hasReported[id]:
			reportCount++
		case wasIntact && r.context.Directory.GetRecord(id) != nil:
			awaited = append(awaited, id)
		}
	}
	if membership.IntersectsEveryQuorum(reportCount, len(voters)) {
		return nil
	}
	return awaited
}

// mergeRevocations stops at the first entry that is not authorized, which bounds the work for a hostile report.
func (r *Replicator) mergeRevocations(reported []Entry) {
	for _, entry := range reported {
		if !entry.revokesToken() || !r.pending.isChangedBy(entry.Token) {
			continue
		}
		if len(r.log.entries) >= maxMergedLength || !r.pending.hasAuthorized(r.context.Config.Network, entry) {
			return
		}
		r.appendEntries(entry)
	}
}

func (r *Replicator) appendEntries(entries ...Entry) {
	r.log = r.log.appendEntries(entries...)
	for _, entry := range entries {
		r.pending.applyToken(entry.Token)
	}
}

// AmendProposal implements certification.SectionSource.
func (r *Replicator) AmendProposal(committed checkpoint.Contents, next *checkpoint.Contents) (isDue bool) {
	if !r.hasLog {
		return false
	}
	if replicated := r.findReplicatedHead(); replicated.Length > committed.Tokens.Length {
		next.Tokens, isDue = replicated, true
	}
	for _, waiting := range r.listProposableRequests(next.Tokens) {
		waiting.proposed, isDue = new((&checkpoint.Checkpoint{Contents: *next}).GetPosition()), true
	}
	return isDue
}

// IsWaiting reports whether the term has long been unable to get ready, so that another publisher should try.
func (r *Replicator) IsWaiting() bool {
	if r.getImportDoubt() != "" {
		return r.isFormerLeaderConnected() // Any other publisher would have to ask too.
	}
	return r.committee != nil && !r.IsReady() && r.context.Now-r.wonAt > r.context.Config.GetVerdictTimeout()
}

func (r *Replicator) getCommittedRound() round.ID {
	if r.committed == nil {
		return round.ID{}
	}
	return r.committed.Round
}

// ListProblems implements health.Reporter. The problems of a term outlast it until a publisher gets ready.
func (r *Replicator) ListProblems() []health.Problem {
	switch {
	case r.getImportDoubt() != "":
		return []health.Problem{health.TokenImportUnconfirmed.NewProblem("Nothing is published, because %s.", r.getImportDoubt())}
	case r.isOwnTokenRefused() && r.context.Now-r.refusedAt > replacementTimeout:
		return []health.Problem{health.TokenFileRefused.NewProblem("Nothing is published, because the token in the token file may be a revoked one, and the file cannot be written.")}
	case !r.IsWaiting() && r.getCommittedRound() == r.unsolvedRound:
		return r.unsolved
	}
	return r.listTermProblems()
}

func (r *Replicator) listTermProblems() []health.Problem {
	switch {
	case r.committee == nil || !r.IsWaiting() || r.hasLog && len(r.log.entries) == 0:
		return nil
	case !r.hasLog:
		return []health.Problem{health.TokenLogMissing.NewProblem("Nothing is published, because no connected node has supplied the token log of %d entries.", r.inherited.Length)}
	case r.findReplicatedHead() != r.log.getHead():
		return []health.Problem{health.NotAcknowledging.NewProblem("Nothing is published, because too few voters have stored the token log of %d entries.",
			len(r.log.entries))}
	}
	if awaited := r.listAwaitedReporters(); len(awaited) > 0 {
		return []health.Problem{health.NotAcknowledging.NewProblem("Nothing is published, because %d voters whose disks may be intact, such as %s, "+
			"have not reported their token revocations. Start them, or remove them from the registry if they are lost.", len(awaited), awaited[0])}
	}
	return nil
}
