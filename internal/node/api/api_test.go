package api_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
	"github.com/cobalt-relay/colonnade/internal/web/readapi"
)

// sendRequest returns the status and body. headers alternates names and values.
func sendRequest(t *testing.T, target devnet.Node, method, path, body string, headers ...string) (int, []byte) {
	request, err := http.NewRequestWithContext(t.Context(), method, target.APIURL+path, strings.NewReader(body))
	require.NoError(t, err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Host = request.Header.Get("Host")
	// A pooled connection could belong to a node that has just been restarted.
	transport := &http.Transport{DialContext: memnet.GetDialer(t), ExpectContinueTimeout: devnettest.Timeout}
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, reply
}

// runStep replaces t.Run, which memnet.Test does not allow.
func runStep(t *testing.T, name string, step func(*testing.T)) {
	t.Helper()
	t.Log(name)
	step(t)
}

func requireRefusal(t *testing.T, expected string, target devnet.Node, method, path, body string, headers ...string) {
	t.Helper()
	statusCode, reply := sendRequest(t, target, method, path, body, headers...)
	var refusal api.Error
	require.NoError(t, json.Unmarshal(reply, &refusal), "%s", reply)
	require.Equal(t, expected, fmt.Sprintf("%d %s", statusCode, refusal.Code), "%s %s: %s", method, path, reply)
	require.NotEmpty(t, refusal.Message)
}

func getAuthorization(t *testing.T, target devnet.Node) []string {
	token, err := api.ReadToken(target.TokenFile)
	require.NoError(t, err)
	return []string{"Authorization", "Bearer " + token}
}

func TestRoutesOfRunningNetwork(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 2)
		network.StartAll()
		publisher, member := network.Nodes[0], network.Nodes[2]
		var data []byte
		var publication api.Publication
		// A submission that arrives just before a round is sealed continues in the next one.
		devnettest.WaitUntil(t, "one round holds a whole submission", func() bool {
			data, publication = network.Publish(2*round.RowPayloadBytes + 1)
			var header api.Header
			require.NoError(t, publisher.GetClient().GetJSON(t.Context(), fmt.Sprintf("/v1/rounds/%d/header", publication.Round), &header))
			return header.RowCount == 3
		})
		verdict := devnettest.WaitForAcceptance(t, member, publication.Round)
		roundPath := fmt.Sprintf("/v1/rounds/%d", publication.Round)
		getColumnPath := func(column int) string { return fmt.Sprintf("%s/columns/%d", roundPath, column) }

		runStep(t, "verdict", func(t *testing.T) {
			status, err := member.GetClient().GetNode(t.Context())
			require.NoError(t, err)
			require.Equal(t, node.RoleMember, status.Role)
			require.Equal(t, status.AdvertisedColumns, verdict.CustodyColumns)
			require.Equal(t, 16, round.NewColumnSet(slices.Concat(verdict.CustodyColumns, verdict.SampledColumns)...).Len())
			require.GreaterOrEqual(t, status.ReceivedColumnBytes, int64(16*3*round.CellBytes))
			_, reply := sendRequest(t, member, "GET", "/v1/rounds/1000000", "")
			require.JSONEq(t, `{"round": 1000000, "status": "pending"}`, string(reply))
		})
		runStep(t, "header", func(t *testing.T) {
			var header api.Header
			require.NoError(t, member.GetClient().GetJSON(t.Context(), roundPath+"/header", &header))
			require.Equal(t, verdict.HeaderHash, header.HeaderHash)
			require.Len(t, header.Commitments, 3)
		})
		runStep(t, "column as JSON and as bytes", func(t *testing.T) {
			var column api.Column
			require.NoError(t, member.GetClient().GetJSON(t.Context(), getColumnPath(verdict.CustodyColumns[0]), &column))
			var joined []byte
			for row := range 3 {
				joined = slices.Concat(joined, column.Cells[row], column.Proofs[row])
			}
			_, raw := sendRequest(t, publisher, "GET", getColumnPath(column.Index), "", "Accept", "application/octet-stream")
			require.Equal(t, raw, joined)
			require.NoError(t, publisher.GetClient().GetJSON(t.Context(), getColumnPath(0), &column))
			require.Equal(t, data[:round.CellPayloadBytes], round.AppendPayload(nil, column.Cells[0]))
		})
		runStep(t, "load never refuses an advertised column", func(t *testing.T) {
			var readers sync.WaitGroup
			for index := range 200 {
				readers.Go(func() {
					assert.NoError(t, member.GetClient().GetJSON(t.Context(), getColumnPath(verdict.CustodyColumns[index%8]), new(api.Column)))
				})
			}
			readers.Wait()
		})
		runStep(t, "data", func(t *testing.T) {
			statusCode, reply := sendRequest(t, member, "GET", "/v1/data/"+publication.Reference, "")
			require.Equal(t, http.StatusOK, statusCode, "%.200s", reply)
			require.True(t, bytes.Equal(data, reply))
		})
		runStep(t, "entries, the latest round and certificates", func(t *testing.T) {
			for _, server := range network.Nodes {
				var page readapi.Page
				require.NoError(t, server.GetClient().GetJSON(t.Context(), "/v1/namespaces/default/entries?include=data", &page))
				last := page.Entries[len(page.Entries)-1]
				require.True(t, last.Reference.String() == publication.Reference && bytes.Equal(data, last.Data), server.Name)
				var latest readapi.LatestRound
				require.NoError(t, server.GetClient().GetJSON(t.Context(), "/v1/rounds/latest", &latest))
				require.GreaterOrEqual(t, latest.Round, publication.Round)
				_, document := sendRequest(t, server, "GET", "/v1/data/"+publication.Reference+"/certificates", "")
				certification, err := client.VerifyCertificates(network.NetworkFile, document)
				require.NoError(t, err, "%.200s", document)
				require.Equal(t, publication.Reference, certification.Reference.String())
			}
		})
		runStep(t, "refusals", func(t *testing.T) {
			requireRefusal(t, "404 not_custodied", member, "GET", getColumnPath(verdict.SampledColumns[0]), "")
			requireRefusal(t, "503 backfilling", member, "GET", fmt.Sprintf("/v1/rounds/1000000/columns/%d", verdict.CustodyColumns[0]), "")
			requireRefusal(t, "503 backfilling", member, "GET", "/v1/rounds/1000000/header", "")
			requireRefusal(t, "503 backfilling", member, "GET", roundPath+"/header?header_hash="+round.Hash{1}.String(), "")
			requireRefusal(t, "503 backfilling", member, "GET", roundPath+"?header_hash="+round.Hash{1}.String(), "")
			requireRefusal(t, "400 malformed_reference", member, "GET", "/v1/data/abc", "")
			requireRefusal(t, "403 not_publisher", member, "POST", "/v1/data", "x", getAuthorization(t, member)...)
			requireRefusal(t, "400 bad_request", publisher, "POST", "/v1/data", "", getAuthorization(t, publisher)...)
		})
		runStep(t, "metrics and probes", func(t *testing.T) {
			devnettest.WaitUntil(t, "the member has caught up", func() bool {
				status, err := member.GetClient().GetNode(t.Context())
				return err == nil && status.IsCaughtUp
			})
			for path, expected := range map[string]string{"/metrics": "\ncolonnade_advertised_groups 8\n", "/healthz": "ok", "/readyz": "ready"} {
				statusCode, reply := sendRequest(t, member, "GET", path, "")
				require.Equal(t, http.StatusOK, statusCode, string(reply))
				require.Contains(t, string(reply), expected)
			}
		})
		runStep(t, "custody rise and events", func(t *testing.T) { testCustodyRise(t, member, publication.Round) })
	})
}

