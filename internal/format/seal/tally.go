package seal

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Tally counts the signers of one round against a directory. The custodians of a column are
// the nodes that advertise it for that round, reachable or not, and include the publishers.
// The ordinary ones are neither full-custody nodes nor publishers.
type Tally struct {
	number        round.Number
	ordinary, all signerCounts
}

type signerCounts struct{ custodians, signers custody.Coverage }

// getMargin returns the number of a column's signers beyond a majority of its custodians.
func (c *signerCounts) getMargin(column int) int {
	return c.signers[column] - membership.GetQuorum(c.custodians[column])
}

// Outcome is the result of a Tally.
type Outcome struct {
	// Held are the columns that a signer still has after any half of their custodians is lost. More
	// than half of their ordinary custodians have signed, and more than half of all their custodians.
	Held round.ColumnSet
	// Reduced are the other columns for which more than half of all custodians have signed.
	Reduced round.ColumnSet
	// Covered are the columns that have an ordinary custodian.
	Covered round.ColumnSet
}

// CountColumns returns the number of columns that count toward a seal.
func (o Outcome) CountColumns() int { return o.Held.Len() + o.Reduced.Len() }

// CanSeal reports whether the signers justify a seal.
func (o Outcome) CanSeal() bool { return o.CountColumns() >= round.DataColumnCount }

// IsDurabilityReduced reports whether a seal would depend on the Reduced columns.
func (o Outcome) IsDurabilityReduced() bool { return o.Held.Len() < round.DataColumnCount }

// CountSigners returns the outcome for round number if exactly the nodes for which hasSigned
// returns true attest all the columns that they advertise.
func CountSigners(directory *membership.Directory, number round.Number, hasSigned func(*membership.Record) bool) Outcome {
	tally := NewSignedTally(directory, number)
	tally.RemoveSigners(directory, func(record *membership.Record) bool { return !hasSigned(record) })
	return tally.GetOutcome()
}

// NewTally returns a tally without signers.
func NewTally(directory *membership.Directory, number round.Number) *Tally {
	t := NewSignedTally(directory, number)
	t.all.signers, t.ordinary.signers = custody.Coverage{}, custody.Coverage{}
	return t
}

// NewSignedTally returns a tally in which every node of directory has signed all the columns that it advertises.
func NewSignedTally(directory *membership.Directory, number round.Number) *Tally {
	t := &Tally{number: number}
	// The members with the minimum add the same to every count, and are what remains of the directory's lists.
	for column := range t.ordinary.custodians {
		t.ordinary.custodians[column] = len(directory.ListCustodians(column))
	}
	for _, record := range directory.ListAboveMinimum() {
		if isOrdinary(record) {
			t.ordinary.custodians.Add(record.Columns, -1)
		}
	}
	t.all.custodians = t.ordinary.custodians
	for _, record := range directory.ListAboveMinimum() {
		t.countCustodian(record, 1)
	}
	t.all.signers, t.ordinary.signers = t.all.custodians, t.ordinary.custodians
	return t
}

// RemoveCustodian leaves out a node of the tally's directory that is no signer.
func (t *Tally) RemoveCustodian(record *membership.Record) { t.countCustodian(record, -1) }

// RemoveSigners undoes NewSignedTally for the nodes of its directory for which isRemoved returns true.
func (t *Tally) RemoveSigners(directory *membership.Directory, isRemoved func(*membership.Record) bool) {
	for _, record := range directory.ListRecords() {
		if isRemoved(record) {
			t.countSigner(record, round.AllColumns(), -1)
		}
	}
}

// WithUnknownCustodians returns a copy of t with count further ordinary members, whose records
// the directory lacks or has in an older version. They may advertise any column, and are no signers.
func (t *Tally) WithUnknownCustodians(count int) *Tally {
	extended := *t
	extended.all.custodians.Add(round.AllColumns(), count)
	extended.ordinary.custodians.Add(round.AllColumns(), count)
	return &extended
}

func (t *Tally) countCustodian(record *membership.Record, delta int) {
	columns := record.GetColumns(t.number)
	t.all.custodians.Add(columns, delta)
	if isOrdinary(record) {
		t.ordinary.custodians.Add(columns, delta)
	}
}

func isOrdinary(record *membership.Record) bool {
	return !record.IsPublisher && !record.IsFullCustody()
}

// AddSigner counts record, which is of the tally's directory, as a signer of those of columns
// that it advertises. No column may be added twice for one node.
func (t *Tally) AddSigner(record *membership.Record, columns round.ColumnSet) {
	t.countSigner(record, columns, 1)
}

func (t *Tally) countSigner(record *membership.Record, columns round.ColumnSet, delta int) {
	columns = columns.Intersect(record.GetColumns(t.number))
	t.all.signers.Add(columns, delta)
	if isOrdinary(record) {
		t.ordinary.signers.Add(columns, delta)
	}
}

// GetOutcome applies the rule to the signers so far.
func (t *Tally) GetOutcome() (outcome Outcome) {
	for column, ordinaryCount := range t.ordinary.custodians {
		if ordinaryCount > 0 {
			outcome.Covered.Add(column)
		}
		switch {
		case t.all.getMargin(column) < 0:
		case t.ordinary.getMargin(column) < 0:
			outcome.Reduced.Add(column)
		default:
			outcome.Held.Add(column)
		}
	}
	return outcome
}

// GetMargin returns how many of the signers a seal could do without, whichever they are.
// It is a lower bound, and negative unless the outcome can seal.
func (t *Tally) GetMargin() int {
	var margins custody.Coverage
	for column := range margins {
		margins[column] = t.all.getMargin(column)
	}
	slices.Sort(margins[:])
	return margins[round.ColumnCount-round.DataColumnCount]
}
