package reader_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

const (
	maxRows         = 4
	retentionRounds = 100
	rowBytes        = round.RowPayloadBytes
	// failureTimeout is the timeout of readers that are expected to time out.
	failureTimeout = 3 * time.Second
)

var settings = network.Settings{Scheme: "sha256", MaxRows: maxRows, StripeRows: 2, Interval: time.Second, Retention: retentionRounds * time.Second}

func startNetwork(t *testing.T, groupCounts ...int) *readertest.Network {
	return readertest.StartNetwork(t, settings, groupCounts...)
}

func openReader(t *testing.T, n *readertest.Network, timeout time.Duration) *reader.Reader {
	r, err := reader.Open(reader.Options{Network: n.File, Timeout: timeout, PacketConn: readertest.OpenVirtualSocket(t)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, r.Close()) })
	return r
}

func requireFetch(t *testing.T, r *reader.Reader, reference round.Reference, expected []byte) {
	t.Helper()
	var output bytes.Buffer
	require.NoError(t, r.Fetch(t.Context(), reference, &output))
	require.True(t, bytes.Equal(expected, output.Bytes()), "%d bytes at offset %d differ", len(expected), reference.Offset)
}

func publishRandom(n *readertest.Network, offset, length int) (round.Reference, []byte) {
	data := commitmenttest.GeneratePayload(byte(length), length)
	return n.Publish(offset, data), data
}

func TestFetchAtEveryBoundary(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, slices.Repeat([]int{32}, 12)...)
		r := openReader(t, n, 0)
		for _, withheld := range []round.ColumnSet{{}, round.NewColumnSet(0, 1, 63), round.DataColumns()} {
			n.Withhold(withheld)
			for _, extent := range [][2]int{
				{0, 1}, {round.CellPayloadBytes - 1, 2}, {0, rowBytes}, {rowBytes - 1, 2}, {5, rowBytes - 5}, {5, rowBytes},
				{maxRows*rowBytes - 1, 2}, {77, 3*maxRows*rowBytes + 1000},
			} {
				reference, data := publishRandom(n, extent[0], extent[1])
				requireFetch(t, r, reference, data)
			}
		}
	})
}

func TestFetchSpansMoreRoundsThanOneHeadersRequest(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 128)
		data := commitmenttest.GeneratePayload(1, (wire.MaxRoundsPerRequest+3)*rowBytes)
		reference := round.Reference{Length: int64(len(data)), Digest: sha256.Sum256(data)}
		for row := range slices.Chunk(data, rowBytes) {
			if header := n.Release(n.GetNewestRound(), row); header.Number == 1 {
				reference.Round = n.GetNewestRound()
				n.Release(header.ID, nil)
			}
		}
		requireFetch(t, openReader(t, n, 0), reference, data)
	})
}

func TestSmallFetchReadsOnlyItsCells(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 128)
		const length = 100_000
		payload := commitmenttest.GeneratePayload(1, maxRows*rowBytes)
		data := payload[rowBytes/2:][:length]
		header := n.Release(round.ID{}, payload)
		requireFetch(t, openReader(t, n, 0), round.Reference{Round: header.ID, Offset: rowBytes / 2, Length: length, Digest: sha256.Sum256(data)}, data)
		require.LessOrEqual(t, n.ServedBytes.Load(), int64(length*3/2))
	})
}

func TestFetchDecodesKZG(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := readertest.StartNetwork(t, network.Settings{Scheme: "kzg"}, 128, 128)
		reference, data := publishRandom(n, 1000, rowBytes)
		n.Mocks[0].SetFault(readertest.FaultWrongColumn)
		n.Withhold(round.NewColumnSet(0, 17, 90))
		requireFetch(t, openReader(t, n, 0), reference, data)
	})
}

func TestFetchSucceedsWithOneCorrectNode(t *testing.T) {
	for name, breakNode := range map[string]func(*readertest.Node){
		"stopped":         func(node *readertest.Node) { node.Stop() },
		"silent":          func(node *readertest.Node) { node.SetFault(readertest.FaultSilent) },
		"wrong column":    func(node *readertest.Node) { node.SetFault(readertest.FaultWrongColumn) },
		"truncated":       func(node *readertest.Node) { node.SetFault(readertest.FaultTruncated) },
		"no rounds":       func(node *readertest.Node) { node.SetFault(readertest.FaultNoRounds) },
		"own record only": func(node *readertest.Node) { node.SetFault(readertest.FaultOwnRecordOnly) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			memnet.Test(t, func(t *testing.T) {
				n := startNetwork(t, 128, 48, 48, 48, 48)
				reference, data := publishRandom(n, 9, 2*maxRows*rowBytes)
				for _, node := range n.Mocks[1:] {
					breakNode(node)
				}
				requireFetch(t, openReader(t, n, 0), reference, data)
			})
		})
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestConcurrentFetchesSurviveNodeFailures(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 128, 128, 128, 64, 64, 64)
		reference, data := publishRandom(n, 0, 10*maxRows*rowBytes)
		r := openReader(t, n, 0)
		var group sync.WaitGroup
		for _, node := range n.Mocks[1:] {
			group.Go(func() {
				digest := sha256.New()
				assert.NoError(t, r.Fetch(t.Context(), reference, writerFunc(func(part []byte) (int, error) {
					node.Stop()
					return digest.Write(part)
				})))
				assert.Equal(t, sha256.Sum256(data), [32]byte(digest.Sum(nil)))
			})
		}
		group.Wait()
	})
}

