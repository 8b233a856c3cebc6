package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

func writeInputFile(t *testing.T, data []byte) string {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return path
}

func newOperatorClient(t *testing.T, target devnet.Node) client.Publisher {
	token, err := api.ReadToken(target.TokenFile)
	require.NoError(t, err)
	return client.Publisher{URL: target.APIURL, Token: token}
}

func requireFetchedData(t *testing.T, networkFile, reference string, expected []byte) {
	t.Helper()
	result := runCommand(t, "fetch", reference, "--network", networkFile, "--output", "-")
	require.True(t, result.stdout == string(expected), "%d of %d bytes: %s", len(result.stdout), len(expected), result.stderr)
}

func TestAcknowledgedDataSurvivesTheDestructionOfThePublisherAtTheReply(t *testing.T) {
	t.Parallel()
	manifest, _ := startDevnet(t, t.TempDir(), "--members=16", "--full=1", "--scheme=sha256", "--round-interval=2s", "--blobs=0")
	publisher, data := manifest.Nodes[0], commitmenttest.GeneratePayload(1, 6_000_000)
	published, err := newOperatorClient(t, publisher).Submit(t.Context(), bytes.NewReader(data), client.SubmitOptions{})
	require.NoError(t, syscall.Kill(manifest.Nodes[1].PID, syscall.SIGKILL))
	killNode(t, publisher)
	require.NoError(t, err)
	require.False(t, published.IsDurabilityReduced)
	for _, name := range []string{node.StoreDirectoryName, node.PublisherDirectoryName} {
		require.NoError(t, os.RemoveAll(filepath.Join(publisher.DataDirectory, name)))
	}
	reference := published.Reference.String()
	requireFetchedData(t, manifest.NetworkFile, reference, data)
	require.Equal(t, reference, requireSuccess(t, "list", "--namespace=default", "--network", manifest.NetworkFile))

	startBackground(t, publisher.Command...)
	waitForStatus(t, publisher)
	next := requireSuccess(t, "publish", writeInputFile(t, []byte{1}), "--api", publisher.APIURL, "--token-file", publisher.TokenFile)
	require.Equal(t, reference+"\n"+next, requireSuccess(t, "list", "--namespace=default", "--network", manifest.NetworkFile))
	requireFetchedData(t, manifest.NetworkFile, reference, data)
}

// startAltDA runs "colonnade alt-da" and returns its URL.
func startAltDA(t *testing.T, arguments ...string) string {
	address := devnettest.ReserveAddress(t)
	startBackground(t, append([]string{executable, "alt-da", "--alt-da-address", address}, arguments...)...)
	devnettest.WaitUntil(t, "the alt-DA server listens", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return "http://" + address
}

func callAltDA(t *testing.T, method, url string, body []byte) (statusCode int, reply []byte) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, bytes.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/octet-stream")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, reply
}

func TestCustomerPublishesAndFollowsThroughAFailover(t *testing.T) {
	t.Parallel()
	manifest, _ := startDevnet(t, t.TempDir(), "--standby", "--members=4", "--full=1", "--scheme=sha256", "--round-interval=1s")
	publishers := manifest.ListPublishers()
	secret := requireSuccess(t, "token", "create", "rollup", "--api", publishers[0].APIURL, "--token-file", publishers[0].TokenFile)
	customerFlags := []string{"--api", strings.Join(manifest.ListPublisherURLs(), ","), "--token-file", writeInputFile(t, []byte(secret))}
	altDA := startAltDA(t, append(customerFlags, "--network", manifest.NetworkFile, "--timeout=10s", "--alt-da-allow-reduced-durability")...)
	anonymousStatus, _ := callAltDA(t, http.MethodPost, altDA+"/put", []byte("anonymous"))
	require.Equal(t, http.StatusUnauthorized, anonymousStatus, "--token-file admits no caller")
	altDA = strings.Replace(altDA, "//", "//:"+strings.TrimSpace(secret)+"@", 1)

	reader, err := client.Open(manifest.NetworkFile, client.Options{})
	require.NoError(t, err)
	defer reader.Close()
	ctx, cancel := context.WithTimeout(t.Context(), devnettest.Timeout)
	defer cancel()
	followed := make(chan string, 10)
	go func() {
		defer close(followed)
		_ = reader.Follow(ctx, "rollup", client.ListOptions{}, func(entry client.Entry) error { followed <- entry.Reference.String(); return nil })
	}()

	var references []string
	putInput := func(input string) {
		statusCode, commitment := callAltDA(t, http.MethodPost, altDA+"/put", []byte(input))
		require.Equal(t, http.StatusOK, statusCode, "%s", commitment)
		_, reply := callAltDA(t, http.MethodGet, fmt.Sprintf("%s/get/%#x", altDA, commitment), nil)
		require.Equal(t, input, string(reply))
		references = append(references, fmt.Sprintf("%#x", commitment[2:]))
	}
	putInput("before the failover")
	require.True(t, publishers[0].IsActivePublisher(t.Context()))
	// The active publisher dies while it holds a submission of three rounds.
	large, result := commitmenttest.GeneratePayload(1, 13_000_000), make(chan commandResult)
	arguments := append([]string{"publish", writeInputFile(t, large)}, customerFlags...)
	go func() { result <- runCommand(t, arguments...) }()
	devnettest.WaitUntil(t, "the submission is queued", func() bool { return waitForStatus(t, publishers[0]).QueuedBytes >= int64(len(large)) })
	queuedRound := waitForStatus(t, publishers[0]).LatestRound
	devnettest.WaitUntil(t, "the next round is released", func() bool { return waitForStatus(t, publishers[0]).LatestRound > queuedRound })
	killNode(t, publishers[0])
	during := <-result
	require.Zero(t, during.exitCode, during.stderr)
	references = append(references, strings.TrimSpace(during.stdout))
	putInput("after the failover")

	successor := publishers[1]
	require.Regexp(t, `rollup +valid +\S+ +2 +13000018`, requireSuccess(t, "token", "list", "--api", successor.APIURL, "--token-file", successor.TokenFile))
	requireSuccess(t, "token", "revoke", "rollup", "--api", successor.APIURL, "--token-file", successor.TokenFile)
	statusCode, _ := callAltDA(t, http.MethodPost, altDA+"/put", []byte("revoked"))
	require.Equal(t, http.StatusUnauthorized, statusCode)

	killNode(t, successor)
	requireFetchedData(t, manifest.NetworkFile, references[1], large)
	require.Equal(t, references, []string{<-followed, <-followed, <-followed})
	require.Equal(t, references, strings.Fields(requireSuccess(t, "list", "--namespace=rollup", "--network", manifest.NetworkFile)))

	// The members alone hold too few columns, which is no reason for a 404.
	killNode(t, manifest.Nodes[1])
	statusCode, _ = callAltDA(t, http.MethodGet, altDA+"/get/0x0143"+references[1][2:], nil)
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
}
