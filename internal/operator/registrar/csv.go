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
)

const (
	maxCSVBytes       = 64 << 20
	maxReportedErrors = 20
)

// ParseMembersCSV reads members from a spreadsheet's CSV export. The header is
// the first row with a node ID column and a stake column; rows above it, empty
// rows, totals and other columns are ignored. The delimiter is a comma, semicolon or tab.
// Errors name the row as the spreadsheet numbers it.
//
// onMissingID, if not nil, receives each row whose node ID is empty, which is then no error.
func ParseMembersCSV(input io.Reader, onMissingID func(rowNumber int)) ([]membership.Member, error) {
	text, err := io.ReadAll(io.LimitReader(textfile.NewReader(input), maxCSVBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxCSVBytes {
		return nil, fmt.Errorf("the file exceeds %d bytes", maxCSVBytes)
	}
	normalized := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text))
	for _, delimiter := range ",;\t" {
		rows := readRows(normalized, delimiter)
		for index, row := range rows {
			idColumns, stakeColumns := findColumns(row.cells, "nodeid"), findColumns(row.cells, "stake")
			if len(idColumns) == 0 || len(stakeColumns) == 0 {
				continue
			}
			if row.err != nil {
				return nil, fmt.Errorf("row %d: %w", row.number, row.err)
			}
			if len(idColumns)+len(stakeColumns) > 2 {
				return nil, fmt.Errorf("row %d: the header has several node_id or stake columns", row.number)
			}
			layout := csvLayout{delimiter: delimiter, idColumn: idColumns[0], stakeColumn: stakeColumns[0], columnCount: len(row.cells)}
			return layout.parseMembers(rows[index+1:], onMissingID)
		}
	}
	return nil, errors.New("no row has the column names node_id and stake; save the sheet as CSV with that header")
}

var (
	nodeIDPattern = regexp.MustCompile(`(?i)[0-9a-f]{64}`)
	errMergedRows = errors.New(`a quotation mark (") joins this row with later ones, and a node ID is inside the quotation; remove ditto marks`)
)

type csvRow struct {
	number int
	cells  []string
	err    error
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
			cells[index] = strings.TrimSpace(cell)
		}
		if strings.Join(cells, "") != "" {
			rows = append(rows, row)
		}
	}
}

// findColumns returns the indexes of the cells whose letters spell name.
func findColumns(cells []string, name string) (indexes []int) {
	for index, cell := range cells {
		letters := strings.FieldsFunc(cell, func(character rune) bool { return !unicode.IsLetter(character) })
		if strings.EqualFold(strings.Join(letters, ""), name) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

type csvLayout struct {
	delimiter                          rune
	idColumn, stakeColumn, columnCount int
}

func (l csvLayout) parseMembers(rows []csvRow, onMissingID func(rowNumber int)) ([]membership.Member, error) {
	var members []membership.Member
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
	case len(errs) > maxReportedErrors:
		return nil, errors.Join(append(errs[:maxReportedErrors], fmt.Errorf("and %d more rows", len(errs)-maxReportedErrors))...)
	case len(errs) > 0:
		return nil, errors.Join(errs...)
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
func (l csvLayout) isTotalRow(row csvRow, members []membership.Member, isLast bool) bool {
	cells := l.padCells(row)
	if row.err != nil || slices.ContainsFunc(cells, hexPattern.MatchString) {
		return false
	}
	if slices.ContainsFunc(cells, totalLabelPattern.MatchString) {
		return true
	}
	if !isLast || len(members) < 2 {
		return false
	}
	stake, err := parseStake(cells[l.stakeColumn], l.delimiter)
	var sum uint64
	for _, member := range members {
		sum += member.Stake
	}
	return err == nil && stake == sum && sum > 0
}

// lacksNodeID is false for a row whose node ID may be in another column.
func (l csvLayout) lacksNodeID(row csvRow) bool {
	return row.err == nil && l.padCells(row)[l.idColumn] == "" && !slices.ContainsFunc(row.cells, hexPattern.MatchString)
}

// padCells returns the cells of row, with at least as many as the header has.
func (l csvLayout) padCells(row csvRow) []string {
	return slices.Concat(row.cells, make([]string, max(0, l.columnCount-len(row.cells))))
}

func (l csvLayout) parseMember(row csvRow) (member membership.Member, err error) {
	if row.err != nil {
		return member, row.err
	}
	if len(row.cells) > l.columnCount && strings.Join(row.cells[l.columnCount:], "") != "" {
		return member, fmt.Errorf("%d cells exceed the header's %d; quote a value that contains %q", len(row.cells), l.columnCount, l.delimiter)
	}
	cells := l.padCells(row)
	if err := member.NodeID.UnmarshalText([]byte(cells[l.idColumn])); err != nil {
		return member, fmt.Errorf("node_id %w", err)
	}
	member.Stake, err = parseStake(cells[l.stakeColumn], l.delimiter)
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
