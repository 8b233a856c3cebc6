package api_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/api"
)

type acceptingBackend struct{ api.AltDABackend }

func (acceptingBackend) PublishInput(context.Context, string, io.Reader) (round.Reference, error) {
	return round.Reference{}, nil
}

func TestAnotherUserNeedsTheTokenToPublish(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a socket to another user")
	}
	const otherUserID = 12345
	dialer := net.Dialer{Control: func(_, _ string, conn syscall.RawConn) (err error) {
		controlError := conn.Control(func(descriptor uintptr) { err = syscall.Fchown(int(descriptor), otherUserID, -1) })
		return errors.Join(err, controlError)
	}}
	other, url := &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}, serveAltDA(t, acceptingBackend{})+"/put"
	postInput := func(client *http.Client, credentials string) int {
		response, err := client.Post(strings.Replace(url, "//", "//"+credentials, 1), "application/octet-stream", strings.NewReader("frame"))
		if errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EPERM) {
			t.Skip("this container cannot give a socket to another user")
		}
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	require.Equal(t, http.StatusOK, postInput(http.DefaultClient, ""))
	require.Equal(t, http.StatusUnauthorized, postInput(other, ""))
	require.Equal(t, http.StatusUnauthorized, postInput(other, ":wrong@"))
	require.Equal(t, http.StatusOK, postInput(other, ":secret@"))
}
