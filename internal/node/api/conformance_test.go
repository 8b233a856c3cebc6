package api_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
	"github.com/cobalt-relay/colonnade/internal/web/gateway"
)

const (
	batchLine = `{"data":"AA=="}` + "\n"
	// openBatchLimit batches of unknown length and largeEntryCount entries use up a token's memory.
	openBatchLimit, largeEntryCount = 12, 17_000
)

func startGateway(t *testing.T, network *devnettest.Network) devnet.Node {
	file, err := networkfile.Load(network.NetworkFile)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var server errgroup.Group
	server.Go(func() error {
		return gateway.Serve(t.Context(), listener, gateway.Options{
			Network: file, Logger: slog.New(slog.DiscardHandler), PublisherURLs: []string{network.Nodes[0].APIURL}, AllowsReducedDurability: true,
		})
	})
	t.Cleanup(func() { require.NoError(t, server.Wait()) })
	return devnet.Node{APIURL: "http://" + listener.Addr().String()}
}

// openRequest sends the header of a POST with further header lines, and then body.
func openRequest(t *testing.T, target devnet.Node, path string, authorization []string, header, body string) net.Conn {
	conn, err := memnet.GetDialer(t)(t.Context(), "tcp", strings.TrimPrefix(target.APIURL, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(devnettest.Timeout)))
	_, err = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/octet-stream\r\nAuthorization: %s\r\n%s\r\n\r\n%s", path, authorization[1], header, body)
	require.NoError(t, err)
	return conn
}

// openBatch sends the first largeEntryCount entries of a batch of unknown length.
func openBatch(t *testing.T, target devnet.Node, authorization []string) net.Conn {
	lines := strings.Repeat(batchLine, largeEntryCount)
	return openRequest(t, target, "/v1/batches", authorization, "Transfer-Encoding: chunked", fmt.Sprintf("%x\r\n%s\r\n", len(lines), lines))
}

// submissionServer is a publisher, whose alt-DA routes have another address, or a gateway.
type submissionServer struct {
	name        string
	data, altDA devnet.Node
}

func (s submissionServer) getTarget(path string) devnet.Node {
	if path == "/put" {
		return s.altDA
	}
	return s.data
}

