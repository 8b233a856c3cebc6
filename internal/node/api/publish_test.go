package api_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func requireReply[T any](t *testing.T, target devnet.Node, method, path, body string, headers ...string) (decoded T) {
	t.Helper()
	statusCode, reply := sendRequest(t, target, method, path, body, headers...)
	require.Equal(t, http.StatusOK, statusCode, "%s", reply)
	require.NoError(t, json.Unmarshal(reply, &decoded))
	return decoded
}

func createToken(t *testing.T, target devnet.Node, name string) (authorization []string) {
	created := requireReply[api.NewToken](t, target, "POST", api.TokensPath, fmt.Sprintf(`{"name": %q}`, name), getAuthorization(t, target)...)
	return []string{"Authorization", "Bearer " + created.Token}
}

func TestCustomerTokenOnlyPublishesUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 0)
		stops := network.StartAll()
		active := network.Nodes[0]
		operator, customer := getAuthorization(t, active), createToken(t, active, "rollup")
		for _, request := range []string{"GET /v1/tokens", "POST /v1/tokens", "DELETE /v1/tokens/rollup", "PUT /v1/custody", "POST /v1/data?namespace=default"} {
			method, path, _ := strings.Cut(request, " ")
			requireRefusal(t, "403 forbidden", active, method, path, "", customer...)
			requireRefusal(t, "401 unauthorized", active, method, path, "")
		}
		for name, expected := range map[string]string{"rollup": "409 token_exists", "default": "409 token_exists", "../x": "400 bad_request", "": "400 bad_request"} {
			requireRefusal(t, expected, active, "POST", api.TokensPath, fmt.Sprintf(`{"name": %q}`, name), operator...)
		}
		requireRefusal(t, "400 bad_request", active, "POST", "/v1/data?namespace=a/b", "x", operator...)
		requireRefusal(t, "400 bad_request", active, "POST", "/v1/data?namespace=rollup;x=1", "x", operator...)
		requireRefusal(t, "400 bad_request", active, "POST", "/v1/data?namespace=rollup%", "x", operator...)
		requireRefusal(t, "404 unknown_token", active, "DELETE", "/v1/tokens/other", "", operator...)
		requireRefusal(t, "403 not_publisher", network.Nodes[1], "GET", api.TokensPath, "", getAuthorization(t, network.Nodes[1])...)

		keyed := append([]string{"Idempotency-Key", "batch-1"}, customer...)
		first := requireReply[api.Publication](t, active, "POST", "/v1/data", "batch", keyed...)
		stops[0]()
		_, stop := network.StartNode(network.GetOptions(0))
		require.Equal(t, first, requireReply[api.Publication](t, active, "POST", "/v1/data", "batch", keyed...))
		requireRefusal(t, "422 idempotency_key_reused", active, "POST", "/v1/data", "other batch", keyed...)

		listed := requireReply[api.TokenList](t, active, "DELETE", "/v1/tokens/rollup", "", operator...).Tokens
		require.Equal(t, []node.TokenStatus{{Name: "default"}, {Name: "rollup", CreatedAt: listed[1].CreatedAt, IsRevoked: true, PublishedCount: 1, PublishedBytes: 5}}, listed)
		requireRefusal(t, "401 unauthorized", active, "POST", "/v1/data", "x", customer...)
		stop()
		network.StartNode(network.GetOptions(0))
		replacement := createToken(t, active, "rollup")
		requireRefusal(t, "401 unauthorized", active, "POST", "/v1/data", "x", customer...)
		requireReply[api.Publication](t, active, "POST", "/v1/data", "x", replacement...)
	})
}

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// startUpload sends a request that announces contentLength bytes, and body.
func startUpload(t *testing.T, target devnet.Node, contentLength int, body string) halfCloser {
	conn, err := memnet.GetDialer(t)(t.Context(), "tcp", strings.TrimPrefix(target.APIURL, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	_, err = fmt.Fprintf(conn, "POST /v1/data HTTP/1.1\r\nHost: localhost\r\nAuthorization: %s\r\nContent-Length: %d\r\n\r\n%s", getAuthorization(t, target)[1], contentLength, body)
	require.NoError(t, err)
	return conn.(halfCloser)
}

func readRefusal(t *testing.T, conn net.Conn) string {
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	var refusal api.Error
	require.NoError(t, json.NewDecoder(response.Body).Decode(&refusal))
	return fmt.Sprint(response.StatusCode, " ", refusal.Code)
}

func TestPublisherWithoutPeersAcknowledgesNothingAndBoundsItsQueue(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 0)
		options := network.GetOptions(0)
		options.Config.MaxQueueMiB = 4
		network.StartNode(options)
		_, stopFull := network.StartNode(network.GetOptions(1))
		network.Publish(1) // No token publishes before the network's first term.
		stopFull()
		isolated := network.Nodes[0]
		truncated := startUpload(t, isolated, 1000, "ten bytes.")
		require.NoError(t, truncated.CloseWrite())
		require.Equal(t, "400 bad_request", readRefusal(t, truncated))

		const admittedCount, excessCount, bodyBytes = 1024, 50, 4 // Each counts as 4 KiB.
		var uploads []net.Conn
		for index := range admittedCount + excessCount {
			uploads = append(uploads, startUpload(t, isolated, bodyBytes, fmt.Sprintf("%04d", index)))
		}
		refusalCounts := map[string]int{}
		for _, upload := range uploads {
			refusalCounts[readRefusal(t, upload)]++
		}
		require.Equal(t, map[string]int{"503 not_certified": admittedCount, "503 queue_full": excessCount}, refusalCounts)
		require.EqualValues(t, bodyBytes*admittedCount, requireReply[node.Status](t, isolated, "GET", "/v1/node", "").QueuedBytes)
	})
}
