package checker

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/runner"
	"github.com/cobalt-relay/colonnade/internal/lab/worker"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// brokenWorkerArgument makes the test binary run one real node with a defect. The
// next argument is a JSON object that maps node names, or "*", to defects.
const brokenWorkerArgument = "broken-worker"

// defect is a fault of the node itself, which the history does not record.
type defect string

const (
	// defectVolatileStore loses the store at every start, like a file system that ignores fsync.
	defectVolatileStore defect = "volatile store"
	// The other defects are in a proxy in front of the node's API.
	defectSkippedSample  defect = "skipped sample"
	defectFlippedBit     defect = "flipped bit"
	defectLoadShedding   defect = "load shedding"
	defectMissingColumns defect = "missing columns"
)

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == brokenWorkerArgument {
		if err := runBrokenWorker(os.Args[2]); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	m.Run()
}

func runBrokenWorker(encodedDefects string) error {
	var defects map[string]defect
	var encodedSpec json.RawMessage
	var spec worker.Spec
	decoder := json.NewDecoder(os.Stdin)
	if err := errors.Join(json.Unmarshal([]byte(encodedDefects), &defects), decoder.Decode(&encodedSpec), json.Unmarshal(encodedSpec, &spec)); err != nil {
		return err
	}
	selected := cmp.Or(defects[filepath.Base(spec.DataDirectory)], defects["*"])
	if selected == defectVolatileStore {
		if err := os.RemoveAll(filepath.Join(spec.DataDirectory, node.StoreDirectoryName)); err != nil {
			return err
		}
	}
	return worker.Run(context.Background(), io.MultiReader(bytes.NewReader(encodedSpec), decoder.Buffered(), os.Stdin), eventWriter{selected}, os.Stderr)
}

// eventWriter forwards a worker's events, one per call, and replaces the URL of its API with a proxy's.
type eventWriter struct{ defect defect }

func (w eventWriter) Write(line []byte) (int, error) {
	var event worker.Event
	if err := json.Unmarshal(line, &event); err != nil {
		return 0, err
	}
	if event.APIURL != "" {
		target, err := url.Parse(event.APIURL)
		if err != nil {
			return 0, err
		}
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.ModifyResponse = w.defect.modifyResponse
		event.APIURL = httptest.NewServer(proxy).URL
	}
	return len(line), json.NewEncoder(os.Stdout).Encode(event)
}

func (d defect) modifyResponse(response *http.Response) error {
	body, err := io.ReadAll(response.Body)
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return err
	}
	path := response.Request.URL.Path
	isColumn := strings.Contains(path, "/columns/") && response.StatusCode == http.StatusOK
	switch {
	case d == defectFlippedBit && isColumn:
		body[len(body)-1] ^= 1
	case d == defectLoadShedding && isColumn:
		response.StatusCode, body = http.StatusTooManyRequests, []byte(`{"error": "throttled"}`)
	case d == defectMissingColumns && isColumn:
		response.StatusCode, body = http.StatusServiceUnavailable, []byte(`{"error": "backfilling"}`)
	case d == defectSkippedSample && bytes.Contains(body, []byte("sampled_columns")):
		var verdict map[string]any
		if err = json.Unmarshal(body, &verdict); err != nil {
			return err
		}
		verdict["sampled_columns"] = verdict["sampled_columns"].([]any)[1:]
		body, err = json.Marshal(verdict)
	}
	response.Header.Del("Content-Length")
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return err
}

const brokenNetworkScenario = `
members = 16
scheme = "sha256"
rows = 1
round_interval = "4s"
`

// runBrokenNetwork runs a scenario on real processes.
func runBrokenNetwork(t *testing.T, scenarioText string, defects map[string]defect) *history.History {
	if testing.Short() {
		t.Skip("runs a network of real processes")
	}
	t.Parallel()
	encodedDefects, err := json.Marshal(defects)
	require.NoError(t, err)
	directory := t.TempDir()
	path, err := runner.Run(t.Context(), resolveScenario(t, brokenNetworkScenario+scenarioText), runner.Options{
		WorkerCommand: []string{os.Args[0], brokenWorkerArgument, string(encodedDefects)},
		Directory:     directory, ShareDirectory: directory, LogLevel: "info", Progress: t.Output(),
	})
	require.NoError(t, err)
	share, err := history.LoadShare(path)
	require.NoError(t, err)
	recorded, err := history.Merge([]*history.History{share})
	require.NoError(t, err)
	return recorded
}

func assertViolation(t *testing.T, violations []history.Violation, promise int, nodeName, expected string) {
	assert.True(t, slices.ContainsFunc(violations, func(violation history.Violation) bool {
		return violation.Promise == promise && violation.Node == nodeName && strings.Contains(violation.Message, expected)
	}), "no violation of promise %d by %q contains %q in %+v", promise, nodeName, expected, violations)
}

func TestBrokenAPIsAreDetected(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	defects := map[string]defect{
		"member-0": defectSkippedSample, "member-1": defectFlippedBit, "member-2": defectLoadShedding, "member-3": defectMissingColumns,
	}
	recorded := runBrokenNetwork(t, `
rounds = 4
warm_up = "4s"
settle = "8s"
[[release]]
rounds = [1]
behavior = "withhold"
column_count = 64
to_class = "full"
[checks]
reads_per_node = 16
`, defects)
	result, err := Check(recorded)
	require.NoError(t, err)
	violations := result.Violations
	assertViolation(t, violations, promiseAcceptance, "member-0", "8 distinct columns")
	assertViolation(t, violations, promiseServing, "member-1", "SHA-256")
	assertViolation(t, violations, promiseCustody, "member-2", "throttled")
	assertViolation(t, violations, promiseCustody, "member-3", "intact disk")
	for _, violation := range violations {
		assert.Contains(t, defects, violation.Node, "%+v", violation)
	}
	// The run ends before the deadlines of the default interval.
	result, err = checkHistory(recorded, 4*time.Second, 4*time.Second)
	require.NoError(t, err)
	violations = result.Violations
	assertViolation(t, violations, promiseRebuilding, "member-3", "after the rebuild deadline")
	assertViolation(t, violations, promiseRecovery, "member-3", "live custodian lacks")
}

func TestNetworkThatLosesAcceptedRoundsIsDetected(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	recorded := runBrokenNetwork(t, `
rounds = 1
preloaded_rounds = 2
warm_up = "20s"
settle = "4s"
# A start makes the lab read verdicts, here before the publisher signs round 1 again.
event = [{ action = "restart", round = 1, offset = "-20s", share = 1, duration = "100ms" }]
`, map[string]defect{"*": defectVolatileStore})
	result, err := Check(recorded)
	require.NoError(t, err)
	violations := result.Violations
	assertViolation(t, violations, promiseAcceptance, "member-0", "after it was accepted")
	assertViolation(t, violations, promiseRecovery, "", "recovery failed")
	assertViolation(t, violations, promiseAcknowledgement, "publisher-0", "superseded")
}
