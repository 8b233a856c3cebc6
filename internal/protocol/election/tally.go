package election

import (
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
)

// reply is what counts of a voter's answer.
type reply struct {
	recoveryNonce         uint64
	isLeased, isRestarted bool
}

type replies map[identity.NodeID]reply

// tally counts the replies of one committee.
type tally struct {
	voterCount, replyCount int
	// supportCount counts the replies without a lease, and intactCount those of
	// voters that are not recovering.
	supportCount, intactCount int
	// runningCount counts the intact voters that have not just restarted.
	runningCount int
	// silentCount counts the voters that have a record and have not replied. The
	// others have never started, or have left the registry.
	silentCount int
	// registeredCount counts the replies of voters that have a record.
	registeredCount int
}

func (r replies) countVotes(committee *knownCommittee, directory *membership.Directory) (t tally) {
	for _, id := range committee.Seats {
		record := directory.GetRecord(id)
		if record != nil && record.IsPublisher {
			continue
		}
		t.voterCount++
		answer, hasReplied := r[id]
		t.replyCount += countIf(hasReplied)
		t.supportCount += countIf(hasReplied && !answer.isLeased)
		t.intactCount += countIf(hasReplied && answer.recoveryNonce == 0)
		t.runningCount += countIf(hasReplied && answer.recoveryNonce == 0 && !answer.isRestarted)
		t.silentCount += countIf(!hasReplied && record != nil)
		t.registeredCount += countIf(hasReplied && record != nil)
	}
	return t
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (t tally) canElect() bool { return t.supportCount >= membership.GetElectionQuorum(t.voterCount) }

// hasConsent reports whether an outgoing committee is left without a quorum for
// any earlier term. Half is enough only if the others have left the registry, because
// two halves could consent to different successors.
func (t tally) hasConsent() bool {
	return t.canElect() || 2*t.supportCount >= t.voterCount && t.supportCount == t.replyCount && t.silentCount == 0
}

// hasAllHistory reports whether the replies show every term and certified round
// that any voter still knows. Half of the voters intersect every quorum.
func (t tally) hasAllHistory() bool { return 2*t.intactCount >= t.voterCount || t.silentCount == 0 }

// dependsOnDisks reports whether hasAllHistory rests on voters that have just
// restarted. A volume that was rolled back looks intact.
func (t tally) dependsOnDisks() bool { return 2*t.runningCount < t.voterCount && t.silentCount > 0 }

// getMargin returns how many of the registered voters that replied may fail.
func (t tally) getMargin() int { return t.registeredCount - membership.GetQuorum(t.voterCount) }
