package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/cobalt-relay/colonnade/internal/base/textfile"
)

// Load reads and validates a scenario file. Its errors start with "PATH:LINE: ".
func Load(path string) (*File, error) {
	text, err := textfile.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	if len(bytes.TrimSpace(text)) == 0 {
		return nil, fmt.Errorf("scenario %s is empty", path)
	}
	return Parse(path, text)
}

// Parse is Load for text in memory. path names the scenario and its errors.
func Parse(path string, text []byte) (*File, error) {
	file := newDefaultFile()
	if err := textfile.DecodeTOML(text, file); err != nil {
		if located, ok := errors.AsType[*textfile.TOMLError](err); ok {
			return nil, fmt.Errorf("%s:%d: %w", path, located.Line, located.Cause)
		}
		return nil, fmt.Errorf("%s:%d: %w", path, findErrorLine(text, err), err)
	}
	file.source = source{path: path, lines: indexKeyLines(text)}
	if err := file.validate(); err != nil {
		return nil, err
	}
	return file, nil
}

// findErrorLine returns the line count of the shortest prefix of text that
// fails with err, for the errors to which the decoder attaches no position.
func findErrorLine(text []byte, err error) int {
	lineCount, prefixBytes := 0, 0
	for line := range bytes.Lines(text) {
		lineCount, prefixBytes = lineCount+1, prefixBytes+len(line)
		if prefixError := textfile.DecodeTOML(text[:prefixBytes], newDefaultFile()); prefixError != nil && prefixError.Error() == err.Error() {
			break
		}
	}
	return lineCount
}

// source locates keys, written as in "event[2].share", in a scenario file.
type source struct {
	path  string
	lines map[string]int
}

// newError returns an error at the line of key or, if the file does not have
// the key, at the line of its table.
func (s source) newError(key, format string, arguments ...any) error {
	location := s.path
	for prefix := key; prefix != ""; prefix = prefix[:max(0, strings.LastIndexAny(prefix, ".["))] {
		if line, ok := s.lines[prefix]; ok {
			location = fmt.Sprintf("%s:%d", s.path, line)
			break
		}
	}
	return fmt.Errorf("%s: %s %s", location, key, fmt.Sprintf(format, arguments...))
}

func indexKeyLines(text []byte) map[string]int {
	lines, tableCounts, table := map[string]int{}, map[string]int{}, ""
	var parser unstable.Parser
	for parser.Reset(text); parser.NextExpression(); {
		expression := parser.Expression()
		var parts []string
		line := 0
		for keys := expression.Key(); keys.Next(); {
			parts = append(parts, string(keys.Node().Data))
			line = parser.Shape(keys.Node().Raw).Start.Line
		}
		key := strings.Join(parts, ".")
		switch expression.Kind {
		case unstable.ArrayTable:
			tableCounts[key]++
			key = fmt.Sprintf("%s[%d]", key, tableCounts[key]-1)
			table = key + "."
		case unstable.Table:
			table = key + "."
		default:
			key = table + key
		}
		lines[key] = line
	}
	return lines
}
