package registrar

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/cobalt-relay/colonnade/internal/base/textfile"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/operator/roster"
)

const (
	maxCSVBytes       = 64 << 20
	maxReportedErrors = 20
)

// SheetMember is one row of a sheet of members.
type SheetMember struct {
	membership.Member
	roster.Person
}

// ParseMembersCSV reads members from a spreadsheet's CSV export. The header is
// the first row with a node ID column and a stake column; rows above it, empty
// rows, totals and columns other than the name and the contact are ignored. The delimiter is a comma, semicolon or tab.
// Errors name the row as the spreadsheet numbers it.
//
// onMissingID, if not nil, receives each row whose node ID is empty, which is then no error.
func ParseMembersCSV(input io.Reader, onMissingID func(rowNumber int)) ([]SheetMember, error) {
	layout, err := readSheet(input, "node_id and stake", func(layout csvLayout) bool { return layout.idColumn >= 0 && layout.stakeColumn >= 0 })
	if err != nil {
		return nil, err
	}
	return layout.parseMembers(onMissingID)
}

// readSheet is findLayout for the text of input.
func readSheet(input io.Reader, headerNames string, isHeader func(csvLayout) bool) (csvLayout, error) {
	text, err := io.ReadAll(io.LimitReader(textfile.NewReader(input), maxCSVBytes+1))
	if err != nil {
		return csvLayout{}, err
	}
	if len(text) > maxCSVBytes {
		return csvLayout{}, fmt.Errorf("the file exceeds %d bytes", maxCSVBytes)
	}
	return findLayout(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), headerNames, isHeader)
}

var (
	nodeIDPattern = regexp.MustCompile(`(?i)[0-9a-f]{64}`)
	errMergedRows = errors.New(`a quotation mark (") joins this row with later ones, and a node ID is inside the quotation; remove ditto marks`)
)

type csvRow struct {
	number int
	cells  []string
	err    error
	// hasDittoMarks is set if a cell of several lines starts and ends at a cell boundary, as two lone quotation marks give.
	hasDittoMarks bool
}

// readRows returns the rows that are not empty.
func readRows(text string, delimiter rune) (rows []csvRow) {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
	embeddedLineCount := 0 // Line breaks inside cells do not start a row.
	for {
		cells, err := reader.Read()
		if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			rows = append(rows, csvRow{number: parseError.StartLine - embeddedLineCount, err: parseError.Err})
			continue
		} else if err != nil {
			return rows
		}
		line, _ := reader.FieldPos(0)
		row := csvRow{number: line - embeddedLineCount, cells: cells}
		for index, cell := range cells {
			embeddedLineCount += strings.Count(cell, "\n")
			if strings.Contains(cell, "\n") && strings.ContainsRune(cell, delimiter) && nodeIDPattern.MatchString(cell) {
				row.err = errMergedRows
			}
			if boundaries := string(delimiter) + "\n"; strings.Contains(cell, "\n") && strings.ContainsRune(cell, delimiter) {
				row.hasDittoMarks = row.hasDittoMarks || strings.ContainsAny(cell[:1], boundaries) && strings.ContainsAny(cell[len(cell)-1:], boundaries)
			}
			cells[index] = strings.TrimSpace(cell)
		}
		if strings.Join(cells, "") != "" {
			rows = append(rows, row)
		}
	}
}

// getCell returns "" for a missing column or cell.
func (r csvRow) getCell(column int) string {
	if column < 0 || column >= len(r.cells) {
		return ""
	}
	return r.cells[column]
}

// getPerson returns the name and the contact of row.
func (l csvLayout) getPerson(row csvRow) roster.Person {
	var parts []string
	for _, column := range l.nameColumns {
		parts = append(parts, roster.UnquoteCell(row.getCell(column)))
	}
	return roster.NewPerson(strings.Join(parts, " "), roster.UnquoteCell(row.getCell(l.contactColumn)))
}

var (
	numberPattern = regexp.MustCompile(`^\d+(\.\d+)?$`)
	// splitStakePattern matches two cells, joined by a comma, that may be the first digit groups of one number.
	splitStakePattern = regexp.MustCompile(`^\+?[1-9]\d{0,2},\d{3}(\.0+)?$`)
)

// checkRow fails if the cells of row may not be those of the header's columns.
func (l csvLayout) checkRow(row csvRow) error {
	columnCount := len(l.header.cells)
	isLong := len(row.cells) > columnCount
	switch {
	case row.err != nil:
		return row.err
	case isLong && l.mayBeShifted(row):
		return fmt.Errorf("%d cells exceed the header's %d in %.120q; quote a value that contains %q",
			len(row.cells), columnCount, strings.Join(row.cells, string(l.delimiter)), l.delimiter)
	case l.delimiter != ',' || l.stakeColumn < 0:
		return nil
	}
	// A row that was typed may omit its empty last cells, so that a split stake adds no cell.
	next := row.getCell(l.stakeColumn + 1)
	stake := row.getCell(l.stakeColumn) + "," + next
	if splitStakePattern.MatchString(stake) && (isLong || next[0] == '0' || !l.hasNumbersAfterStake || l.minCellCount < columnCount) {
		return fmt.Errorf("%q may be one stake or two cells; write the stake with digits only, or make it the last column", stake)
	}
	return nil
}

