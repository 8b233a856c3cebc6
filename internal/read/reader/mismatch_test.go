package reader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
)

func TestOneMismatchedMemberDoesNotFailAClientThatReconnects(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, n *virtualNetwork) {
		n.commitEntry(round.ID{}, time.Now())
		n.Mocks[2].Stop()
		n.sockets.lastPort-- // The next socket gets the stopped node's port.
		mismatched, err := transport.Open(transport.Options{
			PrivateKey: n.Nodes[2].PrivateKey, NetworkID: n.File.NetworkID, ParametersDigest: round.Hash{1}, PacketConn: n.sockets.openSocket(),
		})
		require.NoError(t, err)
		defer mismatched.Close()
		r := n.openReader(3)
		live, err := r.ListLiveMembers(t.Context(), n.Records)
		require.NoError(t, err)
		require.Len(t, live, 2)
		_, err = r.GetDirectory(t.Context())
		require.NoError(t, err)

		n.interruptLink(70 * time.Second)
		time.Sleep(time.Minute)
		require.Zero(t, r.GetTransportStatus().ConnectionCount)
		require.ErrorIs(t, r.GetTransportStatus().GetRefusal(), transport.ErrParameterMismatch)
		_, err = r.ReadNewestHeader(t.Context())
		require.NoError(t, err)
	})
}
