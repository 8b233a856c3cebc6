package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/node/api"
)

// startFixedAPI answers every request with reply.
func startFixedAPI(t *testing.T, reply string) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write([]byte(reply)) // The command reports a failure.
	}))
	t.Cleanup(server.Close)
	return server
}

func TestRedirectedTokenIsPrivate(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("files have no mode")
	}
	tokenPath := filepath.Join(t.TempDir(), "api-token")
	require.NoError(t, api.WriteToken(tokenPath, "operator-token-of-this-test"))
	output, err := os.Create(filepath.Join(t.TempDir(), "rollup-token"))
	require.NoError(t, err)
	defer output.Close()
	require.NoError(t, output.Chmod(0o644))
	root := newRootCommand()
	root.SetArgs([]string{"token", "create", "rollup", "--api", startFixedAPI(t, `{"token": "secret"}`).URL, "--token-file", tokenPath})
	root.SetOut(output)
	require.Zero(t, cli.Execute(root))
	info, err := output.Stat()
	require.NoError(t, err)
	require.Positive(t, info.Size())
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
}
