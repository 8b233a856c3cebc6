package simulator

import (
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
)

// maxViolationsPerObserver bounds what one node or client adds to a report.
const maxViolationsPerObserver = 4

// violationLog holds the violations that one node or client observed.
type violationLog struct{ violations []history.Violation }

func (l *violationLog) recordViolation(at time.Duration, node *nodeState, promise int, number round.Number, format string, arguments ...any) {
	if len(l.violations) < maxViolationsPerObserver {
		l.violations = append(l.violations, history.Violation{
			Promise: promise, Node: node.planned.Name, Round: number, At: convertTime(at), Message: fmt.Sprintf(format, arguments...),
		})
	}
}

// addViolation reports that the node broke a promise, or with promise 0 another rule.
func (n *nodeState) addViolation(promise int, number round.Number, format string, arguments ...any) {
	n.recordViolation(n.Host.Now(), n, promise, number, format, arguments...)
}
