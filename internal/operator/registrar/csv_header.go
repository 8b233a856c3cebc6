package registrar

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// csvDelimiters is in descending preference, because a header's cell often has a comma, and hardly ever a tab.
const csvDelimiters = "\t;,"

// The names of the columns, in descending preference and without other characters than letters.
var (
	idNames        = []string{"nodeid"}
	stakeNames     = []string{"stake"}
	contactNames   = []string{"contact", "email", "emailaddress", "mail"}
	firstNameNames = []string{"firstname", "givenname"}
	lastNameNames  = []string{"lastname", "surname", "familyname", "name", "membername", "volunteername", "volunteer", "member"}
	fullNameNames  = []string{"fullname", "namefirstname", "lastnamefirstname", "surnamefirstname"}
	columnNames    = slices.Concat(idNames, stakeNames, contactNames, firstNameNames, lastNameNames, fullNameNames)
)

// csvLayout has -1 for a missing column.
type csvLayout struct {
	delimiter                            rune
	header                               csvRow
	idColumn, stakeColumn, contactColumn int
	// nameColumns are joined to one name.
	nameColumns []int
	// rows are those after the header, and minCellCount is the length of the shortest.
	rows         []csvRow
	minCellCount int
	// hasNumbersAfterStake is set if most rows have a number in the column after the stake's.
	hasNumbersAfterStake bool
}

// findLayout returns the layout of the delimiter whose header has the most known columns. headerNames is for the error.
func findLayout(text, headerNames string, isHeader func(csvLayout) bool) (best csvLayout, _ error) {
	for _, delimiter := range csvDelimiters {
		layout, isFound := findHeader(readRows(text, delimiter), delimiter, isHeader)
		order := cmp.Or(cmp.Compare(layout.countColumns(), best.countColumns()), cmp.Compare(len(layout.header.cells), len(best.header.cells)))
		// The only column of a sheet shows no delimiter. A comma in one of its values is then reported.
		if isFound && (best.delimiter == 0 || order > 0 || order == 0 && len(layout.header.cells) == 1) {
			best = layout
		}
	}
	if best.delimiter == 0 {
		return best, fmt.Errorf("no row has the column names %s; save the sheet as CSV with that header", headerNames)
	}
	if err := best.checkHeader(headerNames); err != nil {
		return best, fmt.Errorf("row %d: %w", best.header.number, err)
	}
	return best, nil
}

// findHeader returns the layout of the first row that isHeader accepts. One that may be a title counts only if no other follows.
func findHeader(rows []csvRow, delimiter rune, isHeader func(csvLayout) bool) (found csvLayout, isFound bool) {
	for index, row := range rows {
		layout := newLayout(row, delimiter)
		if !isHeader(layout) {
			continue
		}
		if layout.rows = rows[index+1:]; !isFound || !mayBeTitle(row) {
			found, isFound = layout, true
		}
		if !mayBeTitle(row) {
			break
		}
	}
	found.measureRows()
	return found, isFound
}

// mayBeTitle reports whether the only text of row is a word for the people themselves, as in "Volunteer 2027".
func mayBeTitle(row csvRow) bool {
	return len(findColumns([]string{strings.Join(row.cells, "")}, "volunteer", "member")) > 0
}

// findColumns returns the indexes of the cells whose letters spell the first of names that any does.
func findColumns(cells []string, names ...string) (indexes []int) {
	for ; len(indexes) == 0 && len(names) > 0; names = names[1:] {
		for index, cell := range cells {
			if spellsName(cell, names[0]) {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

func spellsName(cell, name string) bool {
	for _, character := range cell {
		if !unicode.IsLetter(character) {
			continue
		}
		if name == "" || unicode.ToLower(character) != rune(name[0]) {
			return false
		}
		name = name[1:]
	}
	return name == ""
}

func newLayout(row csvRow, delimiter rune) csvLayout {
	findColumn := func(names []string) int { return append(findColumns(row.cells, names...), -1)[0] }
	layout := csvLayout{
		delimiter: delimiter, header: row, idColumn: findColumn(idNames), stakeColumn: findColumn(stakeNames), contactColumn: findColumn(contactNames),
	}
	layout.nameColumns = slices.DeleteFunc([]int{findColumn(firstNameNames), findColumn(lastNameNames)}, func(column int) bool { return column < 0 })
	if column := findColumn(fullNameNames); column >= 0 {
		layout.nameColumns = []int{column}
	}
	return layout
}

func (l *csvLayout) measureRows() {
	numberCount := 0
	for index, row := range l.rows {
		if index == 0 || len(row.cells) < l.minCellCount {
			l.minCellCount = len(row.cells)
		}
		if numberPattern.MatchString(row.getCell(l.stakeColumn + 1)) {
			numberCount++
		}
	}
	l.hasNumbersAfterStake = 2*numberCount > len(l.rows)
}

// countColumns returns the number of the header's cells that have a known name.
func (l csvLayout) countColumns() (count int) {
	for _, cell := range l.header.cells {
		if isColumnName(cell) {
			count++
		}
	}
	return count
}

func isColumnName(cell string) bool { return len(findColumns([]string{cell}, columnNames...)) > 0 }

func (l csvLayout) checkHeader(headerNames string) error {
	if l.header.err != nil {
		return l.header.err
	}
	if len(findColumns(l.header.cells, idNames...)) > 1 || len(findColumns(l.header.cells, stakeNames...)) > 1 {
		return errors.New("the header has several node_id or stake columns")
	}
	preferred, _, _ := strings.Cut(csvDelimiters, string(l.delimiter))
	for _, delimiter := range preferred {
		lacksDelimiter := func(row csvRow) bool { return !strings.ContainsRune(strings.Join(row.cells, ""), delimiter) }
		if !lacksDelimiter(l.header) && !slices.ContainsFunc(l.rows, lacksDelimiter) {
			return fmt.Errorf("the header %.80q may be delimited by %q or by %q; remove one of them from it, and use the column names %s",
				strings.Join(l.header.cells, string(l.delimiter)), l.delimiter, delimiter, headerNames)
		}
	}
	return nil
}

// isRepeatedHeader reports whether row equals the header, as in sheets that were joined.
func (l csvLayout) isRepeatedHeader(row csvRow) bool {
	return row.err == nil && slices.EqualFunc(row.cells, l.header.cells, strings.EqualFold)
}
