package listing

import (
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// The declarations of this file let another source, such as an archive, list some of the rounds.

// RoundVisitor receives a counted round with the namespace's submissions that end in it.
type RoundVisitor = func(header *round.Header, references []round.Reference) error

// GetListedRound returns the last round that OnRound or OnLost has received. Its hash is zero if that is unknown.
func (l *Lister) GetListedRound() round.ID { return l.listed }

// ContinueAfter moves the list past the counted round id, from which the later rounds must descend.
func (l *Lister) ContinueAfter(id round.ID) {
	l.listed, l.NextRound, l.isListedUnproven, l.lastExpirableRound = id, id.Number+1, true, 0
}

// RecordVisitor receives a counted round with a result of SelectCounted, which unreadCount records of the namespace follow in it.
type RecordVisitor = func(header *round.Header, records []round.Reference, unreadCount int) error

// BuildPage returns the page that a Catalog would build from the rounds that listRounds visits, from query.After on. It ends
// at the first unread record. listed is as in GetListedRound. The error of listRounds is dropped if the page has advanced. The page is never the last.
func BuildPage(query Query, listRounds func(listed round.ID, visit RecordVisitor) error) (Page, error) {
	builder, listed := pageBuilder{query: query, page: Page{Next: query.After}}, round.ID{}
	if query.After.RemainingCount == 0 {
		listed = query.After.getLastRound()
	}
	err := listRounds(listed, func(header *round.Header, records []round.Reference, unreadCount int) error {
		if err := builder.addRecords(header, records, unreadCount); err != nil || unreadCount == 0 {
			return err
		}
		return errPageFull
	})
	if builder.page.Next == query.After {
		return Page{}, err
	}
	return builder.page, nil
}
