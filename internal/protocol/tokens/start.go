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

// ImportConfirmed is the operator's statement that Keeper.GetPendingImport lacks no revocation but those of RevokedNames.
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
func (k *Keeper) startLog() {
	config, file := k.context.Config, k.context.Config.Network
	if len(k.log.entries) > 0 || k.own.Secret == "" {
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
		if !k.advanceImport() {
			return
		}
		customers, mayOwnBeRevoked = k.listImported(), mayOwnBeRevoked || k.imported.IsOwnRevoked
	}
	// A new reset follows these entries, and revokes the own token.
	if mayOwnBeRevoked && !hasNewReset && !k.awaitNewOwnToken() {
		return
	}
	first := []Token{{Name: round.DefaultNamespace, Hash: k.own.GetOperatorKey(), CreatedAt: k.context.Wall}}
	for _, key := range append(slices.Clone(lostResets), k.refusedKey) {
		if key != (round.Hash{}) {
			first = append(first, Token{Name: round.DefaultNamespace, Hash: key, IsRevoked: true})
		}
	}
	k.imported, k.refusedKey = nil, round.Hash{}
	var entries []Entry
	table := &Table{}
	for _, token := range slices.Concat(first, customers) {
		if table.isChangedBy(token) {
			table.applyToken(token)
			entries = append(entries, signEntry(config.NetworkID, k.own, token))
		}
	}
	k.appendEntries(entries...)
}

// awaitNewOwnToken refuses the own token once, and reports whether another has replaced it.
func (k *Keeper) awaitNewOwnToken() bool {
	if k.refusedKey == (round.Hash{}) {
		k.refusedKey, k.refusedAt = k.own.GetOperatorKey(), k.context.Now
		k.context.Notify(OwnTokenRefused{Credential: k.own})
	}
	return k.refusedKey != k.own.GetOperatorKey()
}

// isOwnTokenRefused reports whether the log waits for awaitNewOwnToken.
func (k *Keeper) isOwnTokenRefused() bool {
	return k.own.Secret != "" && k.refusedKey == k.own.GetOperatorKey()
}

// advanceImport reports whether imported may be written.
func (k *Keeper) advanceImport() bool {
	if k.imported != nil && k.importedRound != k.started.Round {
		k.imported, k.isConfirmed = nil, false
	}
	isCurrent := k.imported != nil && k.importedSecret == k.own.Secret
	if isCurrent && (k.imported.Doubt == "" || k.isConfirmed) {
		return true
	}
	if !k.isImporting && (!isCurrent || k.context.Now >= k.importAt) {
		committed, secret := k.started, k.own.Secret
		k.isImporting = true
		k.importer.ReadImport(committed, secret, func(result Import) {
			k.isImporting, k.importAt = false, k.context.Now+importRetryDelay
			if k.isConfirmed && k.imported != nil && k.importedRound == committed.Round && result.Doubt != "" {
				result.Customers = k.imported.Customers // The operator has seen those.
			}
			k.imported, k.importedRound, k.importedSecret = &result, committed.Round, secret
			k.advance()
		})
	}
	return false
}

func (k *Keeper) listImported() []Token {
	customers := slices.Clone(k.imported.Customers)
	for index, token := range customers {
		customers[index].IsRevoked = token.IsRevoked || slices.Contains(k.revokedNames, token.Name)
	}
	return customers
}

// getImportDoubt returns what the operator must decide, or "".
func (k *Keeper) getImportDoubt() string {
	if k.imported == nil || k.isConfirmed || k.table.HasOperator() || k.committee == nil && k.isFormerLeaderConnected() {
		return ""
	}
	return k.imported.Doubt
}

func (k *Keeper) isFormerLeaderConnected() bool {
	return k.context.Peers.Get(k.imported.FormerLeader) != nil
}

// GetPendingImport returns the table that awaits ImportConfirmed, or nil.
func (k *Keeper) GetPendingImport() *Table {
	if k.getImportDoubt() == "" {
		return nil
	}
	return NewTable(k.imported.Customers...)
}

func (k *Keeper) confirmImport(event ImportConfirmed) {
	pending := k.GetPendingImport()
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
	k.isConfirmed, k.revokedNames = true, event.RevokedNames
	event.OnFinished(nil)
	k.advance()
}
