package core

import (
	"errors"
)

// InvariantChecker is a Component that can check its own state between two steps.
type InvariantChecker interface {
	// CheckState must not change any state.
	CheckState() error
}

// CheckInvariants returns an error for each component whose state is inconsistent, or has
// work that no request, job or timer will continue. Call it between two steps. Its cost
// is proportional to the rounds and requests in memory.
func (c *Context) CheckInvariants() (err error) {
	for _, component := range c.components {
		if checker, isChecker := component.(InvariantChecker); isChecker {
			err = errors.Join(err, checker.CheckState())
		}
	}
	return err
}
