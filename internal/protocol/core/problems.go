package core

import "github.com/cobalt-relay/colonnade/internal/protocol/health"

// CollectProblems returns the problems of every component that is a health.Reporter.
func (c *Context) CollectProblems() (problems []health.Problem) {
	for _, component := range c.components {
		if reporter, isReporter := component.(health.Reporter); isReporter {
			problems = append(problems, reporter.ListProblems()...)
		}
	}
	return problems
}
