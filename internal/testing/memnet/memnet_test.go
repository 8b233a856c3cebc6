package memnet_test

import (
	"io"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestDatagramsArriveInOrderUntilTheDeadline(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		require.True(t, memnet.StartTime.Equal(time.Now()))
		sender, err := memnet.Get(t).ListenUDP("127.0.0.1:0")
		require.NoError(t, err)
		receiver, err := memnet.Get(t).ListenUDP("127.0.0.1:7")
		require.NoError(t, err)
		_, err = memnet.Get(t).ListenUDP("127.0.0.1:7")
		require.ErrorIs(t, err, syscall.EADDRINUSE)

		for _, text := range []string{"first", "second"} {
			_, err = sender.WriteTo([]byte(text), receiver.LocalAddr())
			require.NoError(t, err)
		}
		deadline, buffer := time.Now().Add(time.Hour), make([]byte, 16)
		require.NoError(t, receiver.SetReadDeadline(deadline))
		for _, expected := range []string{"first", "second"} {
			length, source, err := receiver.ReadFrom(buffer)
			require.NoError(t, err)
			require.Equal(t, expected, string(buffer[:length]))
			require.Equal(t, sender.LocalAddr(), source)
		}
		_, _, err = receiver.ReadFrom(buffer)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, deadline, time.Now())
	})
}

func TestStreamBlocksAtAFullBufferAndFailsAfterThePeerCloses(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		listener, err := memnet.Get(t).ListenTCP("127.0.0.1:0")
		require.NoError(t, err)
		client, err := memnet.GetDialer(t)(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		server, err := listener.Accept()
		require.NoError(t, err)
		data := make([]byte, 1<<20)
		require.NoError(t, client.SetWriteDeadline(time.Now().Add(time.Hour)))
		writtenBytes, err := client.Write(data)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		require.NoError(t, client.Close())
		received, err := io.ReadAll(server)
		require.NoError(t, err)
		require.Len(t, received, writtenBytes)
		_, err = server.Write(data)
		require.ErrorIs(t, err, syscall.ECONNRESET)
	})
}

func TestDefaultTransportReachesOnlyOpenListeners(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		listener, err := memnet.Get(t).ListenTCP("127.0.0.1:0")
		require.NoError(t, err)
		server := &http.Server{Handler: http.NotFoundHandler(), ReadHeaderTimeout: time.Minute}
		go func() { _ = server.Serve(listener) }() // It fails at Close.
		getStatusCode := func() (int, error) {
			response, err := http.Get("http://" + listener.Addr().String())
			if err != nil {
				return 0, err
			}
			return response.StatusCode, response.Body.Close()
		}
		statusCode, err := getStatusCode()
		require.NoError(t, err)
		require.Equal(t, http.StatusNotFound, statusCode)
		require.NoError(t, server.Close())
		time.Sleep(time.Second)
		_, err = getStatusCode()
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}
