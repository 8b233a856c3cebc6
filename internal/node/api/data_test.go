package api_test

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestFullQueueIsReportedAfterTheUpload(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		const queueMiB = 48
		network := devnettest.Create(t, 0, 1)
		options := network.GetOptions(0)
		options.Config.MaxQueueMiB = queueMiB
		network.StartNode(options)
		network.StartNode(network.GetOptions(1))
		publisher, data := network.Nodes[0], make([]byte, (queueMiB-1)<<20)
		newRequest := func(body io.Reader) *http.Request {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, publisher.APIURL+"/v1/data", body)
			require.NoError(t, err)
			authorization := getAuthorization(t, publisher)
			request.Header.Set(authorization[0], authorization[1])
			return request
		}

		// An unfinished upload occupies the queue.
		reader, writer := io.Pipe()
		defer writer.Close()
		unfinished := newRequest(reader)
		go func() {
			if response, err := http.DefaultClient.Do(unfinished); err == nil {
				response.Body.Close()
			}
		}()
		_, err := writer.Write(data)
		require.NoError(t, err)
		devnettest.WaitUntil(t, "the queue holds the unfinished upload", func() bool {
			status, err := publisher.GetClient().GetNode(t.Context())
			return err == nil && status.QueuedBytes > int64(len(data)-1<<20)
		})

		request := newRequest(bytes.NewReader(data))
		connection, err := memnet.GetDialer(t)(t.Context(), "tcp", request.URL.Host)
		require.NoError(t, err)
		defer connection.Close()
		require.NoError(t, request.Write(connection))
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(t, err)
		defer response.Body.Close()
		reply, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Contains(t, string(reply), "queue_full")
	})
}
