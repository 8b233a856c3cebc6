// Package legacy reads the tokens that releases without a token log have stored, once, for the log's first entries.
//
// Every such release kept the table in the publisher's store. From format version 3 on, the metadata of the
// counted rounds has it too: the newest one names the round from which the metadata holds the whole table.
// Before that, the other publishers' stores are the only further copies, so they are asked.
// The import is the union of all, in which a revocation wins. It is in doubt if a change may be
// in none, or if another publisher led last, since clients have the token of that one.
package legacy

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

const (
	// maxIdleRoundCount is the run of counted rounds without an index that shows the table to be empty.
	maxIdleRoundCount = 4096
	// maxFailureCount unreadable rounds end an attempt, because each takes a timeout.
	maxFailureCount = 3
)

// Chain reads committed rounds. Each method makes one attempt, and calls onFinished once, after it has returned.
type Chain interface {
	// GetFloorRound returns the oldest round that has not expired.
	GetFloorRound() round.Number
	// ReadHeaders obtains the header of id and some of its ancestors from round first on, or none.
	ReadHeaders(id round.ID, first round.Number, onFinished func([]*round.Header))
	// ReadMetadata obtains the metadata of a round with an index. It is nil if the round has none.
	ReadMetadata(header *round.Header, onFinished func(*wire.RoundMetadata, error))
}

// Importer implements tokens.Importer. It is the component that exchanges the stored tables between publishers.
type Importer struct {
	context *core.Context
	source  Chain
	// peerTables has an element for each publisher that was asked. It is nil until the answer.
	peerTables map[identity.NodeID]*wire.TokenList
	// isServing bounds the reads for other publishers to one at a time.
	isServing bool
}

// NewImporter returns an importer that reads the rounds of chain.
func NewImporter(context *core.Context, chain Chain) *Importer {
	return &Importer{context: context, source: chain, peerTables: map[identity.NodeID]*wire.TokenList{}}
}

// attempt is one call of ReadImport. It reads the counted rounds backward.
type attempt struct {
	*Importer
	committed  *checkpoint.Checkpoint
	ownSecret  string
	onFinished func(tokens.Import)

	stored wire.TokenList
	// hasStoredRound is set once the chain has shown the last round that stored reflects.
	hasStoredRound bool
	headers        []*round.Header
	// last is the header of the last counted round, and newest the newest metadata, once isNewestRead is set.
	last         *round.Header
	newest       *wire.RoundMetadata
	isNewestRead bool
	idleCount    int
	failureCount int
	chain        table
	doubt        string
}

// ReadImport implements tokens.Importer.
func (i *Importer) ReadImport(committed *checkpoint.Checkpoint, ownSecret string, onFinished func(tokens.Import)) {
	a := &attempt{Importer: i, committed: committed, ownSecret: ownSecret, onFinished: onFinished}
	for _, id := range a.listTableHolders() {
		i.requestTable(id)
	}
	i.context.StartTask(core.QueueRead, func(resources core.Resources) error {
		encoded, err := readStoredTable(resources)
		return cmp.Or(err, decodeTable(encoded, &a.stored))
	}, func(err error) {
		if err != nil {
			a.stored.Reset()
			a.doubt = "this publisher's stored token table is unreadable"
		}
		a.readRound(committed.Round)
	})
}

// readRound continues at id, which is an ancestor of the committed round.
func (a *attempt) readRound(id round.ID) {
	for {
		id = a.committed.SkipGap(id)
		a.hasStoredRound = a.hasStoredRound || id.Number == a.stored.CheckpointRound && slices.Equal(id.Hash[:], a.stored.CheckpointHeaderHash)
		oldest := max(1, a.committed.FirstRound, a.source.GetFloorRound())
		if id.Number == 0 || a.last != nil && a.hasAllMetadata(id.Number) {
			a.finish()
			return
		}
		if id.Number < oldest || a.failureCount == maxFailureCount {
			a.markUnread(id.Number)
			a.finish()
			return
		}
		index := slices.IndexFunc(a.headers, func(header *round.Header) bool { return header.ID == id })
		if index < 0 {
			a.readHeaders(id, oldest)
			return
		}
		header := a.headers[index]
		if a.last = cmp.Or(a.last, header); header.IndexBytes > 0 && !a.hasAllMetadata(id.Number) {
			a.readMetadata(header)
			return
		}
		id, a.idleCount = header.GetParentID(), a.idleCount+1
	}
}

// hasAllMetadata reports whether the rounds up to number can add nothing.
func (a *attempt) hasAllMetadata(number round.Number) bool {
	switch {
	case number < a.committed.FirstSealedRound, a.hasStoredRound && number <= a.stored.Round:
		return true
	case a.isNewestRead:
		return a.newest.GetFirstTokenRound() == 0 || number < a.newest.FirstTokenRound
	default:
		return a.idleCount >= maxIdleRoundCount
	}
}

