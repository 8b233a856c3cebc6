package gateway_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/web/gateway"
)

func TestPutNeedsATokenBehindAProxyThatAddsNoHeader(t *testing.T) {
	t.Parallel()
	publisher := startPublisher(t, 1)
	url := startGateway(t, gateway.Options{PublisherURLs: []string{publisher.URL}})
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", strings.TrimPrefix(url, "http://")
	}})
	defer proxy.Close()
	for credentials, expected := range map[string]string{"": "401 unauthorized", ":wrong@": "401 unauthorized", ":" + validToken + "@": "200"} {
		target := strings.Replace(proxy.URL, "//", "//"+credentials, 1) + "/put"
		require.Equal(t, expected, sendRequest(t, http.MethodPost, target, "frame", "Content-Type", octetStream).getStatus())
	}
	require.Len(t, publisher.listSubmissions(), 1)
}
