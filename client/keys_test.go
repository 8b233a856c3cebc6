package client_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/base/retrykey"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// keyRecorder makes calls with one token, and returns the key that each has sent.
type keyRecorder struct {
	t       *testing.T
	token   string
	options client.SubmitOptions
}

// sendData calls onUploaded, which may be nil, before the reply. An empty refusal is an acknowledgement.
func (r keyRecorder) sendData(data io.Reader, refusal string, onUploaded func()) (key string, err error) {
	handle := roundTripFunc(func(request *http.Request) (int, string, error) {
		if key = request.Header.Get("Idempotency-Key"); key == "" {
			return http.StatusBadRequest, `{"error": "bad_request"}`, nil
		}
		statusCode, reply, err := answerAsActive(request, 1)
		if onUploaded != nil {
			onUploaded()
		}
		if refusal != "" {
			return http.StatusServiceUnavailable, `{"error": "` + refusal + `"}`, err
		}
		return statusCode, reply, err
	})
	_, err = client.Publisher{URL: "http://first", Token: r.token, HTTPClient: &http.Client{Transport: handle}}.Submit(r.t.Context(), data, r.options)
	return key, err
}

func (r keyRecorder) requireCall(data, refusal string) string {
	key, err := r.sendData(strings.NewReader(data), refusal, nil)
	require.Equal(r.t, refusal != "", err != nil, "Submit returned %v", err)
	require.NotEmpty(r.t, key)
	return key
}

func runWithEachKeyStore(t *testing.T, test func(*testing.T, keyRecorder)) {
	for name, directory := range map[string]string{"memory": "", "directory": t.TempDir()} {
		t.Run(name, func(t *testing.T) {
			test(t, keyRecorder{t, rand.Text(), client.SubmitOptions{KeyDirectory: directory}})
		})
	}
}

func TestOnlyTheRepetitionOfAFailedCallHasItsKey(t *testing.T) {
	runWithEachKeyStore(t, func(t *testing.T, r keyRecorder) {
		for _, data := range []string{"small", strings.Repeat("large", 1<<18)} {
			failed := r.requireCall(data, "not_certified")
			require.NotEqual(t, failed, r.requireCall("other", ""))
			require.NotEqual(t, failed, keyRecorder{t, rand.Text(), r.options}.requireCall(data, ""))
			require.Equal(t, failed, r.requireCall(data, "standby"))
			require.Equal(t, failed, r.requireCall(data, ""))
			require.NotEqual(t, failed, r.requireCall(data, ""))
		}
	})
}

func TestRepeatedStreamHasTheKeyOfTheFailedOne(t *testing.T) {
	runWithEachKeyStore(t, func(t *testing.T, r keyRecorder) {
		failed, err := r.sendData(bytes.NewBufferString("data"), "not_certified", nil)
		require.Error(t, err)
		repeated, err := r.sendData(bytes.NewBufferString("data"), "", nil)
		require.NoError(t, err)
		require.Equal(t, failed, repeated)
	})
}

func TestIdleStreamAfterAFailedCallHidesNoRefusalAndNoCancellation(t *testing.T) {
	for code, expected := range map[string]string{"unauthorized": "unauthorized", "bad_request": context.DeadlineExceeded.Error()} {
		synctest.Test(t, func(t *testing.T) {
			r := keyRecorder{t, "token", client.SubmitOptions{KeyDirectory: t.TempDir()}}
			r.requireCall("data", "not_certified")
			stream, producer := io.Pipe()
			defer producer.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			refuse := roundTripFunc(func(*http.Request) (int, string, error) {
				return http.StatusBadRequest, `{"error": "` + code + `"}`, nil
			})
			_, err := client.Publisher{URL: "http://first", Token: r.token, HTTPClient: &http.Client{Transport: refuse}}.Submit(ctx, stream, r.options)
			require.ErrorContains(t, err, expected)
		})
	}
}

func TestConcurrentCallsNeverShareAKey(t *testing.T) {
	runWithEachKeyStore(t, func(t *testing.T, r keyRecorder) {
		var inner string
		outer, err := r.sendData(strings.NewReader("data"), "not_certified", func() { inner = r.requireCall("data", "not_certified") })
		require.Error(t, err)
		require.NotEqual(t, outer, inner)
		expected := []string{outer, inner}
		outer, err = r.sendData(strings.NewReader("data"), "", func() { inner = r.requireCall("data", "") })
		require.NoError(t, err)
		require.ElementsMatch(t, expected, []string{outer, inner})
	})
}

func TestKeyIsKeptUntilTheResultIsReported(t *testing.T) {
	runWithEachKeyStore(t, func(t *testing.T, r keyRecorder) {
		failing, expected := r, errors.New("broken pipe")
		failing.options.OnPublished = func(client.Publication) error { return expected }
		failed, err := failing.sendData(strings.NewReader("data"), "", nil)
		require.ErrorIs(t, err, expected)
		require.Equal(t, failed, r.requireCall("data", ""))
	})
}

