package reader_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// openAfterRevocation returns a reader for which last is the last valid header of the publisher key.
func openAfterRevocation(t *testing.T, n *readertest.Network, last *round.Header, anchors ...byte) *reader.Reader {
	updated, err := n.File.SignUpdate(n.RegistryKey, network.Change{PublisherKey: identity.GetPublicKey(n.Nodes[0].PrivateKey), HasBase: true, BaseHeader: last.Encode(), Anchors: anchors})
	require.NoError(t, err)
	r, err := reader.Open(reader.Options{Network: updated, PacketConn: readertest.OpenVirtualSocket(t)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, r.Close()) })
	return r
}

func TestRevokedKeyCannotAddOrReplaceAnOldRound(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, round.ColumnCount)
		forged, _ := publishRandom(n, 0, 100)
		n.Release(round.ID{}, nil)
		reference, data := publishRandom(n, 0, maxRows*rowBytes+100)
		var last *round.Header
		for range 70 {
			last = n.Release(n.GetNewestRound(), nil)
		}
		n.Release(reference.Round, make([]byte, 100))
		r := openAfterRevocation(t, n, last)
		require.ErrorIs(t, r.Fetch(t.Context(), forged, io.Discard), reader.ErrUnavailable)
		headers, err := r.ReadHeaders(t.Context(), 1, 3)
		require.NoError(t, err)
		require.Len(t, headers, 3)
		var output bytes.Buffer
		require.NoError(t, r.FetchRange(t.Context(), reference, reference.Length-10, 10, &output))
		require.Equal(t, data[len(data)-10:], output.Bytes())
		result, err := r.Sample(t.Context(), 1, 1)
		require.NoError(t, err)
		require.False(t, result.HasEquivocation)
	})
}

func TestCertificateProvesAHeaderOfARevokedKeyWithoutItsDescendants(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, round.ColumnCount)
		header := releaseInFirstTerm(n)
		n.StoreCertificate(header)
		r := openAfterRevocation(t, n, n.ReleaseInTerm(round.ID{Number: 10}, header.Term))
		_, err := r.ReadHeader(t.Context(), header.ID)
		require.NoError(t, err)
	})
}

func TestAnchorsOfARevokedKeyStayReadableBesideTheChain(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, round.ColumnCount)
		var anchors []byte
		var superseded, chain []*round.Header
		for parent := (round.ID{}); len(superseded) < 4; parent = n.GetNewestRound() {
			superseded = append(superseded, n.ReleaseInTerm(parent, round.Term{Counter: 1}))
		}
		for parent := (round.ID{}); len(chain) < 2; parent = n.GetNewestRound() {
			chain = append(chain, n.ReleaseInTerm(parent, round.Term{Counter: 2}))
		}
		for _, header := range superseded[:3] {
			anchors = round.AppendID(anchors, header.ID)
		}
		r := openAfterRevocation(t, n, chain[1], anchors...)
		for _, header := range append(chain, superseded[:3]...) {
			_, err := r.ReadHeader(t.Context(), header.ID)
			require.NoError(t, err, "round %d of term %s", header.Number, header.Term)
		}
		_, err := r.ReadHeader(t.Context(), superseded[3].ID)
		require.ErrorIs(t, err, reader.ErrUnavailable)
	})
}
