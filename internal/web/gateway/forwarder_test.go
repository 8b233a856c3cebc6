package gateway_test

import (
	"crypto/sha256"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
	"github.com/cobalt-relay/colonnade/internal/web/gateway"
)

var authorization = []string{"Authorization", "Bearer " + validToken}

func TestSubmissionKeepsItsKeyAndBytesAcrossAFailover(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		target, body, key string
		isFrozen          bool
	}{
		"the publisher dies":          {target: "/v1/data?namespace=other", body: "data", key: "key"},
		"the publisher freezes":       {target: "/v1/batches", body: `{"data":"AA=="}`, key: "key", isFrozen: true},
		"the caller has no key":       {target: "/v1/data", body: "data"},
		"the body exceeds the memory": {target: "/v1/data", body: strings.Repeat("0123456", 5<<20)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			standby, active := startPublisher(t, 0), startPublisher(t, 1)
			active.setAfterUpload(func(request *http.Request, _ map[string]any) {
				if standby.termCounter.Store(2); test.isFrozen {
					<-request.Context().Done()
				}
				active.termCounter.Store(0)
				panic(http.ErrAbortHandler)
			})
			url := startGateway(t, gateway.Options{PublisherURLs: []string{standby.URL, active.URL}})
			require.Equal(t, "200", sendRequest(t, "POST", url+test.target, test.body, append([]string{"Idempotency-Key", test.key}, authorization...)...).getStatus())
			received := standby.listSubmissions()
			require.Equal(t, active.listSubmissions(), received)
			require.Equal(t, []receivedSubmission{{test.target, received[0].key, sha256.Sum256([]byte(test.body))}}, received)
			require.True(t, received[0].key != "" && (test.key == "" || received[0].key == test.key), "key is %q", received[0].key)
		})
	}
}

func TestRequestsWithoutAKeyAreSeparateEntries(t *testing.T) {
	t.Parallel()
	publisher := startPublisher(t, 1)
	url := startGateway(t, gateway.Options{PublisherURLs: []string{publisher.URL}})
	for range 2 {
		require.Equal(t, "200", sendRequest(t, "POST", url+"/v1/data", "data", authorization...).getStatus())
	}
	require.Len(t, publisher.listSubmissions(), 2)
}

func TestGoClientFailsOverBetweenGateways(t *testing.T) {
	t.Parallel()
	stopped := httptest.NewServer(nil)
	stopped.Close()
	url := startGateway(t, gateway.Options{PublisherURLs: []string{startPublisher(t, 1).URL}})
	reference, err := client.Publisher{URL: stopped.URL, StandbyURLs: []string{url}, Token: validToken}.Publish(t.Context(), strings.NewReader("data"))
	require.NoError(t, err)
	require.EqualValues(t, 4, reference.Length())
}

func TestFailedSubmissions(t *testing.T) {
	t.Parallel()
	publisher := startPublisher(t, 1)
	url := startGateway(t, gateway.Options{PublisherURLs: []string{publisher.URL}, FailoverTimeout: 2 * time.Second}) + "/v1/data"
	require.Equal(t, "401 unauthorized", sendRequest(t, "POST", url, "data").getStatus())
	require.Equal(t, "401 unauthorized", sendRequest(t, "POST", url, strings.Repeat("x", 8<<20), "Authorization", "Bearer wrong").getStatus())
	require.Equal(t, "403 not_publisher", sendRequest(t, "POST", startGateway(t, gateway.Options{})+"/v1/data", "data", authorization...).getStatus())

	response := sendRawRequest(t, strings.TrimSuffix(url, "/v1/data"),
		"POST /v1/data HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "+validToken+"\r\nTransfer-Encoding: chunked\r\n\r\n4\r\ndata\r\nmalformed\r\n")
	defer response.Body.Close()
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
	require.Empty(t, publisher.listSubmissions(), "an incomplete body must not look complete")

	publisher.setAfterUpload(func(_ *http.Request, reply map[string]any) {
		reply["reference"] = round.Reference{Round: round.ID{Number: 1}, Length: 4}
	})
	require.Equal(t, "502 invalid_reply", sendRequest(t, "POST", url, "data", authorization...).getStatus())

	publisher.setAfterUpload(func(request *http.Request, _ map[string]any) {
		publisher.termCounter.Store(0)
		<-request.Context().Done()
	})
	for _, phase := range []string{"the only publisher freezes", "none is active"} {
		refused := sendRequest(t, "POST", url, "data", authorization...)
		require.Equal(t, "503 unavailable", refused.getStatus(), phase)
		require.NotContains(t, string(refused.body), publisher.Listener.Addr().String())
	}
}

func TestRepeatedPutIsPublishedOnceAlsoAfterARefusal(t *testing.T) {
	t.Parallel()
	publisher := startPublisher(t, 1)
	publisher.setAfterUpload(func(_ *http.Request, reply map[string]any) { reply["is_durability_reduced"] = true })
	putInput := func(url string) reply {
		return sendRequest(t, "POST", strings.Replace(url, "//", "//:"+validToken+"@", 1)+"/put", "frame", "Content-Type", octetStream)
	}
	options := gateway.Options{PublisherURLs: []string{publisher.URL}}
	url := startGateway(t, options)
	for range 3 {
		require.Equal(t, "503 reduced_durability", putInput(url).getStatus())
	}
	options.AllowsReducedDurability = true
	require.Equal(t, "200", putInput(startGateway(t, options)).getStatus())
	publisher.setAfterUpload(func(*http.Request, map[string]any) {})
	require.Equal(t, "200", putInput(url).getStatus())
	require.Len(t, publisher.listSubmissions(), 1)
}

func TestTwoAcknowledgedPutsOfEqualBytesAreTwoEntries(t *testing.T) {
	t.Parallel()
	publisher := startPublisher(t, 1)
	url := startGateway(t, gateway.Options{PublisherURLs: []string{publisher.URL}})
	for range 2 {
		require.Equal(t, "200", sendRequest(t, "POST", url+"/put", "frame", append([]string{"Content-Type", octetStream}, authorization...)...).getStatus())
	}
	knownbug.ExpectFailure(t, "W736", func(t testing.TB) { require.Len(t, publisher.listSubmissions(), 2) })
}
