package api_test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestNodeDownloadsLittleForClientsThatDoNotRead(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const stalledCount, length = 48, 48 * round.RowPayloadBytes
	network := devnettest.CreateLayout(t, devnet.Layout{FullCount: 1, MemberCount: 1, Scheme: "sha256", Interval: time.Second, MaxRows: 48})
	network.StartNode(network.GetOptions(0))
	network.StartNode(network.GetOptions(1))
	member, _ := network.StartNode(network.GetOptions(2))
	_, publication := network.Publish(length)
	url, path := network.Nodes[2].APIURL, "/v1/data/"+publication.Reference
	var conn net.Conn
	for range stalledCount + 1 {
		opened, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		require.NoError(t, err)
		defer opened.Close()
		_, err = io.WriteString(opened, "GET "+path+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
		require.NoError(t, err)
		conn = opened
	}
	// Reads share the downlink, so the others have had the time to fill their sockets when the last one ends.
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	bodyBytes, err := io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	require.EqualValues(t, length, bodyBytes)
	readBytes := make(chan int64, 1)
	require.NoError(t, member.Inject(t.Context(), fetch.Call{Function: func(engine *fetch.Engine) { readBytes <- engine.GetStatus().ReadBytes }}))
	downloadedBytes := <-readBytes
	t.Logf("downloaded %d bytes", downloadedBytes)
	require.Less(t, downloadedBytes, int64(stalledCount*length/3))
}
