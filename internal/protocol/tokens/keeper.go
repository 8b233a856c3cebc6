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

// OwnTokenLoaded tells a keeper the secret in its node's token file. Without it, the keeper starts no log.
type OwnTokenLoaded struct {
	core.EventMarker
	Credential
}

// TableChanged is the notice of a new committed table.
type TableChanged struct {
	core.EventMarker
	Table *Table
}

// TermReady is the notice that Keeper.IsReady has become true.
type TermReady struct{ core.EventMarker }

// keeperTerm is the state of a Keeper from election.TermWon on. It is zero between terms.
type keeperTerm struct {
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
	download download
	// storeAt is the earliest time for the next write of the own replica.
	storeAt  time.Duration
	requests []*request
}

// Keeper is a publisher's component that follows the committed table, and changes it while it holds a term.
type Keeper struct {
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
	importState
	keeperTerm
}

// NewKeeper returns a keeper without a term. importer supplies the tokens from before the log.
func NewKeeper(context *core.Context, importer Importer) *Keeper {
	k := &Keeper{context: context, table: &Table{}, importState: importState{importer: importer}}
	k.replica = NewReplica(context, k)
	return k
}

// GetTable returns the newest committed table that this node has.
func (k *Keeper) GetTable() *Table { return k.table }

// HasCommittedTable reports whether GetTable is that of the newest checkpoint that this node knows.
func (k *Keeper) HasCommittedTable() bool {
	return k.table.HasOperator() && k.committed != nil && k.committed.Tokens == k.tableHead
}

// IsReady reports whether the table has every change before this publisher's term. The term's rounds wait for that.
func (k *Keeper) IsReady() bool {
	return k.isReady || k.started != nil && k.hasLog && len(k.log.entries) == 0 && k.own.Secret == ""
}

// GetCommittedContents implements Follower for a standby, which has granted no term.
func (k *Keeper) GetCommittedContents(publisher identity.NodeID, term round.Term) (*checkpoint.Contents, bool) {
	if k.committee != nil || identity.NodeID(term.Publisher) != publisher || term.Compare(k.newestClaim) < 0 ||
		term.Configuration != k.context.Config.GetConfigurationVersion() {
		return nil, false
	}
	if k.newestClaim = term; k.committed == nil {
		return nil, true
	}
	return &k.committed.Contents, term.Compare(k.committed.Term) >= 0
}

// HandleEvent implements core.Component.
func (k *Keeper) HandleEvent(event core.Event) {
	k.replica.HandleEvent(event)
	switch event := event.(type) {
	case core.Started:
		k.context.Every(checkPeriod, k.advance)
		k.applyCheckpoint(nil)
	case OwnTokenLoaded:
		k.own = event.Credential
		k.reportSuccessor()
		k.advance()
	case ChangeRequested:
		k.requestChange(event)
	case ImportConfirmed:
		k.confirmImport(event)
	case core.ConfigurationChanged:
		k.applyCheckpoint(nil)
		k.reportSuccessor()
	case logStored:
		k.applyCheckpoint(nil)
	case core.CheckpointLearned:
		k.applyCheckpoint(event.Proof.Checkpoint)
	case core.CheckpointCommitted:
		k.applyCheckpoint(event.Checkpoint)
		k.finishRequests(event.Checkpoint)
	case election.TermWon:
		k.startTerm(event)
	case core.TermStarted:
		k.started = event.Checkpoint
		k.applyCheckpoint(event.Checkpoint)
	case election.TermLost:
		k.cancelRequests()
		k.keeperTerm = keeperTerm{}
	case core.PeerDisconnected:
		delete(k.progress, event.Peer) // It may return without its disk.
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.TokenLogStatus:
			k.handleStatus(event.Peer, message)
		case *wire.TokenLogPage:
			if k.committee != nil {
				k.handlePage(event.Peer, message)
			}
		}
	}
}

func (k *Keeper) startTerm(won election.TermWon) {
	k.keeperTerm = keeperTerm{
		term: won.Term, committee: won.Committee, wonAt: k.context.Now,
		progress: map[identity.NodeID]progress{}, reported: map[identity.NodeID][]Entry{},
	}
	if k.newestClaim = won.Term; won.Checkpoint != nil {
		k.inherited = won.Checkpoint.Tokens
	}
	k.advance()
}

// applyCheckpoint updates the table for the newest of the known checkpoints. learned may be nil.
func (k *Keeper) applyCheckpoint(learned *checkpoint.Checkpoint) {
	file := k.context.Config.Network
	if k.committed = checkpoint.SelectNewest(k.committed, learned, checkpoint.GetBase(file)); k.committed != nil && k.committed.IsReplaced(file) {
		k.committed = nil
	}
	k.updateTable()
	k.advance()
}

func (k *Keeper) updateTable() {
	if k.committed == nil || k.committed.Tokens == k.tableHead {
		return
	}
	for _, log := range []Log{k.log, k.replica.stored} {
		if head := k.committed.Tokens; log.startsWith(head) {
			k.table, k.tableHead = log.getPrefix(head.Length).buildTable(), head
			if k.table.HasOperator() {
				k.refusedKey = round.Hash{} // Another publisher may have started the log.
			}
			k.context.Notify(TableChanged{Table: k.table})
			k.reportSuccessor()
			return
		}
	}
}

