package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLaunchTimeoutNamesThePublishersOwnToken(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	client := Client{URL: server.URL}
	require.ErrorContains(t, client.ConfirmLaunch(ctx, 1, 1, ""), "api-token")
	require.NotContains(t, client.ConfirmLaunch(t.Context(), 1, 1, "").Error(), "api-token")
}
