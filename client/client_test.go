package client_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
)

// mainOwner is the readertest.Owner of the network that all examples share.
type mainOwner struct{ cleanups []func() }

func (*mainOwner) Errorf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }
func (*mainOwner) FailNow()                               { panic("mock network failed") }
func (o *mainOwner) Cleanup(cleanup func())               { o.cleanups = append(o.cleanups, cleanup) }

func TestMain(m *testing.M) {
	owner := new(mainOwner)
	n := readertest.StartNetwork(owner, network.Settings{Scheme: "sha256"}, round.ColumnCount)
	n.Publish(0, []byte("round 1"))
	require.NoError(owner, errors.Join(os.Setenv("COLONNADE_NETWORK", n.File.Path),
		os.Setenv("COLONNADE_API", n.StartPublisher()), os.Setenv("COLONNADE_TOKEN", readertest.PublisherToken)))
	m.Run()
	for _, cleanup := range slices.Backward(owner.cleanups) {
		cleanup()
	}
}

func TestPublishReportsRefusal(t *testing.T) {
	_, err := client.Publisher{URL: os.Getenv("COLONNADE_API"), Token: "wrong"}.Publish(t.Context(), strings.NewReader("data"))
	refusal, isRefusal := errors.AsType[*client.APIError](err)
	require.True(t, isRefusal, err)
	require.Equal(t, client.APIError{StatusCode: http.StatusUnauthorized, Code: "unauthorized", Message: "wrong token"}, *refusal)
}

func TestPublishReportsReadError(t *testing.T) {
	errRead := errors.New("read failed")
	publisher := client.Publisher{URL: os.Getenv("COLONNADE_API"), Token: readertest.PublisherToken}
	_, err := publisher.Publish(t.Context(), io.MultiReader(strings.NewReader("data"), iotest.ErrReader(errRead)))
	require.ErrorIs(t, err, errRead)
}

func TestPublishRejectsWrongReply(t *testing.T) {
	other := round.Reference{Round: round.ID{Number: 1}, Length: 4, Digest: sha256.Sum256([]byte("date"))}
	for reply, expected := range map[string]string{
		fmt.Sprintf(`{"reference": %q}`, other): "SHA-256",
		`{}`:                                    "SHA-256",
		`{"reference": "0x00"}`:                 "malformed reference",
		`<html>`:                                "not a Colonnade node",
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			fmt.Fprint(writer, reply)
		}))
		_, err := client.Publisher{URL: server.URL}.Publish(t.Context(), strings.NewReader("data"))
		server.Close()
		require.ErrorContains(t, err, expected)
	}
}

func TestReferenceBinaryRoundTrip(t *testing.T) {
	expected, err := client.ParseReference(round.Reference{Round: round.ID{Number: 3}, Length: 9}.String())
	require.NoError(t, err)
	encoded, err := expected.MarshalBinary()
	require.NoError(t, err)
	var decoded client.Reference
	require.NoError(t, decoded.UnmarshalBinary(encoded))
	require.Equal(t, expected, decoded)
	require.Equal(t, uint64(3), decoded.Round())
}
