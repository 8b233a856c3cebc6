package health

import (
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// PublisherObservations are the facts about an active or standby publisher. They are zero on other nodes.
type PublisherObservations struct {
	IsKeyRevoked, IsSuspended bool
	// LocalFailure is a sentence about a failure of the publisher itself, or empty.
	LocalFailure string
	// IsReadingChain is set if LocalFailure concerns committed rounds that the publisher has yet to read.
	IsReadingChain bool
	// UnsealedRound has had no seal for UnsealedFor. MissingSigners have not attested it.
	UnsealedRound   round.Number
	UnsealedFor     time.Duration
	HeldColumnCount int
	MissingSigners  []identity.NodeID
	// QueueBlockedFor is how long submissions have waited while no round with data was committed.
	QueueBlockedFor time.Duration
	// RelayedHubs are the full-custody nodes with which the publisher has only a relayed session.
	RelayedHubs []identity.NodeID
}

// NewStall returns a NotAcknowledging problem with a formatted cause, and the members whose signatures it awaits.
func NewStall(missing []identity.NodeID, format string, arguments ...any) Problem {
	problem := NotAcknowledging.NewProblem("No submission is acknowledged, because %s.", fmt.Sprintf(format,
		arguments...))
	if len(missing) > 0 {
		problem.Message += fmt.Sprintf(" These members have not signed: %s.", formatList("%.12s", missing))
	}
	return problem
}

// diagnosePublisher returns the causes that precede those of the node's Reporters.
func (s Observations) diagnosePublisher() []Problem {
	switch p := s.Publisher; {
	case p.IsKeyRevoked:
		return []Problem{PublisherKeyRevoked.NewProblem(
			"The key in publisher_key_file is revoked, so this node can neither publish nor take over.")}
	case p.IsSuspended:
		return []Problem{NewStall(nil, "a configuration update has suspended publishing").
			WithRemedy("If 'colonnade network update' was interrupted, run it again.")}
	case p.LocalFailure != "":
		remedy := "Check this node's disk and log."
		if p.IsReadingChain {
			remedy = "Start the members that are down, and run 'colonnade audit --all-rounds'. If rounds are lost for good, wait, or give up " +
				"all rounds after the last intact one before them with 'colonnade network update --rotate-publisher-key --base-round N', " +
				"where N is 'none' if no such round exists."
		}
		return []Problem{NotAcknowledging.NewProblem("No submission is acknowledged. %s", p.LocalFailure).WithRemedy("%s", remedy)}
	case p.UnsealedFor > GetStallTimeout(s.Interval):
		return []Problem{NewStall(p.MissingSigners,
			"%d columns of round %d are attested by most of their custodians, and a seal needs %d",
			p.HeldColumnCount, p.UnsealedRound, round.DataColumnCount)}
	default:
		return nil
	}
}

// diagnoseQueue does not count empty rounds as progress.
func (s Observations) diagnoseQueue() []Problem {
	if blockedFor := s.Publisher.QueueBlockedFor; blockedFor > 2*s.Interval+GetStallTimeout(s.Interval) {
		return []Problem{NewStall(nil, "no round with the queued data has been committed for %s",
			blockedFor.Round(time.Second))}
	}
	return nil
}