// The gateway opens its own sockets, so this test runs in real time.
func TestPublisherAndGatewayAnswerSubmissionsAlike(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, 1, 0)
	altDA, _ := startAltDANode(t, network, 0, true)
	_, altDAAddress, _ := strings.Cut(altDA.APIURL, "@")
	network.StartNode(network.GetOptions(1))
	network.Publish(1)
	publisher, forwarder := network.Nodes[0], startGateway(t, network)
	operator, customer := getAuthorization(t, publisher), createToken(t, publisher, "customer")
	unknown := []string{"Authorization", "Bearer " + strings.Repeat("A", 26)}
	paths := []string{"/v1/data", "/v1/batches", "/put"}

	for name, test := range map[string]func(*testing.T, submissionServer){
		"the token is checked before the body is requested": func(t *testing.T, server submissionServer) {
			for _, path := range paths {
				requireRefusal(t, "401 unauthorized", server.getTarget(path), "POST", path, batchLine, binaryContentType...)
				conn := openRequest(t, server.getTarget(path), path, unknown, "Content-Length: 100\r\nExpect: 100-continue", "")
				require.Equal(t, "401 unauthorized", readRefusal(t, conn), path)
			}
		},
		"an empty or oversized body is refused": func(t *testing.T, server submissionServer) {
			for _, path := range paths {
				requireRefusal(t, "400 bad_request", server.getTarget(path), "POST", path, "", slices.Concat(operator, binaryContentType)...)
				require.Equal(t, "413 too_large", readRefusal(t, openRequest(t, server.getTarget(path), path, operator, "Content-Length: 9000000000", "")), path)
			}
			requireRefusal(t, "413 too_large", server.data, "POST", "/v1/batches", strings.Repeat(batchLine, 100_001), operator...)
		},
		"a refusal arrives after a long upload": func(t *testing.T, server submissionServer) {
			requireRefusal(t, "400 bad_request", server.data, "POST", "/v1/batches", "malformed\n"+strings.Repeat(batchLine, 500_000), operator...)
		},
		"a customer has only its namespace": func(t *testing.T, server submissionServer) {
			requireRefusal(t, "403 forbidden", server.data, "POST", "/v1/data?namespace=other", "x", customer...)
		},
		"a key names one submission": func(t *testing.T, server submissionServer) {
			for _, path := range paths {
				t.Run(path, func(t *testing.T) {
					t.Parallel()
					headers := slices.Concat(operator, binaryContentType, []string{"Idempotency-Key", server.name + path})
					statusCode, first := sendRequest(t, server.getTarget(path), "POST", path, batchLine, headers...)
					require.Equal(t, http.StatusOK, statusCode, "%s", first)
					_, repeated := sendRequest(t, server.getTarget(path), "POST", path, batchLine, headers...)
					require.Equal(t, first, repeated)
					requireRefusal(t, "422 idempotency_key_reused", server.getTarget(path), "POST", path, batchLine+batchLine, headers...)
				})
			}
		},
		"open batches of one token do not keep out another": func(t *testing.T, server submissionServer) {
			bulk := createToken(t, publisher, "bulk-"+server.name)
			for range 2 * openBatchLimit {
				openBatch(t, server.data, bulk)
			}
			conn := openBatch(t, server.data, customer)
			_, err := conn.Write([]byte("0\r\n\r\n"))
			require.NoError(t, err)
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			require.NoError(t, err)
			defer response.Body.Close()
			var reply api.BatchPublication
			require.NoError(t, json.NewDecoder(response.Body).Decode(&reply))
			require.Len(t, reply.Entries, largeEntryCount)
		},
	} {
		for _, server := range []submissionServer{{"publisher", publisher, devnet.Node{APIURL: "http://" + altDAAddress}}, {"gateway", forwarder, forwarder}} {
			t.Run(server.name+"/"+name, func(t *testing.T) {
				t.Parallel()
				test(t, server)
			})
		}
	}
}

func TestBatchBeyondTheMemoryOfItsTokenIsRefused(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 0)
		network.StartAll()
		network.Publish(1)
		publisher := network.Nodes[0]
		bulk := createToken(t, publisher, "bulk")
		for range openBatchLimit {
			openBatch(t, publisher, bulk)
		}
		time.Sleep(time.Second)
		requireRefusal(t, "503 queue_full", publisher, "POST", "/v1/batches", strings.Repeat(batchLine, largeEntryCount), bulk...)
		requireReply[api.BatchPublication](t, publisher, "POST", "/v1/batches", batchLine, bulk...)
	})
}

func TestWaitingRetriesAreBoundedForEachCustomer(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 0)
		options := network.GetOptions(0)
		options.MaxWaiterCount = 30
		network.StartNode(options)
		_, stopFull := network.StartNode(network.GetOptions(1))
		network.Publish(1)
		publisher := network.Nodes[0]
		busy, other := createToken(t, publisher, "busy"), createToken(t, publisher, "other")
		stopFull()
		var waiting []net.Conn
		// The operator has the third share.
		for _, customer := range []struct {
			authorization []string
			admittedCount int
		}{{busy, options.MaxWaiterCount}, {other, options.MaxWaiterCount / 3}} {
			sendRetry := func() net.Conn {
				return openRequest(t, publisher, "/v1/data", customer.authorization, "Idempotency-Key: key\r\nContent-Length: 1", "x")
			}
			for range customer.admittedCount {
				waiting = append(waiting, sendRetry())
			}
			time.Sleep(100 * time.Millisecond)
			require.Equal(t, "503 queue_full", readRefusal(t, sendRetry()))
		}
		network.StartNode(network.GetOptions(1))
		for _, conn := range waiting {
			require.Equal(t, "200 ", readRefusal(t, conn))
		}
		requireReply[api.Publication](t, publisher, "POST", "/v1/data", "x", append(busy, "Idempotency-Key", "key")...)
	})
}
