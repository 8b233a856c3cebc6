package fetch

// Strict priorities would let sustained requests of one starve all below it. So each request
// credits every waiting lower priority with a share of its bytes. A priority with enough credit
// sends a request instead of a higher one, under that one's window and pacer. The total rate
// therefore does not change.
const (
	// recentShare is what the custody and samples of recent rounds get of a read.
	recentShare = 1.0
	// deadlineShare is what other priorities get of the custody and samples of recent rounds.
	deadlineShare = 1.0 / 32
	defaultShare  = 1.0 / 8
)

// getShare returns the bytes that priority may request for each byte of q.
func (q *Query) getShare(priority Priority) float64 {
	switch {
	case q.isRepair && q.Priority <= PriorityRecent:
		return deadlineShare
	case priority <= PriorityRecent:
		return recentShare
	default:
		return defaultShare
	}
}

// updateCredits accounts for a request of query that was charged to chargedPriority.
func (e *Engine) updateCredits(query *Query, chargedPriority Priority) {
	replyBytes := float64(query.ReplyBytes)
	e.creditBytes[query.Priority] = max(0, e.creditBytes[query.Priority]-replyBytes)
	if query.Priority != chargedPriority {
		return
	}
	for lower := query.Priority + 1; lower < priorityCount; lower++ {
		if e.isContending(lower) {
			e.creditBytes[lower] += replyBytes * query.getShare(lower)
		}
	}
}

// isContending reports whether priority has waiting queries that no round pauses.
func (e *Engine) isContending(priority Priority) bool {
	return len(e.waiting[priority]) > 0 && e.window.getRoundDelay(priority) <= 0
}

// spendCredits serves the priorities below chargedPriority, as far as their credits allow.
func (e *Engine) spendCredits(chargedPriority Priority, unsourced *[]*Query) {
	for lower := chargedPriority + 1; lower < priorityCount; lower++ {
		if e.creditBytes[lower] > 0 && e.isContending(lower) {
			e.serveQueue(lower, chargedPriority, unsourced)
		}
	}
}
