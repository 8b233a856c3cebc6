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
	csvDelimiters     = ",;\t"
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
	layout, rows, err := readSheet(input, "node_id and stake", func(layout csvLayout) bool { return layout.idColumn >= 0 && layout.stakeColumn >= 0 })
	if err != nil {
		return nil, err
	}
	return layout.parseMembers(rows, onMissingID)
}

// readSheet returns the layout of the first row that isHeader accepts, and the rows after it. headerNames is for the error.
func readSheet(input io.Reader, headerNames string, isHeader func(csvLayout) bool) (csvLayout, []csvRow, error) {
	text, err := io.ReadAll(io.LimitReader(textfile.NewReader(input), maxCSVBytes+1))
	if err != nil {
		return csvLayout{}, nil, err
	}
	if len(text) > maxCSVBytes {
		return csvLayout{}, nil, fmt.Errorf("the file exceeds %d bytes", maxCSVBytes)
	}
	normalized := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text))
	for _, delimiter := range csvDelimiters {
		rows := readRows(normalized, delimiter)
		for index, row := range rows {
			if layout, err := newLayout(row, delimiter); isHeader(layout) {
				return layout, rows[index+1:], err
			}
		}
	}
	return csvLayout{}, nil, fmt.Errorf("no row has the column names %s; save the sheet as CSV with that header", headerNames)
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

// findColumns returns the indexes of the cells whose letters spell the first of names that any does.
func findColumns(cells []string, names ...string) (indexes []int) {
	for ; len(indexes) == 0 && len(names) > 0; names = names[1:] {
		for index, cell := range cells {
			letters := strings.FieldsFunc(cell, func(character rune) bool { return !unicode.IsLetter(character) })
			if strings.EqualFold(strings.Join(letters, ""), names[0]) && !strings.ContainsAny(cell, csvDelimiters) {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

// csvLayout has -1 for a missing column.
type csvLayout struct {
	delimiter                            rune
	header                               []string
	idColumn, stakeColumn, contactColumn int
	// nameColumns are joined to one name.
	nameColumns []int
}

// newLayout also returns the layout with an error, which matters only if row is the header.
func newLayout(row csvRow, delimiter rune) (csvLayout, error) {
	findColumn := func(names ...string) int { return append(findColumns(row.cells, names...), -1)[0] }
	layout := csvLayout{
		delimiter: delimiter, header: row.cells, idColumn: findColumn("nodeid"), stakeColumn: findColumn("stake"),
		contactColumn: findColumn("contact", "email", "emailaddress", "mail"),
	}
	layout.nameColumns = slices.DeleteFunc([]int{
		findColumn("firstname", "givenname"), findColumn("lastname", "surname", "familyname", "name", "membername", "volunteername", "volunteer", "member"),
	}, func(column int) bool { return column < 0 })
	if column := findColumn("fullname"); column >= 0 {
		layout.nameColumns = []int{column}
	}
	if row.err != nil {
		return layout, fmt.Errorf("row %d: %w", row.number, row.err)
	}
	if len(findColumns(row.cells, "nodeid")) > 1 || len(findColumns(row.cells, "stake")) > 1 {
		return layout, fmt.Errorf("row %d: the header has several node_id or stake columns", row.number)
	}
	return layout, nil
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

// checkRow fails if the cells of row may not be those of the header's columns.
func (l csvLayout) checkRow(row csvRow) error {
	if row.err == nil && len(row.cells) > len(l.header) && strings.Join(row.cells[len(l.header):], "") != "" {
		return fmt.Errorf("%d cells exceed the header's %d; quote a value that contains %q", len(row.cells), len(l.header), l.delimiter)
	}
	return row.err
}

// joinRowErrors reports up to maxReportedErrors.
func joinRowErrors(errs []error) error {
	if len(errs) > maxReportedErrors {
		errs = append(errs[:maxReportedErrors], fmt.Errorf("and %d more rows", len(errs)-maxReportedErrors))
	}
	return errors.Join(errs...)
}

func (l csvLayout) parseMembers(rows []csvRow, onMissingID func(rowNumber int)) ([]SheetMember, error) {
	var members []SheetMember
	var errs []error
	rowNumbers := map[identity.NodeID]int{}
	for index, row := range rows {
		if l.isTotalRow(row, members, index == len(rows)-1) {
			continue
		}
		if onMissingID != nil && l.lacksNodeID(row) {
			onMissingID(row.number)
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

// isTotalRow reports whether a row without a node ID is labeled as a total or, in
// any language, is the last one and holds the sum of the stakes of members.
func (l csvLayout) isTotalRow(row csvRow, members []SheetMember, isLast bool) bool {
	cells := row.cells
	if row.err != nil || slices.ContainsFunc(cells, hexPattern.MatchString) {
		return false
	}
	if slices.ContainsFunc(cells, totalLabelPattern.MatchString) {
		return true
	}
	if !isLast || len(members) < 2 {
		return false
	}
	stake, err := parseStake(row.getCell(l.stakeColumn), l.delimiter)
	var sum uint64
	for _, member := range members {
		sum += member.Stake
	}
	return err == nil && stake == sum && sum > 0
}

// lacksNodeID is false for a row whose node ID may be in another column.
func (l csvLayout) lacksNodeID(row csvRow) bool {
	return row.err == nil && row.getCell(l.idColumn) == "" && !slices.ContainsFunc(row.cells, hexPattern.MatchString)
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
