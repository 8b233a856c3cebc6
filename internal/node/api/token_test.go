package api_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestStandbyTakesTheOperatorsTokenAndNeverARevokedOne(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.CreateLayout(t, devnet.Layout{
			HasStandby: true, FullCount: 1, Scheme: "sha256", Interval: time.Second, Retention: time.Hour, MaxRows: 16,
		})
		activeIndex, standbyIndex := 0, 2
		stops := network.StartAll()
		devnettest.WaitUntil(t, "a publisher is active", func() bool {
			activeIndex, standbyIndex = standbyIndex, activeIndex
			statusCode, _ := sendRequest(t, network.Nodes[activeIndex], "POST", "/v1/data", "x", getAuthorization(t, network.Nodes[activeIndex])...)
			return statusCode == http.StatusOK
		})
		active, standby := network.Nodes[activeIndex], network.Nodes[standbyIndex]
		leaked := getAuthorization(t, standby)
		stops[standbyIndex]()

		requireReply[api.TokenList](t, active, "DELETE", "/v1/tokens/default", "", leaked...)
		requireRefusal(t, "401 unauthorized", active, "POST", "/v1/data", "x", leaked...)
		replacement := getAuthorization(t, active)
		requireReply[api.Publication](t, active, "POST", "/v1/data", "x", replacement...)
		stops[activeIndex]()

		// The standby's data directory predates the revocation.
		network.StartNode(network.GetOptions(standbyIndex))
		devnettest.WaitUntil(t, "the revoked token is refused", func() bool {
			statusCode, _ := sendRequest(t, standby, "POST", "/v1/data", "x", leaked...)
			require.NotEqual(t, http.StatusOK, statusCode)
			return statusCode == http.StatusUnauthorized
		})
		devnettest.WaitUntil(t, "the token file has the replacement", func() bool { return getAuthorization(t, standby)[1] == replacement[1] })
		requireReply[api.Publication](t, standby, "POST", "/v1/data", "x", replacement...)

		// The former leader returns, and gets the next replacement without a request.
		network.StartNode(network.GetOptions(activeIndex))
		requireReply[api.TokenList](t, standby, "DELETE", "/v1/tokens/default", "", replacement...)
		require.NotEqual(t, replacement, getAuthorization(t, standby))
		devnettest.WaitUntil(t, "both token files are equal", func() bool { return getAuthorization(t, active)[1] == getAuthorization(t, standby)[1] })
	})
}

func TestTokenFileGrantsNoPublishingButGetsTheOperatorsToken(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		const chosen = "correct horse battery staple"
		network := devnettest.Create(t, 1, 0)
		stops := network.StartAll()
		network.Publish(1)
		publisher := network.Nodes[0]
		operator := getAuthorization(t, publisher)
		stops[0]()
		require.NoError(t, api.WriteToken(publisher.TokenFile, chosen))
		network.StartNode(network.GetOptions(0))
		generated := getAuthorization(t, publisher)
		require.NotContains(t, generated[1], chosen)
		devnettest.WaitUntil(t, "the file's token is refused", func() bool {
			statusCode, body := sendRequest(t, publisher, "POST", "/v1/data", "x", generated...)
			require.NotEqual(t, http.StatusOK, statusCode)
			return statusCode == http.StatusUnauthorized && strings.Contains(string(body), "--reset-operator-token")
		})
		requireRefusal(t, "409 no_token_import", publisher, "POST", api.TokenImportPath, "{}", generated...)
		requireReply[api.Publication](t, publisher, "POST", "/v1/data", "x", operator...)
		require.Equal(t, operator, getAuthorization(t, publisher))
	})
}

func TestRestoredTokenFileGetsTheReplacement(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 0)
		stops := network.StartAll()
		network.Publish(1)
		publisher := network.Nodes[0]
		revoked, err := api.ReadToken(publisher.TokenFile)
		require.NoError(t, err)
		for range 2 {
			requireReply[api.TokenList](t, publisher, "DELETE", "/v1/tokens/default", "", getAuthorization(t, publisher)...)
		}
		replacement := getAuthorization(t, publisher)
		require.NotContains(t, replacement[1], revoked)
		stops[0]()
		require.NoError(t, api.WriteToken(publisher.TokenFile, revoked))
		network.StartNode(network.GetOptions(0))
		devnettest.WaitUntil(t, "the token file has the replacement", func() bool { return getAuthorization(t, publisher)[1] == replacement[1] })
		requireRefusal(t, "401 unauthorized", publisher, "POST", "/v1/data", "x", "Authorization", "Bearer "+revoked)
	})
}

func TestUploadWhoseTokenCannotBeCheckedIsReadBeforeItsRefusal(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 0)
		network.StartNode(network.GetOptions(0))
		conn, err := memnet.GetDialer(t)(t.Context(), "tcp", strings.TrimPrefix(network.Nodes[0].APIURL, "http://"))
		require.NoError(t, err)
		defer conn.Close()
		body := make([]byte, 32<<20)
		_, err = fmt.Fprintf(conn, "POST /v1/data HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer token-of-a-customer\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		require.NoError(t, err)
		require.Equal(t, "503 not_ready", readRefusal(t, conn))
	})
}

func TestByteOrderMarkStaysPartOfATokenAndIsNamedInARefusal(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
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
	})
}
