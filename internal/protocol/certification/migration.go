package certification

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// migrationPageRounds is the number of headers that one job reads.
	migrationPageRounds = 256
	// maxHeaderFetches is the number of failed fetches after which a header is taken to be lost.
	maxHeaderFetches = 60
)

// HeaderSource is what a Proposer needs of the headers component.
type HeaderSource interface {
	FetchRange(first round.Number, count int, onFinished func(headerCount int))
	GetFloorRound() round.Number
}

// inheritedRound is a round from before the first checkpoint.
type inheritedRound struct {
	round.ID
	// isCertified is also set for a round of term 0, which needs no certificate.
	isCertified bool
	// hasRows is false for a run of lost headers that ends with this round. They count, so
	// that readers report the loss.
	hasRows bool
}

// chainCursor is a position in a descending pass over the chain.
type chainCursor struct {
	// next is the next header to read. Bit 0 of vouched is set if a descendant vouches for it.
	next    round.ID
	vouched uint64
}

// migration computes a network's first checkpoint. That counts the rounds of earlier
// versions whose certificate a later header vouches for, or some node supplies. The
// methods of a nil migration that a Proposer calls do nothing.
type migration struct {
	context    *core.Context
	candidate  *election.Candidate
	headers    HeaderSource
	onFinished func(checkpoint.Contents)
	isStopped  bool

	cursor chainCursor
	// fetchCount counts the fetches of the header at cursor.
	fetchCount int
	// rounds is descending.
	rounds []inheritedRound
	// searches is set once rounds is complete.
	searches          []*certificateSearch
	searchesStartedAt time.Duration
}

// start reads the chain from parent, which is nil in a new network.
func (m *migration) start(parent *round.Header) {
	if parent != nil {
		m.cursor.next = parent.ID
	}
	m.readPage()
}

func (m *migration) stop() {
	if m != nil {
		m.isStopped, m.searches = true, nil
	}
}

func (m *migration) readPage() {
	cursor, isLost := m.cursor, m.fetchCount >= maxHeaderFetches
	var page []inheritedRound
	m.context.RunFunction(core.QueueRead, func(resources core.Resources) {
		if page = cursor.readRounds(resources.Store); len(page) == 0 && isLost {
			page = []inheritedRound{{ID: cursor.next}}
			cursor = chainCursor{next: findStoredRound(resources.Store, cursor.next.Number-1)}
		}
	}, func() {
		switch {
		case m.isStopped:
		case len(page) > 0:
			m.cursor, m.rounds, m.fetchCount = cursor, append(m.rounds, page...), 0
			m.candidate.RecordProgress()
			m.readPage()
		case cursor.next.Number < m.headers.GetFloorRound():
			m.startSearches()
		default:
			m.fetchHeaders()
		}
	})
}

// readRounds advances c over up to a page of stored headers.
func (c *chainCursor) readRounds(source store.Store) (page []inheritedRound) {
	for len(page) < migrationPageRounds && c.next.Number > 0 {
		header, err := source.ReadHeader(c.next)
		if err != nil {
			break
		}
		isCertified := c.vouched&1 == 1 || header.Term.IsZero()
		if !isCertified {
			_, err := source.ReadCertificate(header.ID)
			isCertified = err == nil
		}
		page = append(page, inheritedRound{ID: header.ID, isCertified: isCertified, hasRows: header.RowCount() > 0})
		c.next, c.vouched = header.GetParentID(), c.vouched>>1|header.CertifiedAncestors
	}
	return page
}

// findStoredRound returns the highest stored round of the chain up to last, or else the last pruned one.
func findStoredRound(source store.Store, last round.Number) round.ID {
	oldest, _ := source.GetBounds()
	rounds, _ := source.ListRounds(oldest, last) // An unreadable round is lost too.
	for _, stored := range slices.Backward(rounds) {
		for _, variant := range stored.Variants {
			if !variant.IsSuperseded {
				return round.ID{Number: stored.Number, Hash: variant.Hash}
			}
		}
	}
	return round.ID{Number: min(last, oldest-1)}
}

func (m *migration) fetchHeaders() {
	last := m.cursor.next.Number
	count := min(last-m.headers.GetFloorRound()+1, wire.MaxRoundsPerRequest)
	delay := min(checkPeriod, checkPeriod/16<<min(m.fetchCount, 4))
	if m.isConnected() {
		m.fetchCount++
		m.candidate.RecordProgress()
	} else {
		delay = checkPeriod
	}
	m.headers.FetchRange(last-count+1, int(count), func(int) { m.context.After(delay, m.readPage) })
}

// isConnected reports whether a failure says something about other nodes, and not about this one.
func (m *migration) isConnected() bool { return m.candidate.GetStatus().Committee.ElectionMargin >= 0 }

// buildContents returns the checkpoint at the newest certified round, which no term supersedes.
func (m *migration) buildContents() checkpoint.Contents {
	rounds := m.rounds
	for len(rounds) > 0 && !rounds[0].isCertified {
		rounds = rounds[1:]
	}
	contents := checkpoint.Contents{Round: m.cursor.next, FirstRound: m.cursor.next.Number + 1}
	var gapEnd round.Number
	for _, inherited := range slices.Backward(rounds) {
		if inherited.hasRows && !inherited.isCertified {
			gapEnd = inherited.Number
			continue
		}
		if gapEnd > contents.Round.Number {
			contents.Gaps = append(contents.Gaps, checkpoint.Gap{Previous: contents.Round, Last: gapEnd})
		}
		contents.Round = inherited.ID
	}
	contents.FirstSealedRound = contents.Round.Number + 1
	return contents.PruneGaps()
}
