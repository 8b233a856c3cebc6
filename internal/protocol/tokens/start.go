package tokens

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// importRetryDelay separates the attempts at an import that is in doubt.
	importRetryDelay = 2 * time.Second
	// replacementTimeout is ample for the node to answer an OwnTokenRefused.
	replacementTimeout = 5 * time.Second
)

// ErrNoImport refuses an ImportConfirmed.
var ErrNoImport = errors.New("this publisher has no token import that awaits a confirmation")

// Import is what a network has from before its token log.
type Import struct {
	// Customers holds the customers' tokens, revoked ones included.
	Customers []Token
	// IsOwnRevoked is set if the secret in this publisher's token file is, or may be, a revoked one.
	IsOwnRevoked bool
	// Doubt is empty, or says why a revocation may be missing or another publisher should import.
	Doubt string
	// FormerLeader is that other publisher, or zero.
	FormerLeader identity.NodeID
}

// Importer reads the tokens that earlier releases have stored.
type Importer interface {
	// ReadImport makes one attempt for the chain of committed, and calls onFinished after it has returned.
	ReadImport(committed *checkpoint.Checkpoint, ownSecret string, onFinished func(Import))
}

// OwnTokenRefused is the notice that the node's token file needs a new secret before the log can start.
type OwnTokenRefused struct {
	core.EventMarker
	Credential
}

// ImportConfirmed is the operator's statement that Replicator.GetPendingImport lacks no revocation but those of RevokedNames.
type ImportConfirmed struct {
	core.EventMarker
	RevokedNames []string
	// OnFinished is called during the step. It must not block.
	OnFinished func(error)
}

// importState outlives a term, because publishers without rounds pass the term to each other.
type importState struct {
	importer    Importer
	isImporting bool
	// imported is nil, or the result for importedRound and importedSecret. It is read again at importAt.
	imported       *Import
	importedRound  round.ID
	importedSecret string
	importAt       time.Duration
	isConfirmed    bool
	revokedNames   []string
	// refusedKey is zero, or the Credential.GetOperatorKey of the OwnTokenRefused that the next log must revoke.
	refusedKey round.Hash
	refusedAt  time.Duration
}

// startLog writes the first entries of an empty log, unless it must wait for the import or for a new token file.
func (r *Replicator) startLog() {
	config, file := r.context.Config, r.context.Config.Network
	if len(r.log.entries) > 0 || r.own.Secret == "" {
		return
	}
	// An earlier log is lost if it was discarded, or if a recovery has followed a reset. It may have revoked any token.
	lostResets := file.OperatorKeys
	hasNewReset := len(lostResets) > 0 && file.OperatorKeyVersion >= max(file.Base.Version, file.LaunchVersion)
	if hasNewReset {
		lostResets = lostResets[:len(lostResets)-1]
	}
	mayOwnBeRevoked := file.TokenDiscardVersion > 0 || len(lostResets) > 0
	var customers []Token
	if file.TokenDiscardVersion == 0 {
		if !r.advanceImport() {
			return
		}
		customers, mayOwnBeRevoked = r.listImported(), mayOwnBeRevoked || r.imported.IsOwnRevoked
	}
	// A new reset follows these entries, and revokes the own token.
	if mayOwnBeRevoked && !hasNewReset && !r.awaitNewOwnToken() {
		return
	}
	first := []Token{{Name: round.DefaultNamespace, Hash: r.own.GetOperatorKey(), CreatedAt: r.context.Wall}}
	for _, key := range append(slices.Clone(lostResets), r.refusedKey) {
		if key != (round.Hash{}) {
			first = append(first, Token{Name: round.DefaultNamespace, Hash: key, IsRevoked: true})
		}
	}
	r.imported, r.refusedKey = nil, round.Hash{}
	var entries []Entry
	table := &Table{}
	for _, token := range slices.Concat(first, customers) {
		if table.isChangedBy(token) {
			table.applyToken(token)
			entries = append(entries, signEntry(config.NetworkID, r.own, token))
		}
	}
	r.appendEntries(entries...)
}

// awaitNewOwnToken refuses the own token once, and reports whether another has replaced it.
func (r *Replicator) awaitNewOwnToken() bool {
	if r.refusedKey == (round.Hash{}) {
		r.refusedKey, r.refusedAt = r.own.GetOperatorKey(), r.context.Now
		r.context.Notify(OwnTokenRefused{Credential: r.own})
	}
	return r.refusedKey != r.own.GetOperatorKey()
}

// isOwnTokenRefused reports whether the log waits for awaitNewOwnToken.
func (r *Replicator) isOwnTokenRefused() bool {
	return r.own.Secret != "" && r.refusedKey == r.own.GetOperatorKey()
}

// advanceImport reports whether imported may be written.
func (r *Replicator) advanceImport() bool {
	if r.imported != nil && r.importedRound != r.started.Round {
		r.imported, r.isConfirmed = nil, false
	}
	isCurrent := r.imported != nil && r.importedSecret == r.own.Secret
	if isCurrent && (r.imported.Doubt == "" || r.isConfirmed) {
		return true
	}
	if !r.isImporting && (!isCurrent || r.context.Now >= r.importAt) {
		committed, secret := r.started, r.own.Secret
		r.isImporting = true
		r.importer.ReadImport(committed, secret, func(result Import) {
			r.isImporting, r.importAt = false, r.context.Now+importRetryDelay
			if r.isConfirmed && r.imported != nil && r.importedRound == committed.Round && result.Doubt != "" {
				result.Customers = r.imported.Customers // The operator has seen those.
			}
			r.imported, r.importedRound, r.importedSecret = &result, committed.Round, secret
			r.advance()
		})
	}
	return false
}

func (r *Replicator) listImported() []Token {
	customers := slices.Clone(r.imported.Customers)
	for index, token := range customers {
		customers[index].IsRevoked = token.IsRevoked || slices.Contains(r.revokedNames, token.Name)
	}
	return customers
}

// getImportDoubt returns what the operator must decide, or "".
func (r *Replicator) getImportDoubt() string {
	if r.imported == nil || r.isConfirmed || r.table.HasOperator() || r.committee == nil && r.isFormerLeaderConnected() {
		return ""
	}
	return r.imported.Doubt
}

func (r *Replicator) isFormerLeaderConnected() bool {
	return r.context.Peers.Get(r.imported.FormerLeader) != nil
}

// GetPendingImport returns the table that awaits ImportConfirmed, or nil.
func (r *Replicator) GetPendingImport() *Table {
	if r.getImportDoubt() == "" {
		return nil
	}
	return NewTable(r.imported.Customers...)
}

func (r *Replicator) confirmImport(event ImportConfirmed) {
	pending := r.GetPendingImport()
	if pending == nil {
		event.OnFinished(ErrNoImport)
		return
	}
	for _, name := range event.RevokedNames {
		if !slices.ContainsFunc(pending.tokens, func(token Token) bool { return token.Name == name }) {
			event.OnFinished(fmt.Errorf("%w: %.80q", ErrNotFound, name))
			return
		}
	}
	r.isConfirmed, r.revokedNames = true, event.RevokedNames
	event.OnFinished(nil)
	r.advance()
}
