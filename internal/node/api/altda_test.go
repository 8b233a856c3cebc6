package api_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

var binaryContentType = []string{"Content-Type", "application/octet-stream"}

// startAltDANode returns a description whose APIURL is that of the alt-DA server, with the node's token as its password.
func startAltDANode(t *testing.T, network *devnettest.Network, index int, allowsReduced bool) (server devnet.Node, stop func()) {
	options := network.GetOptions(index)
	options.Config.AltDAAddress, options.Config.AltDAAllowsReduced = "127.0.0.1:0", allowsReduced
	running, stop := network.StartNode(options)
	token, err := api.ReadToken(network.Nodes[index].TokenFile)
	require.NoError(t, err)
	return devnet.Node{APIURL: strings.Replace(running.API.GetAltDAURL(), "//", "//:"+token+"@", 1)}, stop
}

func getInputPath(commitment []byte) string {
	return fmt.Sprintf("/get/0x%x?l1_inclusion_block_number=7", commitment)
}

// requireFailedRead also requires an empty body, because the OP Stack's client would leak its connection.
func requireFailedRead(t *testing.T, expected string, server devnet.Node, path, host string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.APIURL+path, nil)
	require.NoError(t, err)
	request.Host = host
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, expected, fmt.Sprintf("%d %s", response.StatusCode, response.Header.Get("Colonnade-Error")), path)
	require.NotEmpty(t, response.Header.Get("Colonnade-Error-Message"))
	require.Zero(t, response.ContentLength)
}

func putInput(t *testing.T, server devnet.Node, input []byte) (commitment []byte, reference round.Reference) {
	statusCode, commitment := sendRequest(t, server, http.MethodPost, "/put", string(input), binaryContentType...)
	require.Equal(t, http.StatusOK, statusCode, "%s", commitment)
	require.Equal(t, []byte{0x01, 0x43}, commitment[:2])
	reference, err := round.DecodeReference(commitment[2:])
	require.NoError(t, err)
	return commitment, reference
}

func TestAltDAServer(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 1)
		publisher, stopPublisher := startAltDANode(t, network, 0, true)
		_, stopFull := network.StartNode(network.GetOptions(1))
		member, _ := startAltDANode(t, network, 2, true)
		commitment, reference := putInput(t, publisher, []byte("frame"))
		devnettest.WaitForAcceptance(t, network.Nodes[2], reference.Round.Number)
		getChangedPath := func(change func(*round.Reference)) string {
			changed := reference
			change(&changed)
			return getInputPath(slices.Concat(commitment[:2], changed.Encode()))
		}

		runStep(t, "concurrent inputs are readable at another node at once", func(t *testing.T) {
			var group sync.WaitGroup
			for index := range 32 {
				group.Go(func() {
					input := bytes.Repeat([]byte{byte(index), 0xff, 0}, 1+index*index*100)
					commitment, _ := putInput(t, publisher, input)
					statusCode, output := sendRequest(t, member, http.MethodGet, getInputPath(commitment), "")
					assert.True(t, statusCode == http.StatusOK && bytes.Equal(input, output), "input %d: %d %.200q", index, statusCode, output)
				})
			}
			group.Wait()
		})
		runStep(t, "a repeated put gets the first commitment", func(t *testing.T) {
			repeated, _ := putInput(t, publisher, []byte("frame"))
			require.Equal(t, commitment, repeated)
		})
		runStep(t, "refusals", func(t *testing.T) {
			_, address, _ := strings.Cut(publisher.APIURL, "@")
			requireRefusal(t, "401 unauthorized", devnet.Node{APIURL: "http://" + address}, http.MethodPost, "/put", "x", binaryContentType...)
			requireRefusal(t, "400 bad_request", publisher, http.MethodPost, "/put", "", binaryContentType...)
			requireRefusal(t, "400 bad_request", publisher, http.MethodPost, "/put/0x00ab", "x", binaryContentType...)
			requireRefusal(t, "415 unsupported_media_type", publisher, http.MethodPost, "/put", "x", "Content-Type", "text/plain")
			requireRefusal(t, "403 forbidden_origin", publisher, http.MethodPost, "/put", "x", append([]string{"Origin", "null"}, binaryContentType...)...)
			requireFailedRead(t, "403 forbidden_host", publisher, getInputPath(commitment), "rebound.invalid")
			requireRefusal(t, "403 not_publisher", member, http.MethodPost, "/put", "x", binaryContentType...)
			requireRefusal(t, "404 not_found", publisher, http.MethodPost, "/v1/data", "x", binaryContentType...)
			requireRefusal(t, "404 not_found", network.Nodes[0], http.MethodPost, "/put", "x", binaryContentType...)
			requireFailedRead(t, "400 bad_request", member, "/get/0xzz", "")
			requireFailedRead(t, "404 unknown_commitment", member, getInputPath(commitment[1:]), "")
			requireFailedRead(t, "404 unknown_commitment", member, getInputPath(commitment[:40]), "")
			requireFailedRead(t, "404 unknown_round", member, getChangedPath(func(r *round.Reference) { r.Digest[0]++ }), "")
			requireFailedRead(t, "503 unavailable", member, getChangedPath(func(r *round.Reference) { r.Round.Hash[0]++ }), "")
			requireFailedRead(t, "503 unavailable", member, getChangedPath(func(r *round.Reference) { r.Round.Number = 1 << 40 }), "")
		})
		runStep(t, "an isolated node does not deny a round that may exist", func(t *testing.T) {
			stopPublisher()
			stopFull()
			time.Sleep(3 * time.Second) // Two further rounds could have been released by then.
			status, err := network.Nodes[2].GetClient().GetNode(t.Context())
			require.NoError(t, err)
			statusCode, body := sendRequest(t, member, http.MethodGet, getChangedPath(func(r *round.Reference) { r.Round.Number = status.LatestRound + 2 }), "")
			require.Equal(t, http.StatusServiceUnavailable, statusCode, "%s", body)
		})
	})
}

