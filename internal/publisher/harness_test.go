package publisher_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/publisher"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/vfs/faultfs"
)

const (
	interval   = 12 * time.Second
	maxRows    = 2
	roundBytes = maxRows * round.RowPayloadBytes
)

var (
	testKey        = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testParameters = round.Parameters{
		NetworkID: round.Hash{1}, PublisherKey: testKey.Public().(ed25519.PublicKey),
		MaxRows: maxRows, StripeRows: 1, Interval: interval, RetentionRounds: 1000,
	}
)

// network records what publishers release, as the members would see it. Tests
// run in a synctest bubble, so their time is virtual.
type network struct {
	t        testing.TB
	mutex    sync.Mutex
	headers  []*round.Header
	payloads [][]byte
	// releaseTimes has an entry for each call of OnRelease, repeats included.
	releaseTimes []time.Time
}

// recordRelease checks that the rounds form one chain without a second header.
func (n *network) recordRelease(header *round.Header, columns []commitment.VerifiedChunk) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.releaseTimes = append(n.releaseTimes, time.Now())
	if int(header.Number) <= len(n.headers) {
		assert.Equal(n.t, n.headers[header.Number-1].Hash, header.Hash, "second header of round %d", header.Number)
		return
	}
	assert.Len(n.t, n.headers, int(header.Number-1), "gap before round %d", header.Number)
	if len(n.headers) > 0 {
		assert.Equal(n.t, n.headers[len(n.headers)-1].Hash, header.ParentHash)
	}
	var payload []byte
	for row := range header.RowCount() {
		for _, column := range columns[:round.DataColumnCount] {
			cell := column.Slice(round.RowRange{First: row, Count: 1}).Chunk().Data[:round.CellBytes]
			payload = round.AppendPayload(payload, cell)
		}
	}
	n.headers, n.payloads = append(n.headers, header), append(n.payloads, payload)
}

func (n *network) listHeaders() []*round.Header {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.headers
}

func (n *network) getNewest() *round.Header {
	if headers := n.listHeaders(); len(headers) > 0 {
		return headers[len(headers)-1]
	}
	return nil
}

// joinPayloads returns the payloads from a round on.
func (n *network) joinPayloads(first round.Number) []byte {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return bytes.Join(n.payloads[first-1:], nil)
}

// requireFetchable checks that reference names expected in the released rounds.
func (n *network) requireFetchable(reference round.Reference, expected []byte) {
	n.t.Helper()
	require.Equal(n.t, n.listHeaders()[reference.Round.Number-1].ID, reference.Round)
	require.Equal(n.t, round.Hash(sha256.Sum256(expected)), reference.Digest)
	require.EqualValues(n.t, len(expected), reference.Length)
	require.True(n.t, bytes.HasPrefix(n.joinPayloads(reference.Round.Number)[reference.Offset:], expected))
}

// host is a disk on which a publisher can be started repeatedly.
type host struct {
	*publisher.Publisher
	network    *network
	fileSystem *faultfs.FS
	directory  string
	options    publisher.Options
	disk       *store.Disk
	stop       func()
}

func newHost(t testing.TB, shared *network) *host {
	codec, err := schemes.New("sha256")
	require.NoError(t, err)
	h := &host{network: shared, fileSystem: faultfs.New(), directory: t.TempDir(), stop: func() {}}
	h.options = publisher.Options{
		Parameters: testParameters, PrivateKey: testKey, Codec: codec,
		FS: h.fileSystem, Directory: filepath.Join(h.directory, "queue"),
		OnRelease: func(_ context.Context, header *round.Header, columns []commitment.VerifiedChunk) {
			shared.recordRelease(header, columns)
		},
	}
	t.Cleanup(func() { h.stop() })
	return h
}

// openPublisher starts Run, which then waits for SetCaughtUp.
func (h *host) openPublisher() (err error) {
	h.stop()
	if h.disk, err = store.Open(h.fileSystem, filepath.Join(h.directory, "store"), store.Options{NetworkID: testParameters.NetworkID}); err != nil {
		return err
	}
	h.stop = func() { assert.NoError(h.network.t, h.disk.Close()) }
	h.options.Store = h.disk
	if h.Publisher, err = publisher.Open(h.options); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(h.network.t, h.Run(ctx)) })
	h.stop = func() {
		cancel()
		running.Wait()
		assert.NoError(h.network.t, h.disk.Close())
	}
	return nil
}

func (h *host) startPublisher() {
	require.NoError(h.network.t, h.openPublisher())
	h.SetCaughtUp(h.network.getNewest())
}

type result struct {
	reference round.Reference
	err       error
}

// startSubmission returns once content is queued or refused.
func (h *host) startSubmission(content []byte) <-chan result {
	finished, target := make(chan result, 1), h.Publisher
	go func() {
		reference, err := target.Submit(context.Background(), bytes.NewReader(content))
		finished <- result{reference, err}
	}()
	synctest.Wait()
	return finished
}

func (h *host) requirePublished(finished <-chan result, content []byte) round.Reference {
	h.network.t.Helper()
	outcome := <-finished
	require.NoError(h.network.t, outcome.err)
	h.network.requireFetchable(outcome.reference, content)
	return outcome.reference
}

// runOnHost runs test in virtual time, with a publisher that is not started.
func runOnHost(t *testing.T, test func(t *testing.T, h *host)) {
	synctest.Test(t, func(t *testing.T) { test(t, newHost(t, &network{t: t})) })
}