func testCustodyRise(t *testing.T, member devnet.Node, number round.Number) {
	stream, err := (&http.Client{Timeout: devnettest.Timeout}).Get(member.APIURL + "/v1/events")
	require.NoError(t, err)
	defer stream.Body.Close()
	var status node.Status
	require.NoError(t, member.GetClient().Call(t.Context(), "PUT", "/v1/custody", strings.NewReader(`{"group_count": 12}`), &status))
	require.Len(t, status.AdvertisedColumns, 12)
	for _, column := range status.AdvertisedColumns {
		devnettest.WaitUntil(t, "the column is backfilled", func() bool {
			err := member.GetClient().GetJSON(t.Context(), fmt.Sprintf("/v1/rounds/%d/columns/%d", number, column), new(api.Column))
			if err != nil {
				require.ErrorContains(t, err, "backfilling")
			}
			return err == nil
		})
	}
	unseen := []string{`"required_group_count":12`, `"status":"accepted"`}
	for lines := bufio.NewScanner(stream.Body); len(unseen) > 0; {
		require.True(t, lines.Scan(), "stream ended without %v: %v", unseen, lines.Err())
		unseen = slices.DeleteFunc(unseen, func(text string) bool { return strings.Contains(lines.Text(), text) })
	}
}

func TestGuardsOfIsolatedNode(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 0, 1)
		options := network.GetOptions(1)
		options.Config.APIAllowedHosts = []string{"node.example"}
		network.StartNode(options)
		member := network.Nodes[1]
		authorization := getAuthorization(t, member)
		status, err := member.GetClient().GetNode(t.Context())
		require.NoError(t, err)

		requireRefusal(t, "503 not_ready", member, "GET", "/readyz", "")
		require.Nil(t, status.AdvertisedColumns, "an earlier disk may have advertised more")
		requireRefusal(t, "503 backfilling", member, "GET", "/v1/rounds/5/columns/0", "")
		requireRefusal(t, "503 backfilling", member, "GET", "/v1/rounds/5/header", "")
		requireRefusal(t, "404 unknown_round", member, "GET", "/v1/rounds/0", "")
		for _, path := range []string{"-1", "x", "9223372036854775808", "1/columns/128", "1/header?header_hash=0x12"} {
			requireRefusal(t, "400 bad_request", member, "GET", "/v1/rounds/"+path, "")
		}
		for _, body := range []string{"", "{}", `{"group_count": 129}`, `{"group_count": 7}`, `{"group_count": "9"}`, `{"group_count": 9} x`} {
			requireRefusal(t, "400 bad_request", member, "PUT", "/v1/custody", body, authorization...)
		}
		requireRefusal(t, "413 too_large", member, "PUT", "/v1/custody", strings.Repeat(" ", 5000), authorization...)
		requireRefusal(t, "401 unauthorized", member, "PUT", "/v1/custody", `{"group_count": 9}`)
		requireRefusal(t, "401 unauthorized", member, "POST", "/v1/data", "x", "Authorization", authorization[1]+"x")
		requireRefusal(t, "405 method_not_allowed", member, "DELETE", "/v1/node", "")
		requireRefusal(t, "404 not_found", member, "GET", "/v2", "")
		requireRefusal(t, "403 forbidden_host", member, "GET", "/v1/node", "", "Host", "other.example")
		for _, host := range []string{"localhost:1", "[::1]:1", "Node.example"} {
			statusCode, _ := sendRequest(t, member, "GET", "/healthz", "", "Host", host)
			require.Equal(t, http.StatusOK, statusCode, host)
		}
		after, err := member.GetClient().GetNode(t.Context())
		require.NoError(t, err)
		require.Equal(t, status.RequiredGroupCount, after.RequiredGroupCount)
	})
}

func TestQueueLimitIsConfigurable(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 0)
		options := network.GetOptions(0)
		options.Config.MaxQueueMiB = 1
		network.StartNode(options)
		network.StartNode(network.GetOptions(1))
		publisher := network.Nodes[0]
		requireRefusal(t, "413 too_large", publisher, "POST", "/v1/data", strings.Repeat("x", 1<<20+1), append(getAuthorization(t, publisher), "Expect", "100-continue")...)
		_, publication := network.Publish(1 << 20)
		require.EqualValues(t, 1<<20, publication.Length)
	})
}
