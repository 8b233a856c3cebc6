package reader_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

// throttledSocket receives at 0.2 Mbit/s, with a queue of about half a second.
type throttledSocket struct{ *memorySocket }

func (s throttledSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for len(s.received) > 10 {
		<-s.received
	}
	byteCount, source, err := s.memorySocket.ReadFrom(buffer)
	time.Sleep(time.Duration(byteCount) * time.Second / 25_000)
	return byteCount, source, err
}

// registerAbsentMembers adds 40 bytes to the registry for each member.
func (n *virtualNetwork) registerAbsentMembers(count int) {
	members := slices.Clone(n.Registry.ListMembers())
	for index := range count {
		members = append(members, membership.Member{NodeID: sha256.Sum256(fmt.Append(nil, index)), Stake: 1})
	}
	var err error
	n.Registry, err = membership.SignRegistry(n.RegistryKey, n.File.NetworkID, 2, members)
	require.NoError(n.t, err)
}

// The registry alone takes longer than the timeout, and than the fetch engine waits for a stalled source.
func TestCertificateIsReadBehindALargeDirectoryOnASlowLink(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		header := releaseInFirstTerm(n.Network)
		n.StoreCertificate(header)
		n.registerAbsentMembers(10_000)
		socket := throttledSocket{n.sockets.openSocket().(*memorySocket)}
		r, err := reader.Open(reader.Options{Network: n.File, Timeout: 10 * time.Second, PacketConn: socket})
		require.NoError(t, err)
		defer r.Close()
		_, err = r.ReadCertificate(t.Context(), header)
		require.NoError(t, err)
	})
}

func TestVisitOfABootstrapNodeLastsWhilePagesArrive(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, n *virtualNetwork) {
		n.registerAbsentMembers(24_000)
		socket := throttledSocket{n.sockets.openSocket().(*memorySocket)}
		require.NoError(t, remote.VisitBootstrapNodesFrom(t.Context(), socket, n.File, func(ctx context.Context, connection remote.Connection) error {
			_, _, err := remote.DownloadDirectory(ctx, connection, n.File)
			return err
		}))
	})
}

func TestSourceThatNeverFinishesDoesNotBlockTheDirectory(t *testing.T) {
	runInVirtualTime(t, 2, func(t *testing.T, n *virtualNetwork) {
		n.Mocks[0].SetFault(readertest.FaultEndlessRecords)
		n.Mocks[1].ReplyDelay.Store(int64(time.Second)) // The other node thus supplies the registry.
		startedAt := time.Now()
		directory, err := n.openReader(2).GetDirectory(t.Context())
		require.NoError(t, err)
		require.Len(t, directory.ListRecords(), 2)
		require.Less(t, time.Since(startedAt), 2*reader.DefaultTimeout)
	})
}

func TestTwoSourcesThatNeverFinishDoNotBlockTheDirectory(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, n *virtualNetwork) {
		n.Mocks[0].SetFault(readertest.FaultEndlessRecords)
		n.Mocks[1].SetFault(readertest.FaultEndlessRecords)
		n.Mocks[2].SetFault(readertest.FaultSilent) // The other two are thus the first sources.
		time.AfterFunc(3*reader.DefaultTimeout/2, func() { n.Mocks[2].SetFault(readertest.FaultNone) })
		ctx, cancel := context.WithTimeout(t.Context(), 4*reader.DefaultTimeout)
		defer cancel()
		directory, err := n.openReader(3).GetDirectory(ctx)
		require.NoError(t, err)
		require.Len(t, directory.ListRecords(), 3)
	})
}

func TestDirectoryDownloadEndsIfEverySourceFailsAfterAReply(t *testing.T) {
	runInVirtualTime(t, 2, func(t *testing.T, n *virtualNetwork) {
		n.Records = nil
		startedAt := time.Now()
		_, err := n.openReader(2).GetDirectory(t.Context())
		require.ErrorIs(t, err, reader.ErrUnavailable)
		require.Less(t, time.Since(startedAt), 2*reader.DefaultTimeout)
	})
}