func TestFetchWaitsForLateColumns(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 128)
		reference, data := publishRandom(n, 0, rowBytes)
		n.Withhold(round.AllColumns())
		time.AfterFunc(time.Second, func() { n.Withhold(round.ColumnSet{}) })
		requireFetch(t, openReader(t, n, 0), reference, data)
	})
}

func TestFetchFailsWith63Columns(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 128)
		reference, _ := publishRandom(n, 0, rowBytes)
		n.Withhold(round.DataColumns().Union(round.NewColumnSet(100)))
		var output bytes.Buffer
		require.ErrorIs(t, openReader(t, n, failureTimeout).Fetch(t.Context(), reference, &output), reader.ErrUnavailable)
		require.Zero(t, output.Len())
	})
}

func TestFetchFollowsTheContinuedVariant(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 128)
		data := commitmenttest.GeneratePayload(1, 3*rowBytes)
		first := n.Release(round.ID{}, data[:rowBytes])
		n.Release(first.ID, []byte("abandoned"))
		second := n.Release(first.ID, data[rowBytes:2*rowBytes])
		n.Release(first.ID, []byte("also abandoned"))
		n.Release(second.ID, data[2*rowBytes:])
		r := openReader(t, n, 0)
		requireFetch(t, r, round.Reference{Round: first.ID, Length: int64(len(data)), Digest: sha256.Sum256(data)}, data)

		result, err := r.Sample(t.Context(), second.Number, 4)
		require.NoError(t, err)
		require.True(t, result.HasEquivocation)
		require.False(t, result.IsAvailable())
	})
}

func TestFetchFindsTheVariantsOfItsReference(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 128)
		prefix := commitmenttest.GeneratePayload(0, rowBytes)
		first := n.Release(round.ID{}, prefix)
		var versions [][]byte
		for secondSeed := range byte(2) {
			middle := commitmenttest.GeneratePayload(1+secondSeed, rowBytes)
			second := n.Release(first.ID, middle)
			for thirdSeed := range byte(2) {
				suffix := commitmenttest.GeneratePayload(3+thirdSeed, 1000)
				n.Release(second.ID, suffix)
				versions = append(versions, slices.Concat(prefix, middle, suffix))
			}
		}
		r := openReader(t, n, 0)
		reference := round.Reference{Round: first.ID, Length: int64(len(versions[0]))}
		require.ErrorIs(t, r.Fetch(t.Context(), reference, io.Discard), reader.ErrUnavailable)
		for _, data := range versions {
			reference.Digest = sha256.Sum256(data)
			requireFetch(t, r, reference, data)
		}
	})
}

// delayedSocket delivers no packet before readableAt.
type delayedSocket struct {
	net.PacketConn
	readableAt time.Time
}

func (s delayedSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	time.Sleep(time.Until(s.readableAt))
	return s.PacketConn.ReadFrom(buffer)
}

func TestSlowBootstrapHandshakesDoNotStartADirectoryDownload(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 128, 8, 8)
		reference, _ := publishRandom(n, 0, 10)
		socket := readertest.OpenVirtualSocket(t)
		r, err := reader.Open(reader.Options{Network: n.File, PacketConn: delayedSocket{socket, time.Now().Add(700 * time.Millisecond)}})
		require.NoError(t, err)
		defer r.Close()
		_, err = r.ReadHeader(t.Context(), reference.Round)
		require.NoError(t, err)
		require.Zero(t, n.RegistryRequestCount.Load())
	})
}

func TestFetchRecoversFromIncompleteHints(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 8, 8, 128)
		n.File.Bootstrap = slices.DeleteFunc(n.File.Bootstrap, func(node network.BootstrapNode) bool { return node.GetNodeID() == n.Mocks[2].Record.NodeID })
		reference, data := publishRandom(n, 0, rowBytes)
		n.Mocks[0].SetFault(readertest.FaultOwnRecordOnly)
		for range 4 {
			requireFetch(t, openReader(t, n, 0), reference, data)
		}
	})
}