// markUnread raises a doubt, unless the stored table has the changes of round number.
// Format version 3 stored no round ID, so only its round number can show that.
func (a *attempt) markUnread(number round.Number) {
	isStored := number <= a.stored.Round && (a.hasStoredRound || len(a.stored.CheckpointHeaderHash) == 0)
	if a.failureCount++; !isStored {
		a.doubt = cmp.Or(a.doubt, fmt.Sprintf("round %d may have changed a token before the upgrade, and is unreadable or has expired", number))
	}
}

func (a *attempt) readHeaders(id round.ID, oldest round.Number) {
	a.source.ReadHeaders(id, oldest, func(headers []*round.Header) {
		if a.headers = headers; slices.ContainsFunc(headers, func(header *round.Header) bool { return header.ID == id }) {
			a.readRound(id)
			return
		}
		a.markUnread(id.Number)
		a.finish()
	})
}

func (a *attempt) readMetadata(header *round.Header) {
	a.source.ReadMetadata(header, func(metadata *wire.RoundMetadata, err error) {
		if err != nil {
			a.markUnread(header.Number)
		} else if a.chain.mergeEntries(metadata.GetTokens()); !a.isNewestRead {
			a.newest, a.isNewestRead = metadata, true
		}
		a.readRound(header.GetParentID())
	})
}

func (a *attempt) finish() {
	config, merged := a.context.Config, &table{}
	isInChain := func(entry *wire.TokenEntry) bool { return a.hasStoredRound || a.chain.findEntry(entry.Hash) != nil }
	// If the chain has a whole table and lacks the stored table's round, that round was given up with its tokens.
	isAborted := !a.hasStoredRound && a.stored.Round > 0 && a.failureCount == 0 && a.newest.GetFirstTokenRound() > 0 && len(a.stored.CheckpointHeaderHash) > 0
	merged.mergeEntries(slices.DeleteFunc(slices.Clone(a.stored.Entries), func(entry *wire.TokenEntry) bool {
		return isAborted && !entry.IsRevoked && !isInChain(entry)
	}))
	merged.mergeEntries(a.chain.entries)
	for _, id := range a.listTableHolders() {
		merged.mergeEntries(a.peerTables[id].GetEntries())
	}
	result := tokens.Import{Customers: merged.listCustomers(isInChain)}
	result.Doubt = cmp.Or(a.findAwaitedPublisher(result.Customers), a.doubt)
	if a.last != nil && a.isOther(identity.NodeID(a.last.Term.Publisher)) {
		result.FormerLeader = identity.NodeID(a.last.Term.Publisher)
		result.Doubt = fmt.Sprintf("publisher %s led before the upgrade, and has the operator's token and the last revocations", result.FormerLeader)
	}
	a.context.RunFunction(core.QueueRead, func(core.Resources) {
		result.IsOwnRevoked = merged.isOperatorRevoked(config.NetworkID, config.PublisherPrivateKey, config.NodeID, a.ownSecret)
	}, func() { a.onFinished(result) })
}

func (a *attempt) isOther(id identity.NodeID) bool {
	return id != identity.NodeID{} && id != a.context.Config.NodeID
}

// listTableHolders returns the other publishers if no round has metadata. A change then reached only those that were connected.
func (a *attempt) listTableHolders() (holders []identity.NodeID) {
	if number := a.committed.Round.Number; number == 0 || number >= a.committed.FirstSealedRound {
		return nil
	}
	for _, record := range a.context.Directory.ListPublishers() {
		if a.isOther(record.NodeID) {
			holders = append(holders, record.NodeID)
		}
	}
	return holders
}

// findAwaitedPublisher describes another publisher whose disk may have, or may have had, a change that customers lacks.
func (a *attempt) findAwaitedPublisher(customers []tokens.Token) string {
	holders := a.listTableHolders()
	for _, id := range holders {
		if a.peerTables[id] == nil {
			return fmt.Sprintf("publisher %s may have tokens and revocations from before the upgrade, and has not sent them", id)
		}
	}
	if !slices.ContainsFunc(customers, func(token tokens.Token) bool { return !token.IsRevoked }) {
		return ""
	}
	if len(holders) > 0 {
		return "the publishers may have lost revocations from before the upgrade, if a disk was replaced or restored"
	}
	var awaited identity.NodeID
	if copy(awaited[:], a.stored.AwaitedPublisher); a.isNewestRead {
		awaited = identity.NodeID{}
		copy(awaited[:], a.newest.GetAwaitedPublisher())
	}
	if a.isOther(awaited) {
		return fmt.Sprintf("the disk of publisher %s may have revocations from before the upgrade", awaited)
	}
	return ""
}