// adoptLog continues from inherited, the log of the term's first checkpoint.
func (k *Keeper) adoptLog(inherited Log) {
	k.hasLog, k.log, k.pending = true, inherited, inherited.buildTable()
	k.reported[k.context.Config.NodeID] = k.replica.stored.listRevocationsAfter(inherited)
	k.updateTable()
}

// advance takes every step of the term that is due.
func (k *Keeper) advance() {
	// The notice that an update has ended the term may follow that of the update.
	if k.committee == nil || !k.replica.isLoaded || k.term.Configuration != k.context.Config.GetConfigurationVersion() {
		return
	}
	if stored := k.replica.stored; !k.hasLog && stored.startsWith(k.inherited) {
		k.adoptLog(stored.getPrefix(k.inherited.Length))
	}
	if !k.hasLog {
		k.requestPage()
	} else if k.started != nil {
		k.extendLog()
	}
	k.pushLog()
	if !k.hasLog || k.started == nil || len(k.log.entries) == 0 {
		return
	}
	head, replicated := k.log.getHead(), k.findReplicatedHead()
	if !k.isReady && replicated == head && k.tableHead == head {
		k.isReady = true
		k.context.Notify(TermReady{})
	}
	if replicated.Length > k.tableHead.Length || len(k.listProposableRequests(replicated)) > 0 {
		k.context.Notify(core.SectionChanged{})
	}
}

// extendLog appends the entries that no request asks for.
func (k *Keeper) extendLog() {
	config := k.context.Config
	if len(k.log.entries) == 0 {
		// A chain that starts again keeps this publisher's log.
		if k.replica.configuration >= config.Network.TokenDiscardVersion {
			k.appendEntries(k.replica.stored.entries...)
		}
		if k.startLog(); len(k.log.entries) == 0 {
			return
		}
	}
	for _, reporter := range slices.SortedFunc(maps.Keys(k.reported), identity.NodeID.Compare) {
		k.mergeRevocations(k.reported[reporter])
	}
	clear(k.reported)
	// A reset voids the signatures of unreported revocations, so it waits until a quorum has answered a push.
	keys := config.Network.OperatorKeys
	if len(keys) > 0 && !k.pending.HasHash(keys[len(keys)-1]) && k.findReplicatedHead() == k.log.getHead() {
		k.appendEntries(newResetEntry(keys[len(keys)-1]))
	}
}

// mergeRevocations stops at the first entry that is not authorized, which bounds the work for a hostile report.
func (k *Keeper) mergeRevocations(reported []Entry) {
	for _, entry := range reported {
		if !entry.revokesToken() || !k.pending.isChangedBy(entry.Token) {
			continue
		}
		if len(k.log.entries) >= maxMergedLength || !k.pending.hasAuthorized(k.context.Config.Network, entry) {
			return
		}
		k.appendEntries(entry)
	}
}

func (k *Keeper) appendEntries(entries ...Entry) {
	k.log = k.log.appendEntries(entries...)
	for _, entry := range entries {
		k.pending.applyToken(entry.Token)
	}
}

// AmendProposal implements certification.SectionSource.
func (k *Keeper) AmendProposal(committed checkpoint.Contents, next *checkpoint.Contents) (isDue bool) {
	if !k.hasLog {
		return false
	}
	if replicated := k.findReplicatedHead(); replicated.Length > committed.Tokens.Length {
		next.Tokens, isDue = replicated, true
	}
	for _, waiting := range k.listProposableRequests(next.Tokens) {
		waiting.proposed, isDue = new((&checkpoint.Checkpoint{Contents: *next}).GetPosition()), true
	}
	return isDue
}

// IsWaiting reports whether the term has long been unable to get ready, so that another publisher should try.
func (k *Keeper) IsWaiting() bool {
	if k.getImportDoubt() != "" {
		return k.isFormerLeaderConnected() // Any other publisher would have to ask too.
	}
	return k.committee != nil && !k.IsReady() && k.context.Now-k.wonAt > k.context.Config.GetVerdictTimeout()
}

// ListProblems implements health.Reporter.
func (k *Keeper) ListProblems() []health.Problem {
	switch {
	case k.getImportDoubt() != "":
		return []health.Problem{health.TokenImportUnconfirmed.NewProblem("Nothing is published, because %s.", k.getImportDoubt())}
	case k.isOwnTokenRefused() && k.context.Now-k.refusedAt > replacementTimeout:
		return []health.Problem{health.TokenFileRefused.NewProblem("Nothing is published, because the token in the token file may be a revoked one, and the file cannot be written.")}
	case !k.IsWaiting() || k.hasLog && len(k.log.entries) == 0:
		return nil
	case !k.hasLog:
		return []health.Problem{health.TokenLogMissing.NewProblem("Nothing is published, because no connected node has supplied the token log of %d entries.", k.inherited.Length)}
	case k.findReplicatedHead() != k.log.getHead():
		return []health.Problem{health.NotAcknowledging.NewProblem("Nothing is published, because too few voters have stored the token log of %d entries.",
			len(k.log.entries))}
	}
	return nil
}
