package roster

import (
	"encoding/csv"
	"io"
	"regexp"
	"strings"
)

// convertedPattern matches the cells that a spreadsheet may take for a formula, a number, a date or a
// truth value: all that do not start with a letter, apart from hexadecimal IDs, and some that do.
var convertedPattern = regexp.MustCompile(`(?i)^([^\pL0]|0[^x]|0$|(true|false)$|\pL{3,9}[-./ ]*\d[-\d./, ]*$)`)

// QuoteCell returns text after an apostrophe if a spreadsheet would convert or evaluate it.
func QuoteCell(text string) string {
	if convertedPattern.MatchString(text) {
		return "'" + text
	}
	return text
}

// UnquoteCell is the inverse of QuoteCell.
func UnquoteCell(cell string) string {
	if text, isQuoted := strings.CutPrefix(cell, "'"); isQuoted && QuoteCell(text) != text {
		return text
	}
	return cell
}

// WriteCSV writes rows after a byte order mark, without which Excel misreads UTF-8. The caller applies QuoteCell to free text.
func WriteCSV(output io.Writer, rows [][]string) error {
	if _, err := io.WriteString(output, "\ufeff"); err != nil {
		return err
	}
	writer := csv.NewWriter(output)
	writer.UseCRLF = true
	return writer.WriteAll(rows)
}