// A local caller could be a proxy, so this test needs real sockets.
func TestAltDARefusesALocalCallerWithoutAToken(t *testing.T) {
	t.Parallel()
	publisher, _ := startAltDANode(t, devnettest.Create(t, 1, 0), 0, true)
	_, address, _ := strings.Cut(publisher.APIURL, "@")
	requireRefusal(t, "401 unauthorized", devnet.Node{APIURL: "http://" + address}, http.MethodPost, "/put", "frame", binaryContentType...)
}

func TestRevocationRefusesARunningPut(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 0)
		server, _ := startAltDANode(t, network, 0, true)
		network.StartNode(network.GetOptions(1))
		network.Publish(1)
		authorization := getAuthorization(t, network.Nodes[0])
		_, address, _ := strings.Cut(server.APIURL, "@")
		conn, err := memnet.GetDialer(t)(t.Context(), "tcp", address)
		require.NoError(t, err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "POST /put HTTP/1.1\r\nHost: localhost\r\nAuthorization: Basic %s\r\nContent-Type: application/octet-stream\r\nContent-Length: 2\r\n\r\nx",
			base64.StdEncoding.EncodeToString([]byte(":"+strings.TrimPrefix(authorization[1], "Bearer "))))
		require.NoError(t, err)
		time.Sleep(time.Second)
		requireReply[api.TokenList](t, network.Nodes[0], "DELETE", "/v1/tokens/default", "", authorization...)
		_, err = conn.Write([]byte("y"))
		require.NoError(t, err)
		require.Equal(t, "401 unauthorized", readRefusal(t, conn))
	})
}

func TestAltDAAnswersNotFoundAfterExpiry(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.CreateLayout(t, devnet.Layout{FullCount: 1, Scheme: "sha256", Interval: time.Second, Retention: 4 * time.Second, MaxRows: 16})
		publisher, _ := startAltDANode(t, network, 0, true)
		network.StartNode(network.GetOptions(1))
		commitment, _ := putInput(t, publisher, []byte("frame"))
		devnettest.WaitUntil(t, "the input has expired", func() bool {
			statusCode, _ := sendRequest(t, publisher, http.MethodGet, getInputPath(commitment), "")
			return statusCode != http.StatusOK
		})
		requireFailedRead(t, "404 expired", publisher, getInputPath(commitment), "")
	})
}

func TestAltDAAddressMustBeLoopback(t *testing.T) {
	config := node.DefaultConfig()
	require.Empty(t, config.AltDAAddress)
	for address, isValid := range map[string]bool{"127.0.0.1:3100": true, "[::1]:3100": true, "0.0.0.0:3100": false, ":3100": false, "127.0.0.1": false} {
		config.AltDAAddress = address
		require.Equal(t, isValid, config.Validate() == nil, address)
	}
}

func TestAltDARefusesReducedDurabilityUntilMembersCoverTheData(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 2, 1)
		server, _ := startAltDANode(t, network, 0, false)
		for index := 1; index < len(network.Nodes); index++ {
			network.StartNode(network.GetOptions(index))
		}
		_, publication := network.Publish(1)
		require.True(t, publication.IsDurabilityReduced)
		requireRefusal(t, "503 reduced_durability", server, http.MethodPost, "/put", "frame", binaryContentType...)

		member := network.Nodes[3]
		devnettest.WaitUntil(t, "the retry succeeds", func() bool {
			sendRequest(t, member, http.MethodPut, "/v1/custody", `{"group_count": 100}`, getAuthorization(t, member)...)
			statusCode, _ := sendRequest(t, server, http.MethodPost, "/put", "frame", binaryContentType...)
			return statusCode == http.StatusOK
		})
	})
}
