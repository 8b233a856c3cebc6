package checker

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

const (
	// A submission fails after the longer of these two times without a committed round.
	minCertificateTimeout       = 15 * time.Second
	certificateTimeoutIntervals = 3
)

// retryableOutcomes are the refusals after which a submitter may try again.
var retryableOutcomes = []string{"not_certified", "standby", "queue_full"}

// checkAcknowledgement verifies promise 6, apart from the recoveries.
func (c *checker) checkAcknowledgement() {
	for _, submission := range c.Submissions {
		if submission.Outcome == history.OutcomeOK {
			c.checkReference(submission)
		}
		c.checkReply(submission)
	}
	for _, released := range c.roundList {
		c.checkSignature(released)
		c.checkMemberCopies(promiseAcknowledgement, released, released.certifiedAt, "certified")
	}
	for _, report := range c.Equivocations {
		isEquivocated := slices.ContainsFunc(c.rounds[report.Round], func(released *roundModel) bool { return len(released.variants) > 1 })
		if node := c.nodes[report.Node]; node.isHonest() && !isEquivocated {
			c.addViolation(promiseAcknowledgement, node, report.Round, report.At, "reported equivocation, although no term has two headers")
		}
	}
}

func (c *checker) checkReference(submission history.Submission) {
	publisher, reference := c.nodes[submission.Node], submission.Reference
	rounds := c.ListReferenceRounds(reference)
	if len(rounds) == 0 || reference.Length != int64(submission.ByteCount) ||
		reference.Digest != sha256.Sum256(history.GenerateSubmission(c.Run.Seed, submission.Number, submission.ByteCount)) {
		c.addViolation(promiseAcknowledgement, publisher, reference.Round.Number, submission.End,
			"reference %v does not name the released bytes of submission %d", reference, submission.Number)
	}
	for _, release := range rounds {
		if released, _ := c.findRound(release.Round, release.HeaderHash, release.At); released.certifiedAt > submission.End {
			c.addViolation(promiseAcknowledgement, publisher, release.Round, submission.End, "acknowledged submission %d without a certificate", submission.Number)
		} else if released.Term.IsSealing() && released.sealedAt > submission.End {
			c.addViolation(promiseAcknowledgement, publisher, release.Round, submission.End,
				"acknowledged submission %d without a seal", submission.Number)
		} else if released.Term.IsSealing() && !c.isCommitted(released, submission.End) {
			if c.mayLackRecords(publisher, span{submission.End, submission.End.Add(storageTime)}) {
				c.skipRule("checkpoint before acknowledgement", reasonEndedProcess, release.Round)
				continue
			}
			c.addViolation(promiseAcknowledgement, publisher, release.Round, submission.End,
				"acknowledged submission %d before its checkpoint", submission.Number)
		}
	}
}

// isCommitted reports whether a checkpoint had decided the round by until. Every term starts with one.
func (m *model) isCommitted(released *roundModel, until history.Time) bool {
	return m.findNewestTerm(until).Term.Compare(released.Term) > 0 ||
		slices.ContainsFunc(m.Checkpoints, func(checkpoint history.Transition) bool {
			last, _ := m.findVariant(round.ID{Number: checkpoint.Round, Hash: checkpoint.HeaderHash})
			return checkpoint.At <= until && last != nil && last.Term == released.Term && last.Round >= released.Round
		})
}

// checkReply verifies that a publisher with a working disk answers in bounded time.
func (c *checker) checkReply(submission history.Submission) {
	publisher := c.nodes[submission.Node]
	if !publisher.canStore(span{submission.At, submission.End}) {
		return
	}
	progressAt := max(submission.At, c.findLastCommit(submission.Node, submission.End))
	if limit := max(minCertificateTimeout, certificateTimeoutIntervals*c.Run.Interval); submission.End.Sub(progressAt) > limit+c.roundTime/4 {
		c.addViolation(promiseAcknowledgement, publisher, 0, submission.End,
			"submission %d had no reply %v after the last commit, expected at most %v",
			submission.Number, submission.End.Sub(progressAt), limit)
	}
	// A simulated queue has no size limit.
	if c.isSimulated() && submission.Outcome == "queue_full" && !c.isExpiring(submission) {
		c.addViolation(promiseAcknowledgement, publisher, 0, submission.End,
			"submission %d has outcome queue_full, although its first round was not about to expire", submission.Number)
	}
	// The lab records a timeout for a request that the end of the run cuts short.
	if !slices.Contains(retryableOutcomes, submission.Outcome) && submission.Outcome != history.OutcomeOK && submission.Outcome != history.OutcomeTimeout {
		c.addViolation(promiseAcknowledgement, publisher, 0, submission.End, "submission %d has outcome %q, expected a reference or a retryable error (error %q)",
			submission.Number, submission.Outcome, submission.Error)
	}
}