func TestReferenceIsUnknownOnlyIfItsHeaderContradictsIt(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 128, 8, 8)
		valid, _ := publishRandom(n, 0, (maxRows+1)*rowBytes)
		r := openReader(t, n, failureTimeout)
		var group sync.WaitGroup
		for name, test := range map[string]struct {
			mutate   func(*round.Reference)
			expected error
		}{
			"round 0":              {func(r *round.Reference) { r.Round.Number = 0 }, reader.ErrUnknown},
			"offset":               {func(r *round.Reference) { r.Offset = maxRows * rowBytes }, reader.ErrUnknown},
			"digest in one round":  {func(r *round.Reference) { r.Length = 100 }, reader.ErrUnknown},
			"digest across rounds": {func(r *round.Reference) { r.Digest[0] ^= 1 }, reader.ErrUnavailable},
			"header hash":          {func(r *round.Reference) { r.Round.Hash[0] ^= 1 }, reader.ErrUnavailable},
			"zero header hash":     {func(r *round.Reference) { r.Round.Hash = round.Hash{} }, reader.ErrUnavailable},
			"future round":         {func(r *round.Reference) { r.Round.Number = 1 << 60 }, reader.ErrUnavailable},
			"length":               {func(r *round.Reference) { r.Length = 1 << 62 }, reader.ErrUnavailable},
		} {
			group.Go(func() {
				reference := valid
				test.mutate(&reference)
				var output bytes.Buffer
				assert.ErrorIs(t, r.Fetch(t.Context(), reference, &output), test.expected, name)
				assert.Less(t, int64(output.Len()), reference.Length, name)
			})
		}
		group.Wait()
	})
}

func TestUnreachableNetworkIsUnavailable(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 128)
		reference, _ := publishRandom(n, 0, 10)
		n.Mocks[0].SetFault(readertest.FaultSilent)
		err := openReader(t, n, failureTimeout).Fetch(t.Context(), reference, io.Discard)
		require.ErrorIs(t, err, reader.ErrUnavailable)
		require.ErrorContains(t, err, "bootstrap")
	})
}

func TestFetchEndsWithItsCaller(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 128)
		reference, _ := publishRandom(n, 0, 3*maxRows*rowBytes)
		r := openReader(t, n, 0)
		errWrite := errors.New("disk is full")
		require.ErrorIs(t, r.Fetch(t.Context(), reference, writerFunc(func([]byte) (int, error) { return 0, errWrite })), errWrite)

		n.Withhold(round.AllColumns())
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, r.Fetch(ctx, reference, io.Discard), context.DeadlineExceeded)

		time.AfterFunc(200*time.Millisecond, func() { assert.NoError(t, r.Close()) })
		require.ErrorIs(t, r.Fetch(t.Context(), reference, io.Discard), reader.ErrClosed)
		require.ErrorIs(t, r.Fetch(t.Context(), reference, io.Discard), reader.ErrClosed)
	})
}

func TestSample(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 128, 64, 64)
		r := openReader(t, n, failureTimeout)
		_, err := r.Sample(t.Context(), 0, 1)
		require.ErrorIs(t, err, reader.ErrUnavailable)

		publishRandom(n, 0, 2*maxRows*rowBytes)
		n.Mocks[1].SetFault(readertest.FaultNoRounds)
		result, err := r.Sample(t.Context(), 0, reader.DefaultSampleCount)
		require.NoError(t, err)
		require.True(t, result.IsAvailable())
		require.Equal(t, n.GetNewestRound(), result.Header.ID)
		require.Equal(t, reader.DefaultSampleCount, result.Sampled.Len())
		require.InEpsilon(t, 3.9e-6, result.GetFalseAcceptanceProbability(), 0.02)

		withheld := round.DataColumns().Union(round.NewColumnSet(64))
		n.Withhold(withheld)
		result, err = r.Sample(t.Context(), 1, round.DataColumnCount)
		require.NoError(t, err)
		require.False(t, result.IsAvailable())
		require.Equal(t, result.Sampled.Intersect(withheld), result.Missing)
	})
}

func TestReadFromOnePeer(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 8)
		header := n.Release(round.ID{}, commitmenttest.GeneratePayload(1, maxRows*rowBytes))
		r, node := openReader(t, n, 0), n.Mocks[0]
		held, rows := node.Record.Columns.List()[0], round.RowRange{First: 1, Count: 3}

		headers, err := r.ReadHeadersFrom(t.Context(), node.Record, 0, 1)
		require.NoError(t, err)
		require.Equal(t, []*round.Header{header}, headers.Headers)

		status, err := r.ReadColumnFrom(t.Context(), node.Record, header, held, rows)
		require.NoError(t, err)
		require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_SERVED, status)

		status, err = r.ReadColumnFrom(t.Context(), node.Record, header, round.AllColumns().Subtract(node.Record.Columns).List()[0], rows)
		require.NoError(t, err)
		require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_NOT_CUSTODIED, status)

		for _, fault := range []readertest.Fault{readertest.FaultTruncated, readertest.FaultWrongColumn} {
			node.SetFault(fault)
			_, err = r.ReadColumnFrom(t.Context(), node.Record, header, held, rows)
			require.ErrorIs(t, err, reader.ErrInvalidReply, fmt.Sprint("fault ", fault))
		}
	})
}

func TestFetchAsksTemporaryCustodians(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, slices.Repeat([]int{8}, 7)...) // They advertise fewer than 64 columns.
		reference, data := publishRandom(n, 0, rowBytes)
		for _, node := range n.Mocks {
			node.IsCovering.Store(true)
		}
		requireFetch(t, openReader(t, n, 0), reference, data)
	})
}
