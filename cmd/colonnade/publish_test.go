package main

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// startMockPublisher returns the arguments of a publish command, and the keys that it has sent. An empty reference is a refusal.
func startMockPublisher(t *testing.T, getReference func(requestIndex int) string) (arguments []string, keys chan string) {
	keys = make(chan string, 10)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if length, _ := io.Copy(io.Discard, request.Body); length == 0 {
			http.Error(writer, `{"error": "bad_request"}`, http.StatusBadRequest)
			return
		}
		keys <- request.Header.Get("Idempotency-Key")
		reference := getReference(len(keys) - 1)
		if reference == "" {
			http.Error(writer, `{"error": "not_certified"}`, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintf(writer, `{"reference": %q}`, reference)
	}))
	t.Cleanup(server.Close)
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte("token"), 0o600))
	return []string{"publish", "-", "--api", server.URL, "--token-file", tokenPath}, keys
}

func TestRepeatedPublishCommandSendsTheKeyOfTheFailedOne(t *testing.T) {
	for _, home := range []string{t.TempDir(), ""} {
		t.Setenv("HOME", home)
		t.Setenv("XDG_CACHE_HOME", "")
		t.Setenv("TMPDIR", t.TempDir())
		reference := round.Reference{Round: round.ID{Number: 1}, Length: 4, Digest: sha256.Sum256([]byte("data"))}.String()
		arguments, keys := startMockPublisher(t, func(index int) string { return []string{"", reference, reference}[index] })
		for _, expected := range []int{1, 0, 0} {
			status, _, stderr := runWithInput("data", arguments...)
			require.Equal(t, expected, status, stderr)
		}
		failed := <-keys
		require.Equal(t, failed, <-keys)
		require.NotEqual(t, failed, <-keys)
	}
}

func TestPublishWithoutAUsableKeyDirectoryPrintsItsKey(t *testing.T) {
	temporary := t.TempDir()
	t.Setenv("HOME", os.DevNull)
	t.Setenv("XDG_CACHE_HOME", "")
	// Another user may have prepared any entry of the temporary directory.
	require.NoError(t, os.Symlink(t.TempDir(), filepath.Join(temporary, fmt.Sprint("colonnade-idempotency-keys-", os.Getuid()))))
	reference := round.Reference{Round: round.ID{Number: 1}, Length: 4, Digest: sha256.Sum256([]byte("data"))}.String()
	arguments, keys := startMockPublisher(t, func(int) string { return reference })
	for _, path := range []string{os.DevNull, temporary} {
		t.Setenv("TMPDIR", path)
		status, _, stderr := runWithInput("data", arguments...)
		require.Zero(t, status, stderr)
		require.Contains(t, stderr, "--idempotency-key "+<-keys)
	}
}

func TestPublishWithANetworkPrintsNoReferenceToOtherBytes(t *testing.T) {
	for stored, expectedStatus := range map[string]int{"data": 0, "fake": 1} {
		n := startMockNetwork(t)
		listed := round.Reference{Round: round.ID{Number: 1}, Length: 4, Digest: sha256.Sum256([]byte("data"))}
		index := round.IndexEntry{Namespace: "own", Reference: listed}.AppendEncoding(nil)
		header := n.ReleaseFields(round.HeaderFields{Term: n.GetFirstTerm(), DataBytes: 4, IndexBytes: len(index)}, slices.Concat([]byte(stored), index))
		n.StoreCertificate(header)
		listed.Round = header.ID
		arguments, _ := startMockPublisher(t, func(int) string { return listed.String() })
		status, stdout, stderr := runWithInput("data", append(arguments, "--network", n.File.Path, "--key-directory", t.TempDir())...)
		require.Equal(t, expectedStatus, status, stderr)
		require.Equal(t, []string{listed.String() + "\n", ""}[expectedStatus], stdout)
	}
}

func TestPublishWithSeveralFilesPrintsOnlyMatchingReferencesInOrder(t *testing.T) {
	directory := t.TempDir()
	var paths, references []string
	for _, content := range []string{"one", "two", ""} {
		paths = append(paths, filepath.Join(directory, "file-"+content))
		require.NoError(t, os.WriteFile(paths[len(paths)-1], []byte(content), 0o600))
		references = append(references, round.Reference{Round: round.ID{Number: 1}, Length: 3, Digest: sha256.Sum256([]byte(content))}.String())
	}
	keys := make(chan string, 10)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.URL.Path != "/v1/batches" || string(body) != "{\"data\":\"b25l\"}\n{\"data\":\"dHdv\"}\n" {
			http.Error(writer, `{"error": "bad_request"}`, http.StatusBadRequest)
			return
		}
		keys <- request.Header.Get("Idempotency-Key")
		fmt.Fprintf(writer, `{"entries": [{"reference": %q}, {"reference": %q}]}`, references[0], references[len(keys)-1])
	}))
	defer server.Close()
	arguments := []string{"publish", "--api", server.URL, "--token-file", paths[0], "--key-directory", directory}

	status, stdout, stderr := runWithInput("", slices.Concat(arguments, paths)...)
	require.Equal(t, []any{1, ""}, []any{status, stdout})
	require.Contains(t, stderr, paths[2]+" is empty")
	status, stdout, stderr = runWithInput("", slices.Concat(arguments, paths[:2])...)
	require.Equal(t, []any{1, ""}, []any{status, stdout})
	require.Contains(t, stderr, "the publisher's reference names")
	status, stdout, stderr = runWithInput("", slices.Concat(arguments, paths[:2])...)
	require.Equal(t, []any{0, references[0] + "\n" + references[1] + "\n"}, []any{status, stdout}, stderr)
	require.Equal(t, <-keys, <-keys)
}
