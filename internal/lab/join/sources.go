package join

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/worker"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/node/daemon"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
)

// The links of the reference network.
const memberMbit, fullCustodyMbit = 25, 1000

// sources are the nodes other than the subject.
type sources struct {
	publisher *daemon.Daemon

	mutex sync.Mutex
	err   error
}

func newEndpoint(config node.Config, mbit float64, roundTrip time.Duration) (worker.Endpoint, error) {
	address, err := netip.ParseAddrPort(config.ListenAddress)
	profile := access.Profile{UplinkBitsPerSecond: int64(mbit * 1e6), DownlinkBitsPerSecond: int64(mbit * 1e6)}
	return worker.Endpoint{Address: address, Link: scenario.Link{Profile: profile}, Geography: scenario.Geography{MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip}}, err
}

// startSources returns when the publisher, which is the first of nodes, has released a round.
func (r *run) startSources(ctx context.Context, nodes []devnet.Node) error {
	r.sources = &sources{}
	for _, described := range nodes {
		if err := r.startSource(ctx, described); err != nil {
			return err
		}
	}
	generatedRound := r.sources.getNewestRound()
	for r.sources.getNewestRound() == generatedRound {
		if !sleep.For(ctx, pollPeriod) {
			return context.Cause(ctx)
		}
	}
	if r.RowCount > 0 {
		r.tasks.Go(func() { r.publishRows(ctx, nodes[0].GetClient()) })
	}
	return nil
}

func (r *run) startSource(ctx context.Context, described devnet.Node) error {
	config, err := node.LoadConfig(described.DataDirectory)
	if err != nil {
		return err
	}
	mbit := float64(fullCustodyMbit)
	if described.Role == node.RoleMember {
		mbit = memberMbit
	}
	config.UplinkMbit, config.DownlinkMbit = mbit, mbit
	endpoint, err := newEndpoint(config, mbit, r.RoundTrip)
	if err != nil {
		return err
	}
	conn, err := endpoint.Listen()
	if err != nil {
		return err
	}
	opened, err := daemon.Open(node.Options{DataDirectory: described.DataDirectory, Config: config, PacketConn: conn})
	if err != nil {
		return err
	}
	if r.sources.publisher == nil {
		r.sources.publisher = opened
	}
	r.tasks.Go(func() {
		err := opened.Run(ctx)
		r.sources.mutex.Lock()
		defer r.sources.mutex.Unlock()
		r.sources.err = errors.Join(r.sources.err, err)
	})
	return nil
}

// getError returns the errors of the sources, which must have stopped.
func (s *sources) getError() error { return s.err }

func (s *sources) getNewestRound() round.Number {
	_, newest := s.publisher.Store.GetBounds()
	return newest
}

// publishRows submits one round's data a quarter of an interval after each release, so that its encoding does not delay that round.
func (r *run) publishRows(ctx context.Context, publisher api.Client) {
	for fedRound := round.Number(0); ctx.Err() == nil; _ = sleep.For(ctx, pollPeriod) {
		if newest := r.sources.getNewestRound(); newest > fedRound {
			fedRound = newest
			data, _ := io.ReadAll(io.LimitReader(rand.Reader, int64(r.RowCount*round.RowPayloadBytes-publishing.MaxOverheadBytes))) // It never fails.
			r.tasks.Go(func() {
				sleep.For(ctx, r.sources.publisher.Network.Interval/4)
				_ = publisher.Call(ctx, http.MethodPost, "/v1/data", bytes.NewReader(data), new(api.Publication)) // A failure leaves one round smaller.
			})
		}
	}
}

// countLiveBytes returns the custody and sampled columns that a node with groupCount needs of the rounds from first on.
func (s *sources) countLiveBytes(first round.Number, groupCount int) (byteCount int64) {
	rounds, _ := s.publisher.Store.ListRounds(first, s.getNewestRound()) // compareStore reports a failing disk.
	for _, stored := range rounds {
		rowBytes := round.CellBytes + s.publisher.Codec.ProofBytes()
		byteCount += int64(min(round.ColumnCount, groupCount+sampling.SampleCount) * stored.Variants[0].RowCount * rowBytes)
	}
	return byteCount
}
