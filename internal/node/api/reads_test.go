package api_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestDataReads(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		const length = 16_000_000 // More than the socket buffers hold.
		network := devnettest.CreateLayout(t, devnet.Layout{FullCount: 1, MemberCount: 1, Scheme: "sha256", Interval: time.Second, MaxRows: 48})
		_, stopPublisher := network.StartNode(network.GetOptions(0))
		network.StartNode(network.GetOptions(1))
		_, stopMember := network.StartNode(network.GetOptions(2))
		data, publication := network.Publish(length)
		full, member, path := network.Nodes[1], network.Nodes[2], "/v1/data/"+publication.Reference
		startRead := func(t *testing.T, server devnet.Node, header http.Header) (int, http.Header, io.Reader) {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.APIURL+path, nil)
			require.NoError(t, err)
			request.Header = header
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			t.Cleanup(func() { response.Body.Close() })
			return response.StatusCode, response.Header, response.Body
		}
		requireBody := func(t *testing.T, expected []byte, body io.Reader) {
			actual, err := io.ReadAll(body)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual), "%d bytes differ from the expected %d", len(actual), len(expected))
		}

		runStep(t, "ranges", func(t *testing.T) {
			for text, bounds := range map[string][2]int{
				"bytes=0-0": {0, 0}, "bytes=9000000-9000999": {9_000_000, 9_000_999}, "bytes=-5": {length - 5, length - 1},
				"bytes=15999000-": {15_999_000, length - 1}, "Bytes=15999999-9223372036854775807": {length - 1, length - 1},
				"bytes=15999999-99999999999999999999": {length - 1, length - 1}, "bytes=0-9,": {0, 9}, "bytes=16000000-, 0-9": {0, 9},
			} {
				statusCode, header, body := startRead(t, member, http.Header{"Range": {text}})
				require.Equal(t, http.StatusPartialContent, statusCode, text)
				require.Equal(t, fmt.Sprintf("bytes %d-%d/%d", bounds[0], bounds[1], length), header.Get("Content-Range"))
				requireBody(t, data[bounds[0]:bounds[1]+1], body)
			}
			for _, text := range []string{"bytes=16000000-", "bytes=5-4", "bytes=-0", "bytes=16000000-,5-4", "bytes=x", "bytes=7", "bytes="} {
				requireRefusal(t, "416 invalid_range", member, http.MethodGet, path, "", "Range", text)
			}
			statusCode, _, _ := startRead(t, full, http.Header{"Range": {"bytes=0-0"}, "If-Range": {`"another"`}})
			require.Equal(t, http.StatusOK, statusCode)
		})
		runStep(t, "several ranges give the whole body", func(t *testing.T) {
			statusCode, _, body := startRead(t, full, http.Header{"Range": {"bytes=0-1,5-6"}})
			require.Equal(t, http.StatusOK, statusCode)
			requireBody(t, data, body)
		})
		runStep(t, "conditions", func(t *testing.T) {
			_, header, _ := startRead(t, full, http.Header{"Range": {"bytes=0-0"}})
			tag := header.Get("Etag")
			for condition, expected := range map[[3]string]int{
				{"GET", "If-None-Match", tag}: 304, {"HEAD", "If-None-Match", `"a", W/` + tag}: 304, {"GET", "If-None-Match", "*"}: 304,
				{"GET", "If-None-Match", `"a"`}: 206, {"GET", "If-Match", `"a", ` + tag}: 206, {"GET", "If-Match", "*"}: 206,
				{"GET", "If-Match", `"a"`}: 412, {"GET", "If-Match", "W/" + tag}: 412, {"HEAD", "If-Match", tag}: 200,
			} {
				statusCode, _ := sendRequest(t, full, condition[0], path, "", condition[1], condition[2], "Range", "bytes=0-9")
				require.Equal(t, expected, statusCode, condition)
			}
		})
		runStep(t, "stalled downloads block no other", func(t *testing.T) {
			var stalled []io.Reader
			for range 8 {
				_, _, body := startRead(t, full, nil)
				stalled = append(stalled, body)
			}
			_, _, body := startRead(t, full, nil)
			requireBody(t, data, body)
			requireBody(t, data, stalled[0]) // No timeout has made room for the others.
		})
		runStep(t, "a node without peers reads its own store", func(t *testing.T) {
			status, err := network.Nodes[0].GetClient().GetNode(t.Context())
			require.NoError(t, err)
			for number := publication.Round; number <= status.LatestRound; number++ {
				devnettest.WaitForAcceptance(t, full, number)
			}
			stopPublisher()
			stopMember()
			_, _, body := startRead(t, full, nil)
			requireBody(t, data, body)
		})
	})
}
