package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/transport"
	"github.com/cobalt-relay/colonnade/internal/units"
)

// ProblemCode identifies a kind of Problem. Codes are stable, messages are not.
type ProblemCode string

// The problems that a node reports.
const (
	ProblemNotRegistered ProblemCode = "not_registered"
	ProblemNoPeers       ProblemCode = "no_peers"
	ProblemUnreachable   ProblemCode = "unreachable"
	ProblemClockOffset   ProblemCode = "clock_offset"
	ProblemDiskLow       ProblemCode = "disk_low"
	ProblemStoreFailure  ProblemCode = "store_failure"
	ProblemBackfilling   ProblemCode = "backfilling"
	ProblemNoNewRounds   ProblemCode = "no_new_rounds"
	ProblemEquivocation  ProblemCode = "equivocation"
	ProblemTooFewMembers ProblemCode = "too_few_members"
)

const (
	maxClockOffset = 5 * time.Second
	// clockSampleCount is the number of recent rounds that the clock is compared with.
	clockSampleCount, minClockSampleCount = 8, 3
	// connectGrace and reachabilityGrace keep a node that has just started from reporting problems.
	connectGrace, reachabilityGrace = 10 * time.Second, 5 * time.Minute

	portForwardingAdvice = "Forward the UDP port of listen_address on the router, or set port_mapping = true."
	// silentIntervalCount is the number of intervals without a new round that is a problem.
	silentIntervalCount = 5
	// storeFailureMemory is how long a failed write stays a problem.
	storeFailureMemory = time.Minute
)

// Problem is something that the operator should know about.
type Problem struct {
	Code    ProblemCode `json:"code"`
	Message string      `json:"message"`
	Remedy  string      `json:"remedy"`
}

// symptoms are the inputs of listProblems besides Status.
type symptoms struct {
	interval, sinceNewestRound time.Duration
	hasRegistry, isRegistered  bool
	hasInboundPeer             bool
	isAwaitingWitnesses        bool
	clockOffset                time.Duration
	storeError, spaceError     error
	equivocationCount          int
}

func listProblems(status Status, observed symptoms) []Problem {
	problems := []Problem{}
	add := func(code ProblemCode, remedy, format string, arguments ...any) {
		problems = append(problems, Problem{Code: code, Message: fmt.Sprintf(format, arguments...), Remedy: remedy})
	}
	uptime := toDuration(status.UptimeSeconds)
	if observed.hasRegistry && !observed.isRegistered {
		add(ProblemNotRegistered, fmt.Sprintf("Send node ID %s to the cooperative, which adds it with 'colonnade registry add'.", status.NodeID),
			"This node is not in the registry, so other members do not rely on it.")
	}
	switch {
	case status.PeerCount == 0 && uptime > connectGrace:
		add(ProblemNoPeers, "Check the Internet connection, that outgoing UDP is allowed, and that the network file is current.",
			"This node is not connected to any peer.")
	case observed.isRegistered && status.Reachability == transport.ReachabilityUnreachable && uptime > connectGrace:
		add(ProblemUnreachable, portForwardingAdvice, "This node is behind NAT and has found no relay, so others cannot read its columns.")
	case observed.isRegistered && !observed.hasInboundPeer && uptime > reachabilityGrace:
		add(ProblemUnreachable, portForwardingAdvice,
			"No peer has opened a connection to this node, so others may be unable to read its columns.")
	}
	if offset := observed.clockOffset; offset.Abs() > maxClockOffset {
		add(ProblemClockOffset, "Turn on time synchronization (timedatectl set-ntp true). If it is on, the publisher's clock is wrong.",
			"The local clock is %s %s the publisher's.", offset.Abs().Round(time.Second), map[bool]string{true: "ahead of", false: "behind"}[offset > 0])
	}
	if shortfall := status.DiskRequiredBytes - status.DiskUsedBytes - status.DiskFreeBytes; shortfall > 0 {
		add(ProblemDiskLow, fmt.Sprintf("Free %s, or move the data directory to a larger disk.", units.FormatBytes(shortfall)),
			"The disk will fill up: a whole retention window at the recent round size needs %s, and %s are used and %s free.",
			units.FormatBytes(status.DiskRequiredBytes), units.FormatBytes(status.DiskUsedBytes), units.FormatBytes(status.DiskFreeBytes))
	} else if observed.spaceError != nil {
		add(ProblemDiskLow, "Free space, or lower group_count.", "The disk cannot hold the higher custody count: %v.", observed.spaceError)
	}
	if observed.storeError != nil {
		add(ProblemStoreFailure, "Free space or check the disk. The node resumes by itself.",
			"The disk fails, so rounds may not be accepted: %v.", observed.storeError)
	}
	if status.MissingColumnCount > 0 {
		estimate := "no time estimate yet"
		if status.BackfillSeconds > 0 {
			estimate = fmt.Sprintf("about %s left", toDuration(status.BackfillSeconds).Round(time.Second))
		}
		add(ProblemBackfilling, "Leave the node running.", "Backfilling %d columns of earlier rounds, %s.", status.MissingColumnCount, estimate)
	}
	if observed.isAwaitingWitnesses {
		add(ProblemTooFewMembers, "Wait for more members. If you are certain that no later round was released, confirm this one with POST /v1/publisher/resume.",
			"The publisher signs nothing, because too few members have replied to show that round %d is the newest.", status.LatestRound)
	} else if status.PeerCount > 0 && observed.sinceNewestRound > max(silentIntervalCount*observed.interval, connectGrace) {
		add(ProblemNoNewRounds, "Ask the cooperative whether the publisher is running. Stored rounds are still served.",
			"No new round has arrived for %s.", observed.sinceNewestRound.Round(time.Second))
	}
	if observed.equivocationCount > 0 {
		add(ProblemEquivocation, "Tell the cooperative: the publisher key may be in use twice.",
			"The publisher signed different headers with one number for %d rounds.", observed.equivocationCount)
	}
	return problems
}

// estimateClockOffset takes the shortest delay, because network delay only adds to the offset.
func estimateClockOffset(headerDelays []time.Duration) time.Duration {
	if len(headerDelays) < minClockSampleCount {
		return 0
	}
	return slices.Min(headerDelays)
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
