package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
	"github.com/cobalt-relay/colonnade/internal/web/readapi"
)

func TestBatchIsPublishedOnceInOrderOrNotAtAll(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 0)
		stops := network.StartAll()
		active := network.Nodes[0]
		authorization := getAuthorization(t, active)
		keyed := append([]string{"Idempotency-Key", "batch-1"}, authorization...)
		const lines = `{"data": "YQ=="}` + "\n" + `{"data": "YmI="}` + "\n" + `{"data": "YQ=="}` + "\n"

		statusCode, refusal := sendRequest(t, active, "POST", "/v1/batches", lines+`{"data": 1}`, keyed...)
		require.Equal(t, http.StatusBadRequest, statusCode)
		require.Contains(t, string(refusal), "line 4 ")
		requireRefusal(t, "400 bad_request", active, "POST", "/v1/batches", "\n", keyed...)
		requireRefusal(t, "401 unauthorized", active, "POST", "/v1/batches", lines)

		first := requireReply[api.BatchPublication](t, active, "POST", "/v1/batches", lines, keyed...)
		stops[0]()
		network.StartNode(network.GetOptions(0))
		require.Equal(t, first, requireReply[api.BatchPublication](t, active, "POST", "/v1/batches", lines, keyed...))
		requireRefusal(t, "422 idempotency_key_reused", active, "POST", "/v1/batches", `{"data": "Yg=="}`, keyed...)

		var references []string
		for _, entry := range first.Entries {
			references = append(references, entry.Reference)
		}
		expected, entries := []string{"a", "bb", "a"}, make([][]byte, 20)
		for index := range entries {
			entries[index] = fmt.Append(nil, "entry ", index)
			expected = append(expected, string(entries[index]))
		}
		publisher := client.Publisher{URL: active.APIURL, Token: strings.TrimPrefix(authorization[1], "Bearer ")}
		published, err := publisher.PublishBatch(t.Context(), entries)
		require.ErrorIs(t, err, client.ErrReducedDurability)
		for _, reference := range published {
			references = append(references, reference.String())
		}
		require.Len(t, references, len(expected))
		for index, reference := range references {
			_, data := sendRequest(t, active, "GET", "/v1/data/"+reference, "")
			require.Equal(t, expected[index], string(data))
		}
		require.Equal(t, len(expected), countPublished(t, active))
	})
}

func TestCustomerPublishesABatchOnlyIntoItsOwnNamespace(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 0)
		network.StartAll()
		active := network.Nodes[0]
		customer := createToken(t, active, "rollup")
		const line = `{"data": "YQ=="}`
		requireRefusal(t, "403 forbidden", active, "POST", "/v1/batches?namespace=default", line, customer...)
		published := requireReply[api.BatchPublication](t, active, "POST", "/v1/batches", line, customer...)
		page := requireReply[readapi.Page](t, active, "GET", "/v1/namespaces/rollup/entries", "")
		require.Len(t, page.Entries, 1)
		require.Equal(t, published.Entries[0].Reference, page.Entries[0].Reference.String())
		requireReply[any](t, active, "DELETE", "/v1/tokens/rollup", "", getAuthorization(t, active)...)
		requireRefusal(t, "401 unauthorized", active, "POST", "/v1/batches", line, customer...)
	})
}
