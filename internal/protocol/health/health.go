// Package health defines the problems that a node reports to its operator, and
// derives the node's state from them. It performs no I/O and reads no clock.
//
// To report a new problem, declare its Kind in kinds.go, add its code to
// docs/running-a-member.md, and return it from a Reporter for as long as its
// cause lasts. The node passes it on to /v1/node, /readyz, "colonnade status",
// the log, the dashboard, the colonnade_problem metric and the alert rules.
package health

import (
	"cmp"
	"fmt"
	"slices"
)

// Code identifies a kind of problem. Codes are stable, messages are not.
type Code string

// Severity is the effect of a problem on the node's State.
type Severity string

// The severities.
const (
	// SeverityCritical means that the node does not accept, serve or publish rounds, or that data is lost.
	SeverityCritical Severity = "critical"
	// SeverityWarning means that the node works, and that someone has to act.
	SeverityWarning Severity = "warning"
	// SeverityInfo needs no action.
	SeverityInfo Severity = "info"
)

var severityOrder = []Severity{SeverityCritical, SeverityWarning, SeverityInfo}

// Problem is a condition that the operator should know about.
type Problem struct {
	Code     Code     `json:"code"`
	Severity Severity `json:"severity"`
	// Message names the cause, and Remedy the action. Both are whole sentences.
	Message string `json:"message"`
	Remedy  string `json:"remedy"`
}

// Kind is what all problems with one code share.
type Kind struct {
	Code     Code
	Severity Severity
	Remedy   string
}

// NewProblem returns a problem of this kind with a formatted message.
func (k Kind) NewProblem(format string, arguments ...any) Problem {
	return Problem{Code: k.Code, Severity: k.Severity, Message: fmt.Sprintf(format, arguments...), Remedy: k.Remedy}
}

// WithRemedy returns p with a formatted remedy in place of its kind's.
func (p Problem) WithRemedy(format string, arguments ...any) Problem {
	p.Remedy = fmt.Sprintf(format, arguments...)
	return p
}

// Reporter is a part of a node that can have problems. A protocol component
// that implements it is called on the event loop, without registration.
type Reporter interface {
	// ListProblems returns the problems that exist now. It must not block.
	ListProblems() []Problem
}

// HasProblem reports whether problems has one with code.
func HasProblem(problems []Problem, code Code) bool {
	return slices.ContainsFunc(problems, func(problem Problem) bool { return problem.Code == code })
}

// FindFailure returns the first critical problem of the node itself, or nil. DataLost is
// none: it can last for a retention window at every node, while they serve all other rounds.
func FindFailure(problems []Problem) *Problem {
	for _, problem := range problems {
		if problem.Severity == SeverityCritical && problem.Code != DataLost.Code {
			return &problem
		}
	}
	return nil
}

func hasSeverity(problems []Problem, severity Severity) bool {
	return slices.ContainsFunc(problems, func(problem Problem) bool { return problem.Severity == severity })
}

// sortProblems returns the first problem of each code, the most severe first. The result is not nil.
func sortProblems(problems []Problem) []Problem {
	sorted := []Problem{}
	for _, problem := range problems {
		if !HasProblem(sorted, problem.Code) {
			sorted = append(sorted, problem)
		}
	}
	slices.SortStableFunc(sorted, func(a, b Problem) int {
		return cmp.Compare(slices.Index(severityOrder, a.Severity), slices.Index(severityOrder, b.Severity))
	})
	return sorted
}

// State summarizes a node's problems.
type State string

// The states.
const (
	// StateStarting is a node without a critical problem that has no peer yet, or
	// has not learned the newest round.
	StateStarting State = "starting"
	StateHealthy  State = "healthy"
	// StateDegraded is a node with a warning, and StateFailing one with a critical problem.
	StateDegraded State = "degraded"
	StateFailing  State = "failing"
)

// IsReady reports whether a node in this state passes "status --check".
func (s State) IsReady() bool { return s == StateHealthy || s == StateDegraded }
