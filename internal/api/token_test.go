package api_test

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/api"
	"github.com/cobalt-relay/colonnade/internal/devnet"
	"github.com/cobalt-relay/colonnade/internal/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/longtest"
)

func TestRevokedOperatorTokensAreRefusedAndReplacedAlsoAfterARestore(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	network := devnettest.CreateLayout(t, devnet.Layout{
		HasStandby: true, FullCount: 1, Scheme: "sha256", Interval: time.Second, Retention: time.Hour, MaxRows: 16,
	})
	activeIndex, standbyIndex := 0, 2
	require.NoError(t, os.Remove(network.Nodes[standbyIndex].TokenFile))
	stops := network.StartAll()
	devnettest.WaitUntil(t, "the active publisher admits the token of the standby", func() bool {
		activeIndex, standbyIndex = standbyIndex, activeIndex
		statusCode, _ := sendRequest(t, network.Nodes[activeIndex], "GET", api.TokensPath, "", getAuthorization(t, network.Nodes[standbyIndex])...)
		return statusCode == http.StatusOK
	})
	active, standby := network.Nodes[activeIndex], network.Nodes[standbyIndex]
	own, leaked := getAuthorization(t, active), getAuthorization(t, standby)
	waitForStatus := func(expected int, target devnet.Node, authorization []string) {
		devnettest.WaitUntil(t, http.StatusText(expected), func() bool {
			statusCode, _ := sendRequest(t, target, "GET", api.TokensPath, "", authorization...)
			return statusCode == expected
		})
	}
	stops[standbyIndex]()
	waitForStatus(http.StatusOK, active, leaked)

	requireReply[api.TokenList](t, active, "DELETE", "/v1/tokens/default", "", leaked...)
	requireRefusal(t, "401 unauthorized", active, "POST", "/v1/data", "x", own...)
	requireReply[api.Publication](t, active, "POST", "/v1/data", "x", getAuthorization(t, active)...)
	stops[activeIndex]()

	// The standby's data directory predates the revocation.
	network.StartNode(network.GetOptions(standbyIndex))
	waitForStatus(http.StatusUnauthorized, standby, leaked)
	devnettest.WaitUntil(t, "the token file is replaced", func() bool { return getAuthorization(t, standby)[1] != leaked[1] })
	waitForStatus(http.StatusOK, standby, getAuthorization(t, standby))
}

func TestUploadWhoseTokenCannotBeCheckedIsReadBeforeItsRefusal(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, 1, 0)
	network.StartNode(network.GetOptions(0))
	conn, err := net.Dial("tcp", strings.TrimPrefix(network.Nodes[0].APIURL, "http://"))
	require.NoError(t, err)
	defer conn.Close()
	body := make([]byte, 32<<20)
	_, err = fmt.Fprintf(conn, "POST /v1/data HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer token-of-a-customer\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	require.NoError(t, err)
	require.Equal(t, "503 not_ready", readRefusal(t, conn))
}

func TestByteOrderMarkStaysPartOfATokenAndIsNamedInARefusal(t *testing.T) {
	t.Parallel()
	const token = "\ufeff0123456789abcdef"
	path := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(path, []byte(token+"\r\n"), 0o600))
	actual, err := api.ReadToken(path)
	require.NoError(t, err)
	require.Equal(t, token, actual)

	network := devnettest.Create(t, 1, 0)
	network.StartAll()
	_, err = client.Publisher{URL: network.Nodes[1].APIURL, Token: token}.Publish(t.Context(), strings.NewReader("data"))
	require.ErrorContains(t, err, "401 unauthorized: the token starts with a byte order mark")
}