// mayBeShifted reports whether an unquoted delimiter may have moved the cells of row, which has more than the header.
// That leaves the excess cells empty if the last column is. A delimiter at the end of every row does so too.
func (l csvLayout) mayBeShifted(row csvRow) bool {
	isAddress := func(cell string) bool { return strings.Contains(cell, "@") }
	switch {
	case strings.Join(row.cells[len(l.header.cells):], "") != "":
		return true
	case isAddress(row.getCell(l.contactColumn)) || nodeIDPattern.MatchString(row.getCell(l.idColumn)):
		return false
	}
	return l.delimiter == ',' && len(row.cells) > l.minCellCount || l.contactColumn >= 0 && isAddress(row.getCell(l.contactColumn+1))
}

// joinRowErrors reports up to maxReportedErrors.
func joinRowErrors(errs []error) error {
	if len(errs) > maxReportedErrors {
		errs = append(errs[:maxReportedErrors], fmt.Errorf("and %d more rows", len(errs)-maxReportedErrors))
	}
	return errors.Join(errs...)
}

func (l csvLayout) parseMembers(onMissingID func(rowNumber int)) ([]SheetMember, error) {
	var members []SheetMember
	var errs []error
	rowNumbers := map[identity.NodeID]int{}
	var stakeSum uint64
	for _, row := range l.rows {
		hasNoID := row.err == nil && !slices.ContainsFunc(row.cells, hexPattern.MatchString) // It may be in another column.
		switch {
		case l.isRepeatedHeader(row), hasNoID && l.isLabeledTotal(row):
			continue
		case hasNoID && onMissingID != nil && row.getCell(l.idColumn) == "":
			onMissingID(row.number)
			continue
		case hasNoID && l.mayBeTotal(row, len(members), stakeSum):
			continue
		}
		member, err := l.parseMember(row)
		if first, isRepeated := rowNumbers[member.NodeID]; err == nil && isRepeated {
			err = fmt.Errorf("node %s is already in row %d", member.NodeID, first)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("row %d: %w", row.number, err))
			continue
		}
		members, rowNumbers[member.NodeID] = append(members, member), row.number
		stakeSum += member.Stake
	}
	switch {
	case len(errs) > 0:
		return nil, joinRowErrors(errs)
	case len(members) == 0:
		return nil, errors.New("no member follows the header")
	}
	return members, nil
}

var (
	// hexPattern matches a node ID, even a mistyped one.
	hexPattern        = regexp.MustCompile(`(?i)0x|[0-9a-f]{16}`)
	totalLabelPattern = regexp.MustCompile(`(?i)^((grand |sub-?)?totals?( stakes?)?|sum)( \(.*\))?:?$`)
)

// isLabeledTotal reports whether row has the label of a total, and names no person besides.
func (l csvLayout) isLabeledTotal(row csvRow) bool {
	for _, column := range append([]int{l.contactColumn}, l.nameColumns...) {
		if cell := row.getCell(column); strings.ContainsFunc(cell, unicode.IsLetter) && !totalLabelPattern.MatchString(cell) {
			return false
		}
	}
	return row.err == nil && slices.ContainsFunc(row.cells, totalLabelPattern.MatchString)
}

// mayBeTotal reports whether row, in any language, is the last one and has stakeSum, that of the earlierCount rows before it.
func (l csvLayout) mayBeTotal(row csvRow, earlierCount int, stakeSum uint64) bool {
	if row.number != l.rows[len(l.rows)-1].number || earlierCount < 2 {
		return false
	}
	stake, err := parseStake(row.getCell(l.stakeColumn), l.delimiter)
	return err == nil && stake == stakeSum && stake > 0
}

func (l csvLayout) parseMember(row csvRow) (member SheetMember, err error) {
	if err := l.checkRow(row); err != nil {
		return member, err
	}
	if err := member.NodeID.UnmarshalText([]byte(row.getCell(l.idColumn))); err != nil {
		return member, fmt.Errorf("node_id %w", err)
	}
	member.Person = l.getPerson(row)
	member.Stake, err = parseStake(row.getCell(l.stakeColumn), l.delimiter)
	return member, err
}

// stakePattern matches a whole number, with optional digit groups and zero decimals.
var stakePattern = regexp.MustCompile(`^\+?(\d+|[1-9]\d{0,2}(?:(?:,\d{3})+|(?:\.\d{3})+|(?:['’\p{Zs}]\d{3})+))(?:[.,](?:0{1,2}|0{4,}))?$`)

// ambiguousStakePattern matches what is a thousands separator in some locales
// and a decimal mark in others.
var ambiguousStakePattern = regexp.MustCompile(`^\+?\d+[.,]\d{3}$`)

func parseStake(text string, delimiter rune) (uint64, error) {
	// Locales with a decimal comma do not delimit by comma.
	if ambiguousStakePattern.MatchString(text) && (delimiter != ',' || !strings.Contains(text, ",")) {
		return 0, fmt.Errorf("stake %q may have a thousands separator or a decimal mark; write it with digits only", text)
	}
	if match := stakePattern.FindStringSubmatch(text); match != nil {
		digits := strings.FieldsFunc(match[1], func(character rune) bool { return character < '0' || character > '9' })
		if stake, err := strconv.ParseUint(strings.Join(digits, ""), 10, 63); err == nil {
			return stake, nil
		}
	}
	return 0, fmt.Errorf("stake %.40q is not a whole number from 0 to %d, without an exponent or unit", text, uint64(membership.MaxStake))
}
