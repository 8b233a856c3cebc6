package registrar

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/operator/roster"
)

// InviteeSheet is a sheet of volunteers to invite.
type InviteeSheet struct {
	Invitees []roster.Invitation
	// HasStakes is false without a stake column.
	HasStakes bool
	// RowsWithNodeID are not invited.
	RowsWithNodeID []uint64
}

// ParseInviteesCSV is ParseMembersCSV for a sheet that needs only a name column. defaultStake applies if it has no stake column.
func ParseInviteesCSV(input io.Reader, defaultStake uint64) (InviteeSheet, error) {
	layout, rows, err := readSheet(input, "name, and optionally email and stake", func(layout csvLayout) bool { return len(layout.nameColumns) > 0 })
	if err != nil {
		return InviteeSheet{}, err
	}
	sheet, rowNumbers := InviteeSheet{HasStakes: layout.stakeColumn >= 0}, map[roster.Person]int{}
	var errs []error
	for _, row := range rows {
		if row.err == nil && nodeIDPattern.MatchString(row.getCell(layout.idColumn)) {
			sheet.RowsWithNodeID = append(sheet.RowsWithNodeID, uint64(row.number))
			continue
		}
		isTotal := row.getCell(layout.contactColumn) == "" && slices.ContainsFunc(row.cells, totalLabelPattern.MatchString)
		if row.err == nil && (isTotal || slices.Equal(row.cells, layout.header)) {
			continue
		}
		invitee, err := layout.parseInvitee(row, defaultStake)
		if first, isRepeated := rowNumbers[invitee.Person]; err == nil && isRepeated {
			err = fmt.Errorf("%q is already in row %d; give each node another name or e-mail address", invitee.Name, first)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("row %d: %w", row.number, err))
			continue
		}
		sheet.Invitees, rowNumbers[invitee.Person] = append(sheet.Invitees, invitee), row.number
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
	case invitee.IsMisdecoded():
		return invitee, fmt.Errorf("%q is not Unicode text; save the sheet as CSV UTF-8", invitee.Name)
	case l.stakeColumn >= 0:
		invitee.Stake, err = parseStake(row.getCell(l.stakeColumn), l.delimiter)
	}
	return invitee, err
}
