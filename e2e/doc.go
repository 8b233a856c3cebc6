// Package e2e tests the colonnade binary from outside, as real processes.
package e2e
