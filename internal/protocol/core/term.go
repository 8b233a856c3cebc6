package core

import (
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// TermStarted reports that the voters granted Term to this publisher. Until
// TermEnded it may sign one header of Term per round number, each the child of
// the one before. A publisher without a term, such as a standby, signs nothing.
// No term outlives its process.
type TermStarted struct {
	Term round.Term
	// Parent is the parent of the term's first round, or nil if that is round 1.
	// Its number may be lower than that of a round in the store.
	Parent *round.Header
	// Committee is the committee that Term names.
	Committee *membership.Committee
	// Checkpoint is already committed in Term. Its round is Parent or an ancestor,
	// and the rounds after it, up to Parent, will never count.
	Checkpoint *checkpoint.Checkpoint
	// IsDurabilityReduced is that of CheckpointCommitted, for Checkpoint.
	IsDurabilityReduced bool
}

// TermEnded reports that this publisher must sign no more headers of Term. It
// alternates with TermStarted.
type TermEnded struct{ Term round.Term }

// RoundCertified tells the publisher that a round of its current term has a
// certificate, which is durable on enough members. It follows the round's
// RoundReleased at most once, and not necessarily in the order of the round numbers.
type RoundCertified struct {
	Header *round.Header
	// IsDurabilityReduced is set if the round might not survive the loss of the
	// publisher and all full-custody nodes.
	IsDurabilityReduced bool
}

// MaxUncertifiedRounds bounds the memory of a publisher that has lost its quorum. Older rounds never count.
const MaxUncertifiedRounds = 4096

// ChainRewound reports that Header, which is now Context.NewestHeader, starts a
// higher term at or below the highest known round, or follows a revocation, which
// may have removed higher rounds. Later rounds will reuse numbers.
type ChainRewound struct{ Header *round.Header }

// LoadNewestHeader raises NewestHeader to the store's, and then calls onLoaded.
func (c *Context) LoadNewestHeader(onLoaded func()) {
	var stored *round.Header
	newestRound, isPublisher := c.NewestRound, c.Config.IsPublisher
	c.RunFunction(QueueRead, func(resources Resources) {
		stored = resources.Store.GetNewestHeader()
		// A publisher stores a round before its release, and must not reveal it.
		if isPublisher && stored != nil && stored.Number > newestRound {
			stored, _ = resources.Store.ReadHeader(stored.GetParentID()) // Peers supply an unreadable header.
		}
	}, func() {
		c.raiseNewestHeader(stored)
		onLoaded()
	})
}

// raiseNewestHeader updates NewestHeader with a verified or stored header, which
// may be nil, and reports whether it was newer.
func (c *Context) raiseNewestHeader(header *round.Header) bool {
	if !header.IsNewerThan(c.NewestHeader) || c.Config.IsHeaderRevoked(header) {
		return false
	}
	if c.isChainDiscarded || c.NewestHeader != nil && header.Term != c.NewestHeader.Term && (header.Number <= c.NewestRound ||
		c.Config.IsKeyRevoked(c.NewestHeader.Term.Configuration) && !c.Config.IsKeyRevoked(header.Term.Configuration)) {
		c.Notify(ChainRewound{Header: header})
	}
	c.NewestHeader, c.isChainDiscarded = header, false
	c.ObserveTerm(header.Term)
	return true
}

// GetChainHeight returns the number of NewestHeader, or NewestRound until that is read from the store.
func (c *Context) GetChainHeight() round.Number {
	if c.NewestHeader == nil {
		return c.NewestRound
	}
	return c.NewestHeader.Number
}

// ObserveTerm records a term that a header carries, or that this node won or granted.
func (c *Context) ObserveTerm(term round.Term) {
	if term.Compare(c.highestTerm) > 0 {
		c.highestTerm = term
	}
}

// GetPublisher returns the record of the publisher with the highest known term,
// or else of any publisher, or nil.
func (c *Context) GetPublisher() *membership.Record {
	if record := c.Directory.GetRecord(identity.NodeID(c.highestTerm.Publisher)); record != nil && record.IsPublisher {
		return record
	}
	return c.Directory.GetPublisher()
}

// NeedsCertificate reports whether this node may accept a round only once it
// stores the round's certificate. That a publisher has the columns proves nothing.
// hasTerm is false for a round of term 0.
func (c *Context) NeedsCertificate(hasTerm bool) bool { return c.Config.IsPublisher && hasTerm }
