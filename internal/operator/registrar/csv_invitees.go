package registrar

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/cobalt-relay/colonnade/internal/operator/roster"
)

// separatorPattern matches a row of dashes or the like.
var separatorPattern = regexp.MustCompile(`^[[:punct:] ]+$`)

// InviteeSheet is a sheet of volunteers to invite.
type InviteeSheet struct {
	Invitees []roster.Invitation
	// HasStakes is false without a stake column.
	HasStakes bool
	// RowsWithNodeID and TotalRows are not invited.
	RowsWithNodeID, TotalRows []uint64
}

// ParseInviteesCSV is ParseMembersCSV for a sheet that needs only a name column. defaultStake applies if it has no stake column.
func ParseInviteesCSV(input io.Reader, defaultStake uint64) (InviteeSheet, error) {
	layout, err := readSheet(input, "name, and optionally email and stake", func(layout csvLayout) bool { return len(layout.nameColumns) > 0 })
	if err != nil {
		return InviteeSheet{}, err
	}
	sheet, rowNumbers := InviteeSheet{HasStakes: layout.stakeColumn >= 0}, map[roster.Person]int{}
	var errs []error
	var stakeSum uint64
	for _, row := range layout.rows {
		earlierSum := stakeSum
		if layout.isLabeledTotal(row) {
			sheet.TotalRows = append(sheet.TotalRows, uint64(row.number))
			continue
		}
		stake, _ := parseStake(row.getCell(layout.stakeColumn), layout.delimiter) // parseInvitee reports an error.
		stakeSum += stake
		if row.err == nil && nodeIDPattern.MatchString(row.getCell(layout.idColumn)) {
			sheet.RowsWithNodeID = append(sheet.RowsWithNodeID, uint64(row.number))
			continue
		}
		if layout.isRepeatedHeader(row) {
			continue
		}
		invitee, err := layout.parseInvitee(row, defaultStake)
		switch first, isRepeated := rowNumbers[invitee.FoldCase()]; {
		case err != nil:
		case isRepeated:
			err = fmt.Errorf("%q is already in row %d; give each node another name or e-mail address", invitee.Name, first)
		case !strings.Contains(invitee.Contact, "@") && layout.mayBeTotal(row, len(sheet.Invitees)+len(sheet.RowsWithNodeID), earlierSum):
			err = fmt.Errorf("%q has the sum of the other stakes, %d; delete the row if it is a total, and otherwise move it up", invitee.Name, stake)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("row %d: %w", row.number, err))
			continue
		}
		sheet.Invitees, rowNumbers[invitee.FoldCase()] = append(sheet.Invitees, invitee), row.number
	}
	if len(errs) == 0 && len(sheet.Invitees)+len(sheet.RowsWithNodeID) == 0 {
		return sheet, errors.New("no volunteer follows the header")
	}
	return sheet, joinRowErrors(errs)
}

func (l csvLayout) parseInvitee(row csvRow, defaultStake uint64) (invitee roster.Invitation, err error) {
	if err := l.checkRow(row); err != nil {
		return invitee, err
	}
	invitee = roster.Invitation{Person: l.getPerson(row), Stake: defaultStake}
	switch {
	case row.hasDittoMarks:
		return invitee, errors.New(`a quotation mark (") joins this row with later ones; remove ditto marks`)
	case invitee.Name == "":
		return invitee, errors.New("the name is empty")
	case separatorPattern.MatchString(invitee.Name):
		return invitee, fmt.Errorf("the name %q has no letter or digit; delete the row if it names nobody", invitee.Name)
	case !strings.ContainsFunc(invitee.Name, unicode.IsDigit) && // "Volunteer 2" is a name.
		!slices.ContainsFunc(l.nameColumns, func(column int) bool { return !isColumnName(row.getCell(column)) }):
		return invitee, fmt.Errorf("%q is a column name, but row %d is the header; delete one of the two rows", invitee.Name, l.header.number)
	case invitee.IsMisdecoded():
		return invitee, fmt.Errorf("%q is not Unicode text; save the sheet as CSV UTF-8", invitee.Name)
	case l.stakeColumn >= 0:
		invitee.Stake, err = parseStake(row.getCell(l.stakeColumn), l.delimiter)
	}
	return invitee, err
}