// isExpiring reports whether, at its reply, a part of the submission was within
// one round of three quarters of a retention window old, in rounds or in time.
func (m *model) isExpiring(submission history.Submission) bool {
	roundCount := m.Run.RetentionRounds - m.Run.RetentionRounds/4 - 1
	return slices.ContainsFunc(m.Releases, func(release history.Release) bool {
		successors := m.rounds[release.Round+roundCount]
		isOld := submission.End.Sub(release.At) >= time.Duration(roundCount)*m.Run.Interval ||
			len(successors) > 0 && successors[0].At <= submission.End
		return isOld && slices.ContainsFunc(release.Parts, func(part history.Part) bool { return part.Submission == submission.Number })
	})
}

// findLastCommit returns when a publisher last committed a checkpoint by until.
// Before checkpoints, a certificate had that role.
func (m *model) findLastCommit(node int, until history.Time) history.Time {
	last := minTime
	addCommit := func(publisher int, at history.Time) {
		if publisher == node && at <= until {
			last = max(last, at)
		}
	}
	for _, checkpoint := range m.Checkpoints {
		addCommit(checkpoint.Node, checkpoint.At)
	}
	for _, released := range m.roundList {
		if !released.Term.IsSealing() {
			addCommit(released.Node, released.certifiedAt)
		}
	}
	return last
}

// checkSignature verifies what a publisher did with one round.
func (c *checker) checkSignature(released *roundModel) {
	publisher := c.nodes[released.Node]
	if len(released.variants) > 1 && released.Behavior != scenario.ReleaseEquivocate {
		c.addViolation(promiseAcknowledgement, publisher, released.Round, released.variants[1].At, "an honest publisher signed two headers in term %v", released.Term)
	}
	holdsTerm := released.Term.IsZero() || released.IsInterrupted
	for _, term := range c.Terms {
		if !released.IsInterrupted && term.Term == released.Term && term.Node == released.Node && term.At <= released.At {
			holdsTerm = !term.IsEnd
		}
	}
	if !holdsTerm {
		c.addViolation(promiseAcknowledgement, publisher, released.Round, released.At, "released a header of term %v, which it did not hold", released.Term)
	}
	if released.certifiedAt != maxTime && released.getObtainableColumns(released.certifiedAt).Len() < round.DataColumnCount {
		c.addViolation(promiseAcknowledgement, publisher, released.Round, released.certifiedAt, "certified with fewer than %d columns released", round.DataColumnCount)
	}
	if (released.certifiedAt != maxTime || released.isPreloaded) && released.supersededAt != maxTime {
		c.addViolation(promiseAcknowledgement, publisher, released.Round, released.supersededAt, "a higher term superseded this certified round")
	}
}

func (c *checker) checkAcknowledgedRecovery(recovery history.Recovery) {
	addViolation := func(format string, arguments ...any) {
		c.addViolation(promiseAcknowledgement, nil, recovery.Round, recovery.At, format, arguments...)
	}
	isFetched := recovery.Outcome == history.OutcomeOK
	switch {
	case recovery.Outcome == outcomeUnknownRound:
		addViolation("an acknowledged reference was called unknown: %s", recovery.Error)
	case isFetched && (int64(recovery.ByteCount) != recovery.Reference.Length || recovery.SHA256 != recovery.Reference.Digest):
		addViolation("fetched %d bytes with SHA-256 %v, which are not the acknowledged bytes", recovery.ByteCount, recovery.SHA256)
	case !c.isRecoveryPromised(recovery):
	case !isFetched:
		addViolation("acknowledged data is lost with half of each column's custodians up: %s: %s", recovery.Outcome, recovery.Error)
	case recovery.CertificateError != "":
		addViolation("an acknowledged reference has no valid certificate: %s", recovery.CertificateError)
	}
}
