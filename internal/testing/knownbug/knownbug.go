// Package knownbug marks tests that show a bug which is still open, or a limit of the threat model.
package knownbug

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
)

// ExpectFailure runs test, which must be deterministic, and fails t if test passes.
// Setup belongs outside test, so that its errors are not taken for the bug.
func ExpectFailure(t testing.TB, bugID string, test func(t testing.TB)) {
	t.Helper()
	if !runRecorded(t, bugID, test) {
		t.Errorf("the test of bug %s passed: remove its ExpectFailure call and its entry in docs/known-issues.md or docs/promises.md", bugID)
	}
}

// runRecorded runs test in its own goroutine, which Fatal and Skip end, and reports whether it failed.
func runRecorded(t testing.TB, bugID string, test func(t testing.TB)) bool {
	recorder := &failureRecorder{TB: t, bugID: bugID}
	done := make(chan struct{})
	go func() {
		defer close(done)
		test(recorder)
	}()
	<-done
	if t.Skipped() {
		t.SkipNow()
	}
	return recorder.Failed()
}

// failureRecorder logs failures instead of reporting them to the embedded TB.
type failureRecorder struct {
	testing.TB
	bugID     string
	hasFailed atomic.Bool
}

func (r *failureRecorder) Failed() bool { return r.hasFailed.Load() }

func (r *failureRecorder) Fail() { r.hasFailed.Store(true) }

func (r *failureRecorder) FailNow() {
	r.Fail()
	runtime.Goexit()
}

func (r *failureRecorder) Errorf(format string, args ...any) {
	r.Helper()
	r.Logf("known bug %s: %s", r.bugID, fmt.Sprintf(format, args...))
	r.Fail()
}

func (r *failureRecorder) Error(args ...any) {
	r.Helper()
	r.Errorf("%s", fmt.Sprintln(args...))
}

func (r *failureRecorder) Fatalf(format string, args ...any) {
	r.Helper()
	r.Errorf(format, args...)
	r.FailNow()
}

func (r *failureRecorder) Fatal(args ...any) {
	r.Helper()
	r.Error(args...)
	r.FailNow()
}
