package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/httpreply"
	"github.com/cobalt-relay/colonnade/internal/base/textfile"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
)

const (
	clientTimeout = 10 * time.Second
	maxReplyBytes = 8 << 20
)

// Client calls a node's API. A refusal is returned as an *Error.
type Client struct {
	// URL is the API's base URL.
	URL string
	// TokenFile is needed only for TokensPath and methods other than GET.
	TokenFile string
}

// GetNode returns the node's status.
func (c Client) GetNode(ctx context.Context) (status node.Status, err error) {
	err = c.GetJSON(ctx, "/v1/node", &status)
	return status, err
}

// GetRound returns the node's verdict on a round.
func (c Client) GetRound(ctx context.Context, number round.Number) (reply Round, err error) {
	err = c.GetJSON(ctx, fmt.Sprintf("/v1/rounds/%d", number), &reply)
	return reply, err
}

// GetJSON decodes the reply to a GET of path into reply.
func (c Client) GetJSON(ctx context.Context, path string, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, clientTimeout)
	defer cancel()
	return c.Call(ctx, http.MethodGet, path, nil, reply)
}

// Call sends a request, without a timeout of its own, and decodes the reply into reply.
func (c Client) Call(ctx context.Context, method, path string, body io.Reader, reply any) error {
	return c.callWithHeader(ctx, method, path, http.Header{}, body, reply)
}

func (c Client) callWithHeader(ctx context.Context, method, path string, header http.Header, body io.Reader, reply any) error {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.URL, "/")+path, body)
	if err != nil {
		return err
	}
	request.Header = header
	if c.TokenFile != "" && (method != http.MethodGet || path == TokensPath) {
		token, err := ReadToken(c.TokenFile)
		if err == nil {
			err = textfile.CheckToken(token)
		}
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := (&http.Client{CheckRedirect: httpreply.CheckRedirect}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	refusal, err := httpreply.Decode(response, maxReplyBytes, reply)
	if refusal != nil {
		return (*Error)(refusal)
	}
	return err
}
