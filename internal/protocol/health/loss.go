package health

import (
	"fmt"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// maxListedCount bounds the rounds or members that one message names.
const maxListedCount = 8

// Loss describes the acknowledged or accepted rounds that the network did not supply.
type Loss struct {
	// Rounds is ascending.
	Rounds []round.Number
	// UnreadCount is the number of further rounds that backfill cannot complete, and that await a read.
	UnreadCount int
}

func (l Loss) listProblems() []Problem {
	if len(l.Rounds) == 0 && l.UnreadCount > 0 {
		return []Problem{Backfilling.NewProblem("No connected member has the missing columns of %d acknowledged rounds. "+
			"The node is checking whether they can be recovered.", l.UnreadCount)}
	}
	if len(l.Rounds) == 0 {
		return nil
	}
	problem := DataLost.NewProblem(
		"These acknowledged or accepted rounds cannot be recovered from the members that are up: %s.",
		formatList("%d", l.Rounds))
	if l.UnreadCount > 0 {
		problem.Message += fmt.Sprintf(" At least %d more lack columns and are not checked yet.", l.UnreadCount)
	}
	return []Problem{problem}
}

// formatList formats the first maxListedCount of values, and counts the others.
func formatList[T any](format string, values []T) string {
	var listed []string
	for _, value := range values[:min(len(values), maxListedCount)] {
		listed = append(listed, fmt.Sprintf(format, value))
	}
	if len(values) > maxListedCount {
		listed = append(listed, fmt.Sprintf("and %d more", len(values)-maxListedCount))
	}
	return strings.Join(listed, ", ")
}
