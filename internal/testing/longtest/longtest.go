// Package longtest selects the tests that take too much CPU time for 2 cores.
package longtest

import (
	"os"
	"testing"
)

const enablingVariable = "COLONNADE_LONG_TESTS"

// SkipUnlessEnabled skips the test unless COLONNADE_LONG_TESTS is set.
func SkipUnlessEnabled(t testing.TB) {
	if os.Getenv(enablingVariable) == "" {
		t.Skipf("%s is not set", enablingVariable)
	}
}
