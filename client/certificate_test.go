package client_test

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// certifyData certifies a round with stored, whose index lists it under the digest of claimed.
func certifyData(t *testing.T, stored, claimed []byte) (*client.Client, client.Reference) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, round.ColumnCount)
	listed := round.Reference{Round: round.ID{Number: 1}, Length: int64(len(claimed)), Digest: sha256.Sum256(claimed)}
	index := round.IndexEntry{Namespace: "own", Reference: listed}.AppendEncoding(nil)
	header := n.ReleaseFields(round.HeaderFields{
		Term: n.GetFirstTerm(), DataBytes: len(stored), IndexBytes: len(index),
	}, slices.Concat(stored, index))
	n.StoreCertificate(header)
	listed.Round = header.ID
	reference, err := client.ParseReference(listed.String())
	require.NoError(t, err)
	reader, err := client.Open(n.File.Path, client.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reader.Close()) })
	return reader, reference
}

func TestOtherBytesUnderTheDigestAreDetected(t *testing.T) {
	for stored, expected := range map[string]error{"data": nil, "fake": client.ErrUnknown} {
		reader, reference := certifyData(t, []byte(stored), []byte("data"))
		_, err := reader.GetCertificates(t.Context(), reference)
		require.ErrorIs(t, err, expected)
		_, err = reader.SampleReference(t.Context(), reference, 0)
		require.ErrorIs(t, err, expected)
	}
}

func TestSampleOfLargeDataDetectsOtherBytes(t *testing.T) {
	reader, reference := certifyData(t, make([]byte, 2<<20), bytes.Repeat([]byte{1}, 2<<20))
	_, err := reader.SampleReference(t.Context(), reference, 0)
	knownbug.ExpectFailure(t, "S13", func(t testing.TB) { require.ErrorIs(t, err, client.ErrUnknown) })
}

func TestRangeDetectsOtherBytes(t *testing.T) {
	reader, reference := certifyData(t, []byte("fake"), []byte("data"))
	var output bytes.Buffer
	err := reader.FetchRange(t.Context(), reference, 0, 2, &output)
	require.ErrorIs(t, err, client.ErrUnknown)
	require.Zero(t, output.Len())
}

func TestVerifierRefusesAReferenceToOtherBytes(t *testing.T) {
	for stored, expected := range map[string]error{"data": nil, "fake": client.ErrOtherBytesStored} {
		reader, reference := certifyData(t, []byte(stored), []byte("data"))
		keys := map[string]bool{}
		acknowledge := roundTripFunc(func(request *http.Request) (int, string, error) {
			keys[request.Header.Get("Idempotency-Key")] = true
			_, err := io.Copy(io.Discard, request.Body)
			return http.StatusOK, fmt.Sprintf(`{"reference": %q}`, reference), err
		})
		publisher := client.Publisher{URL: "http://first", Token: rand.Text(), HTTPClient: &http.Client{Transport: acknowledge}, Verifier: reader}
		for range 2 {
			published, err := publisher.Publish(t.Context(), strings.NewReader("data"))
			require.ErrorIs(t, err, expected)
			require.Equal(t, expected == nil, published == reference)
		}
		require.Len(t, keys, 2, "the second call must not get the first reference")
	}
}
