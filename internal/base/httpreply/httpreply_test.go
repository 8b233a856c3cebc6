package httpreply

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func decodeReply(statusCode int, body ...io.Reader) (*Refusal, error) {
	return Decode(&http.Response{
		StatusCode: statusCode, Header: http.Header{"Server": {"nginx"}}, Body: io.NopCloser(io.MultiReader(body...)),
		Request: httptest.NewRequest(http.MethodGet, "http://user:secret@node.example/v1/node", nil),
	}, 1<<10, new(any))
}

func TestRepliesOfProxiesAreDescribed(t *testing.T) {
	for _, test := range []struct {
		statusCode     int
		body, expected string
	}{
		{502, "<html>\r\n<head><title>502 Bad Gateway</title></head><body>x</body>", `status 502 and "502 Bad Gateway"; check that the node runs`},
		{503, "<h1>No server</h1>\nis available", `status 503 and "No server is available"`},
		{504, "", `status 504 and ""`},
		{403, `{"message":"Forbidden"}`, `status 403 and "{\"message\":\"Forbidden\"}"; check the proxy's access rules`},
		{200, "<title>Sign in</title>", `status 200 and "Sign in"; check the URL`},
		{404, "\x1b[2J", `status 404 and "\x1b[2J"`},
	} {
		refusal, err := decodeReply(test.statusCode, strings.NewReader(test.body))
		require.Nil(t, refusal)
		require.ErrorContains(t, err, `GET http://user:xxxxx@node.example/v1/node: a proxy or another server ("nginx"), not a Colonnade node, replied with `+test.expected)
	}
}

func TestResetHidesOnlyAnIncompleteRefusal(t *testing.T) {
	const body = `{"error":"too_large","message":"m"}`
	refusal, err := decodeReply(413, strings.NewReader(body), iotest.ErrReader(syscall.ECONNRESET))
	require.NoError(t, err)
	require.Equal(t, &Refusal{413, "too_large", "m"}, refusal)
	_, err = decodeReply(413, strings.NewReader(body[:9]), iotest.ErrReader(syscall.ECONNRESET))
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