func TestKeyThatBelongsToOtherBytesIsNotRepeated(t *testing.T) {
	runWithEachKeyStore(t, func(t *testing.T, r keyRecorder) {
		require.NotEqual(t, r.requireCall("data", "idempotency_key_reused"), r.requireCall("data", ""))
	})
}

func listKeyFiles(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*-*"))
	require.NoError(t, err)
	return paths
}

// A copy of the directory has no locks, like the directory of a process that was killed.
func TestKeyIsStoredBeforeThePublisherHasAllBytes(t *testing.T) {
	for _, data := range []string{"small", strings.Repeat("large", 1<<18)} {
		r, restarted := keyRecorder{t, "token", client.SubmitOptions{KeyDirectory: t.TempDir()}}, t.TempDir()
		killed, err := r.sendData(strings.NewReader(data), "", func() { require.NoError(t, os.CopyFS(restarted, os.DirFS(r.options.KeyDirectory))) })
		require.NoError(t, err)
		require.Empty(t, listKeyFiles(t, r.options.KeyDirectory))
		r.options.KeyDirectory = restarted
		require.Equal(t, killed, r.requireCall(data, ""))
	}
}

func TestExpiredKeyFileIsDeleted(t *testing.T) {
	r := keyRecorder{t, "token", client.SubmitOptions{KeyDirectory: t.TempDir()}}
	r.requireCall("data", "not_certified")
	require.NoError(t, os.Chtimes(listKeyFiles(t, r.options.KeyDirectory)[0], time.Time{}, time.Now().Add(-retrykey.Lifetime-time.Minute)))
	r.requireCall("other", "")
	require.Empty(t, listKeyFiles(t, r.options.KeyDirectory))
}

// removingReader deletes a directory at its first Read.
type removingReader struct {
	io.Reader
	directory string
}

func (r removingReader) Read(buffer []byte) (int, error) {
	if err := os.RemoveAll(r.directory); err != nil {
		return 0, err
	}
	return r.Reader.Read(buffer)
}

func TestUploadDoesNotEndUnlessItsKeyIsStored(t *testing.T) {
	r := keyRecorder{t, "token", client.SubmitOptions{KeyDirectory: t.TempDir()}}
	_, err := r.sendData(removingReader{strings.NewReader("data"), r.options.KeyDirectory}, "", nil)
	require.ErrorContains(t, err, "keep the idempotency key")
}

// A container without a base image has no temporary directory.
func TestFailedCallMakesNoSmallStreamNeedATemporaryDirectory(t *testing.T) {
	runWithEachKeyStore(t, func(t *testing.T, r keyRecorder) {
		large := strings.Repeat("x", 17<<20)
		keys := map[string]string{"small": r.requireCall("small", "not_certified"), large: r.requireCall(large, "not_certified")}
		for _, data := range []string{large, "small"} {
			repeated, err := r.sendData(bytes.NewBufferString(data), "", nil)
			require.NoError(t, err)
			require.Equal(t, keys[data], repeated)
			t.Setenv("TMPDIR", filepath.Join(os.TempDir(), rand.Text()))
		}
	})
}

func TestResultShowsThatTheKeyOfAFailedCallWasTaken(t *testing.T) {
	runWithEachKeyStore(t, func(t *testing.T, r keyRecorder) {
		var repetitions []bool
		r.options.OnPublished = func(published client.Publication) error {
			repetitions = append(repetitions, published.IsRepetition)
			return nil
		}
		for _, refusal := range []string{"", "not_certified", "", ""} {
			r.requireCall("data", refusal)
		}
		require.Equal(t, []bool{false, true, false}, repetitions)
	})
}

func TestRepetitionWithAReplacedTokenHasTheKeyOfTheFailedCall(t *testing.T) {
	runWithEachKeyStore(t, func(t *testing.T, r keyRecorder) {
		namespace := rand.Text()
		callWithNewToken := func(networkByte byte, namespace, refusal string) string {
			r.token = retrykey.AddScope(rand.Text(), [32]byte{networkByte}, namespace)
			return r.requireCall("data", refusal)
		}
		failed := callWithNewToken(1, namespace, "not_certified")
		require.NotEqual(t, failed, callWithNewToken(1, "other", ""))
		require.NotEqual(t, failed, callWithNewToken(2, namespace, ""))
		require.Equal(t, failed, callWithNewToken(1, namespace, ""))
	})
}

func TestRepetitionWithAReplacedOperatorsTokenHasTheKeyOfTheFailedCall(t *testing.T) {
	r := keyRecorder{t, rand.Text(), client.SubmitOptions{KeyDirectory: t.TempDir()}}
	failed := r.requireCall("data", "not_certified")
	r.token = rand.Text()
	repeated := r.requireCall("data", "")
	knownbug.ExpectFailure(t, "W736", func(t testing.TB) { require.Equal(t, failed, repeated) })
}
