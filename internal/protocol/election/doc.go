// Package election gives one publisher process at a time the right to sign
// headers. It is Raft's election with pre-vote and leader leases, in which only
// publishers are candidates and only committee members are voters.
//
// A Candidate works in three phases:
//
//  1. Poll. It asks the voters for their grants, newest headers and newest signed
//     checkpoints, which changes nothing. It goes on only if more than three fifths
//     have no other live publisher.
//  2. Claim. It signs a term above all that it has seen. A Voter stores the grant,
//     signs no receipt or checkpoint of a lower term afterwards, and reports again.
//  3. Lead. With grants of more than three fifths it raises TermWon, and repeats the
//     claim as a heartbeat. core.TermStarted follows once the newest reported
//     checkpoint is committed again. Any signed higher term ends its own.
//
// The electors share at least two voters with every quorum, from four voters on. So
// one that is rolled back, wiped or lying hides no certified round or committed
// checkpoint, whatever the timing. With three, the third is awaited while an elector has not voted since its start.
//
// After an update, the process that held the term needs only a quorum: see Candidate.canContinue.
//
// A term names its committee. The candidate also needs the consent of every other
// committee that may still certify rounds, which it learns from the replies, and that
// of the network's first committee if it finds no round, or of a replacement if it finds none since.
// A committee with other seats must also store their registry and reservations: see handover.
//
// A voter with an empty or copied disk is recovering: it grants nothing until a publisher
// returns its recovery nonce, after a poll that began later than the nonce was drawn,
// and once half of the voters, or all others, have granted the term. It must also have
// regained their registry and reservations: see readmission.
//
// A vote of an earlier release may be a copy, so it counts as intact only after a launch or once all voters answer.
//
// A voter also recovers if a proof has a later vote of it than the stored one. Before an election that rests on
// restarted voters, the candidate asks other nodes for such a proof.
//
// A replacement's update lists the recovery nonces of its seats. A voter that still reports one counts as intact in that committee.
//
// With under half of the voters intact, a poll needs the reply of every registered
// seat. That half is of the voters at the newest vote, if some have become publishers since, and excludes one restarted
// voter. No timeout replaces those replies, because a wiped network looks like a new one. Only
// LaunchConfirmed does. An election or a readmission always needs it if that committee has signed rounds,
// if no round is known, or if the newest round is of term 0.
//
// # Votes
//
// A voter trusts no candidate's choice of a checkpoint. Each vote must keep the decisions of its last one, in any
// term, unless it has a newer proof or base, which it then keeps instead. Any two quorums share a voter, so
// every commit extends the earlier ones, whatever the publisher key signs.
//
// After a recovery, or in another committee, a voter's own last vote does not cover that. Its first vote must then keep
// the last votes of half of the voters of each committee that may have committed: see historyCheck. Their reports are signed for
// its nonce after their grant of the term, and a ReportRelay passes them on. The reports of all voters also suffice, and those
// of a quorum if the committee has no round since the last base or launch.
//
// A recovered voter is unconfirmed, and not part of that half, until a checkpoint is dated after its recovery. The publisher lists the
// recovery nonce in the section checkpoint.Recoveries, which every later vote must follow. A proof with the nonce confirms the voter, and
// so do reports that half have voted for such a checkpoint. Until then it only votes for what half have voted for.
//
// Honest votes conflict only if a term has started between them. The holders then have that term's proof, which a
// refusing voter requests. Without such a term, the candidate starts from the longest report, which keeps all others.
//
// # Grants
//
// A voter grants a claim of its sender and of the current configuration, unless it has granted a higher term, or a
// newer committee, or has a proof of a newer one. It fsyncs the grant before it answers. Once it has voted for a checkpoint, it
// grants only terms that seal.
//
// # A change of committee
//
// A new committee takes over once it can hold an election and more than three fifths of the old one consent. If some
// of its voters are silent or cannot write, it must be able to spare as many as the old one. An eighth is also enough,
// provided that all have started at some time. Half of the old one is enough if the others have left the registry.
// A term of the old committee first readmits the new voters, and commits a round if it has just taken over itself.
// Before a publisher ends its own term for another committee, it sets wire.TermPoll.TestsStore, and counts only the
// voters whose test write succeeds.
//
// # Failover
//
// A standby takes over once the committee has had no heartbeat for 1.25 intervals (at least 1 s). Neither a voter's
// restart nor an update shortens that lease, because its holder confirms the end of lists by it. A voter that
// grants a higher term earlier votes for nothing beyond its proof until the lease has ended, unless the claim comes from the holder's
// store: see wonTerm. A suspension of the holder's machine voids the renewals before it. A running publisher
// also lets the standby take over if no quorum answers its heartbeats, a write hangs for a lease (at least 10 s), it makes no progress with its submissions, or has
// released nothing for two intervals (at least 10 s) without waiting for earlier rounds. It does the same if a commit takes over two intervals (at least
// 10 s), its own write of the proof over an eighth of one, and a standby stores that proof four times faster. It
// repeats such a handover only after 50 intervals (at least 250 s). A publisher that sees a higher term becomes the
// standby.
package election

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// minLeaseDuration keeps scheduling delays from causing a failover at a short interval.
	minLeaseDuration = time.Second
	// minReplyTimeout keeps voters that wait for their CPUs from causing one, since a standby would have the same voters.
	minReplyTimeout = 2 * time.Second
	// maxRetryPeriod stays within a voter's rate limit at any interval.
	maxRetryPeriod = 600 * time.Millisecond
)

// getLeaseDuration returns how long after a heartbeat no standby is supported. It
// leaves the standby more than an interval for its first round within three.
func getLeaseDuration(config *core.Config) time.Duration {
	return max(minLeaseDuration, config.Interval*5/4)
}

func getHeartbeatPeriod(config *core.Config) time.Duration { return getLeaseDuration(config) / 3 }

// getRetryPeriod returns the least time between two polls or claims to one voter.
func getRetryPeriod(config *core.Config) time.Duration {
	return min(getLeaseDuration(config)/8, maxRetryPeriod)
}
