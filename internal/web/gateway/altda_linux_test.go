package gateway_test

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
	"github.com/cobalt-relay/colonnade/internal/web/gateway"
)

func TestAnotherUserNeedsTheTokenToPublish(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a socket to another user")
	}
	const otherUserID = 12345
	dialer := net.Dialer{Control: func(_, _ string, conn syscall.RawConn) (err error) {
		controlError := conn.Control(func(descriptor uintptr) { err = syscall.Fchown(int(descriptor), otherUserID, -1) })
		return errors.Join(err, controlError)
	}}
	other, url := &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}, startGateway(t, gateway.Options{PublisherURLs: []string{startPublisher(t, 1).URL}, AltDAToken: validToken})+"/put"
	postInput := func(client *http.Client, credentials string) int {
		response, err := client.Post(strings.Replace(url, "//", "//"+credentials, 1), "application/octet-stream", strings.NewReader("frame"))
		if errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EPERM) {
			t.Skip("this container cannot give a socket to another user")
		}
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	require.Equal(t, http.StatusOK, postInput(http.DefaultClient, ""))
	require.Equal(t, http.StatusUnauthorized, postInput(other, ""))
	require.Equal(t, http.StatusUnauthorized, postInput(other, ":wrong@"))
	require.Equal(t, http.StatusOK, postInput(other, ":"+validToken+"@"))
}

func TestConfiguredTokenIsNotSpentForARemoteCaller(t *testing.T) {
	t.Parallel()
	publisher := startPublisher(t, 1)
	options := gateway.Options{PublisherURLs: []string{publisher.URL}, AltDAToken: validToken}
	url := startGateway(t, options)
	for _, name := range []string{"X-Forwarded-For", "Forwarded", "Via", "X-Real-IP"} {
		require.Equal(t, "401 unauthorized", sendRequest(t, "POST", url+"/put", "frame", "Content-Type", octetStream, name, "192.0.2.1").getStatus())
	}
	response := sendRawRequest(t, url, "POST /put HTTP/1.0\r\nHost: upstream\r\nContent-Type: "+octetStream+"\r\nContent-Length: 1\r\n\r\nx")
	defer response.Body.Close()
	require.Equal(t, http.StatusUnauthorized, response.StatusCode, "this is what a default nginx sends")
	require.Equal(t, "401 unauthorized", sendRequest(t, "POST", url+"/v1/data", "frame").getStatus())

	exposed := serveGateway(t, exposedListener{listenOnLoopback(t)}, options)
	require.Equal(t, "401 unauthorized", sendRequest(t, "POST", exposed+"/put", "frame", "Content-Type", octetStream).getStatus())
	require.Empty(t, publisher.listSubmissions())
}

func TestConfiguredTokenIsNotSpentBehindAProxyThatAddsNoHeader(t *testing.T) {
	t.Parallel()
	url := startGateway(t, gateway.Options{PublisherURLs: []string{startPublisher(t, 1).URL}, AltDAToken: validToken})
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", strings.TrimPrefix(url, "http://")
	}})
	defer proxy.Close()
	require.Equal(t, "200", sendRequest(t, "GET", proxy.URL+"/healthz", "").getStatus())
	status := sendRequest(t, "POST", proxy.URL+"/put", "frame", "Content-Type", octetStream).getStatus()
	knownbug.ExpectFailure(t, "S220", func(t testing.TB) { require.Equal(t, "401 unauthorized", status) })
}

// exposedListener claims to listen on every interface.
type exposedListener struct{ net.Listener }

func (l exposedListener) Addr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4zero, Port: l.Listener.Addr().(*net.TCPAddr).Port}
}
