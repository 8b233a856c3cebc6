package seal

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// minOfferAllowance keeps the offers of a small network, such as its full-custody nodes, within the allowance.
const minOfferAllowance = 8

// Tally counts the signers of one round against a directory. The custodians of a column are
// the nodes that advertise it for that round, reachable or not, and include the publishers.
// The ordinary ones are neither full-custody nodes nor publishers.
//
// Members choose their offers, so a few could make up half of every column and withhold their signatures.
// Therefore a column has an allowance for offers: a third of the mean number of assigned custodians, and
// at least minOfferAllowance. A column also has a majority if its assigned signers outnumber its other
// assigned custodians by more than the allowance. That is a majority of all its custodians while
// its offers fit the allowance, and no offer can prevent it.
type Tally struct {
	number        round.Number
	assignment    membership.Assignment
	allowance     int
	ordinary, all signerCounts
	// absentCount bounds the registered members that the directory lacks.
	absentCount int
}

type signerCounts struct {
	custodians, signers custody.Coverage
	// assigned counts the members to which the registry assigns a column, and assignedSigners the signers among them.
	assigned, assignedSigners custody.Coverage
}

func (c *signerCounts) addCustodian(advertised, assigned round.ColumnSet, delta int) {
	c.custodians.Add(advertised, delta)
	c.assigned.Add(assigned, delta)
}

func (c *signerCounts) addSigner(signed, assigned round.ColumnSet, delta int) {
	c.signers.Add(signed, delta)
	c.assignedSigners.Add(signed.Intersect(assigned), delta)
}

// getMargin returns the number of a column's signers beyond a majority of its custodians.
func (c *signerCounts) getMargin(column, allowance int) int {
	return max(c.signers[column]-membership.GetQuorum(c.custodians[column]),
		c.assignedSigners[column]-membership.GetQuorum(c.assigned[column]+allowance))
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
func CountSigners(
	directory *membership.Directory, assignment membership.Assignment, number round.Number, hasSigned func(*membership.Record) bool,
) Outcome {
	tally := NewSignedTally(directory, assignment, number)
	tally.RemoveSigners(directory, func(record *membership.Record) bool { return !hasSigned(record) })
	return tally.GetOutcome()
}

// NewTally returns a tally without signers.
func NewTally(directory *membership.Directory, assignment membership.Assignment, number round.Number) *Tally {
	return newTally(directory, assignment, number, false)
}

// NewSignedTally returns a tally in which every node of directory has signed all the columns that it advertises.
func NewSignedTally(directory *membership.Directory, assignment membership.Assignment, number round.Number) *Tally {
	return newTally(directory, assignment, number, true)
}

func newTally(directory *membership.Directory, assignment membership.Assignment, number round.Number, isSigned bool) *Tally {
	t := &Tally{number: number, assignment: assignment, absentCount: membership.MaxMemberCount}
	if assignment.Registry != nil {
		t.absentCount = len(assignment.Registry.ListMembers())
	}
	t.absentCount = max(0, t.absentCount-len(directory.ListRecords()))
	// The usual members add the same to every count, and are what remains of the directory's lists.
	var usual custody.Coverage
	for column := range usual {
		usual[column] = len(directory.ListCustodians(column))
	}
	for record := range assignment.ListUnusual(directory) {
		if isOrdinary(record) {
			usual.Add(record.Columns, -1)
		}
		assigned := assignment.GetColumns(record)
		if t.countCustodian(record, assigned, 1); isSigned {
			t.countSigner(record, round.AllColumns(), assigned, 1)
		}
	}
	for _, counts := range []*signerCounts{&t.all, &t.ordinary} {
		for column, count := range usual {
			counts.custodians[column] += count
			counts.assigned[column] += count
			if isSigned {
				counts.signers[column] += count
				counts.assignedSigners[column] += count
			}
		}
	}
	assignedCount := 0
	for _, count := range t.all.assigned {
		assignedCount += count
	}
	t.allowance = max(minOfferAllowance, assignedCount/round.ColumnCount/3)
	return t
}

// RemoveCustodian leaves out a node of the tally's directory that is no signer.
func (t *Tally) RemoveCustodian(record *membership.Record) {
	t.countCustodian(record, t.assignment.GetColumns(record), -1)
}

// RemoveSigners undoes NewSignedTally for the nodes of its directory for which isRemoved returns true.
func (t *Tally) RemoveSigners(directory *membership.Directory, isRemoved func(*membership.Record) bool) {
	for _, record := range directory.ListRecords() {
		if isRemoved(record) {
			t.countSigner(record, round.AllColumns(), t.assignment.GetColumns(record), -1)
		}
	}
}

// WithUnknownCustodians returns a copy of t with count further ordinary members, whose records
// the directory lacks or has in an older version. They may advertise any column, and are no signers.
func (t *Tally) WithUnknownCustodians(count int) *Tally {
	extended := *t
	for _, counts := range []*signerCounts{&extended.all, &extended.ordinary} {
		counts.custodians.Add(round.AllColumns(), count)
		counts.assigned.Add(round.AllColumns(), min(count, t.absentCount)) // No newer record changes an assignment.
	}
	return &extended
}

// GetOfferExcess returns the allowance, and how far the offers of the column with the most exceed it.
// excess is 0 if they do not, or if the network is so small that only the majority of all custodians seals.
func (t *Tally) GetOfferExcess() (allowance, excess int) {
	for column, assignedCount := range t.all.assigned {
		if assignedCount > t.allowance {
			excess = max(excess, t.all.custodians[column]-assignedCount-t.allowance)
		}
	}
	return t.allowance, excess
}

func (t *Tally) countCustodian(record *membership.Record, assigned round.ColumnSet, delta int) {
	advertised := record.GetColumns(t.number)
	t.all.addCustodian(advertised, assigned, delta)
	if isOrdinary(record) {
		t.ordinary.addCustodian(advertised, assigned, delta)
	}
}

func isOrdinary(record *membership.Record) bool {
	return !record.IsPublisher && !record.IsFullCustody()
}

// AddSigner counts record, which is of the tally's directory, as a signer of those of columns
// that it advertises. No column may be added twice for one node.
func (t *Tally) AddSigner(record *membership.Record, columns round.ColumnSet) {
	t.countSigner(record, columns, t.assignment.GetColumns(record), 1)
}

func (t *Tally) countSigner(record *membership.Record, columns, assigned round.ColumnSet, delta int) {
	columns = columns.Intersect(record.GetColumns(t.number))
	t.all.addSigner(columns, assigned, delta)
	if isOrdinary(record) {
		t.ordinary.addSigner(columns, assigned, delta)
	}
}

// GetOutcome applies the rule to the signers so far.
func (t *Tally) GetOutcome() (outcome Outcome) {
	for column, ordinaryCount := range t.ordinary.custodians {
		if ordinaryCount > 0 {
			outcome.Covered.Add(column)
		}
		switch {
		case t.all.getMargin(column, t.allowance) < 0:
		case t.ordinary.getMargin(column, t.allowance) < 0:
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
		margins[column] = t.all.getMargin(column, t.allowance)
	}
	slices.Sort(margins[:])
	return margins[round.ColumnCount-round.DataColumnCount]
}
