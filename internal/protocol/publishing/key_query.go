package publishing

import "github.com/cobalt-relay/colonnade/internal/protocol/core"

// KeyQueried is the event that asks whether an upload for which the Spool has no room is worth reading to its end.
type KeyQueried struct {
	core.EventMarker
	// Submission needs only Namespace and Key.
	Submission Submission
	// OnFinished is called during the step, with false if Submitted with IsRetryOnly would fail for any bytes. It must not block.
	OnFinished func(isKnown bool)
}

// hasKey reports whether a queued submission or a counted run has the key of described.
func (q *queue) hasKey(described Submission) bool {
	id := described.getRunID(0)
	_, isCounted := q.retries.findRun(id, nil)
	return isCounted || q.byKey[id] != nil
}
