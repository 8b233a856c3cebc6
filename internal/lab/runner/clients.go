package runner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/traffic"
	"github.com/cobalt-relay/colonnade/internal/lab/worker"
)

const (
	// maxOutstandingReads bounds one open-loop client. Reads beyond it are skipped.
	maxOutstandingReads = 256
	// One in rangeReadInterval requests over the peer protocol covers up to maxRangeRounds rounds.
	rangeReadInterval = 8
	maxRangeRounds    = 3
)

// runClient issues reads at random times, whether or not earlier ones have
// finished. A client reads from the nodes of its own host, whose state it knows.
func (r *run) runClient(schedule schedule, index int) (err error) {
	client, random := r.plan.Clients[index], r.plan.NewRandom("client reads", index)
	var peerClient *traffic.PeerClient
	if client.Protocol == scenario.ProtocolPeer {
		var stop func() error
		peerClient, stop, err = r.startPeerClient(schedule.requests, client, random.Uint64())
		if err != nil {
			return fmt.Errorf("start client %d: %w", index, err)
		}
		defer func() { err = stop() }()
	}
	var reads errgroup.Group
	reads.SetLimit(maxOutstandingReads)
	// All clients agree on which columns are popular.
	columnsByRank := r.plan.NewRandom("column popularity", 0).Perm(round.ColumnCount)
	for at := max(r.origin, history.Now()); schedule.waitUntil(at); at = at.Add(time.Duration(random.ExpFloat64() / client.Rate * float64(time.Second))) {
		oldest, count := r.getReadableRounds()
		if count == 0 {
			continue
		}
		id := r.selectRound(oldest+uint64(count-1-traffic.DrawRank(random, count, client.RoundSkew)), random)
		column := columnsByRank[traffic.DrawRank(random, round.ColumnCount, client.ColumnSkew)]
		roundCount := 1
		if id.Hash == (round.Hash{}) && random.IntN(rangeReadInterval) == 0 {
			roundCount = min(maxRangeRounds, int(oldest+uint64(count)-id.Number))
		}
		if target := r.selectCustodian(id.Number, column, random); target != nil {
			reads.TryGo(func() error {
				r.readColumn(schedule.requests, peerClient, target, id, roundCount, column)
				return nil
			})
		}
	}
	return reads.Wait()
}

// readColumn reads roundCount rounds over the peer protocol, or one over HTTP if
// peerClient is nil.
func (r *run) readColumn(ctx context.Context, peerClient *traffic.PeerClient, target *node, id round.ID, roundCount, column int) {
	var reads []history.Read
	if api, peer, _ := target.getInterfaces(); peerClient == nil {
		reads = append(reads, api.ReadColumn(ctx, id, column))
	} else {
		reads = peerClient.ReadColumn(ctx, peer, id, roundCount, column)
	}
	for _, read := range reads {
		r.writer.Write(history.Record{Read: &read})
	}
}

// selectCustodian returns a random serving custodian other than the publisher, or nil.
func (r *run) selectCustodian(number round.Number, column int, random *rand.Rand) (selected *node) {
	candidateCount := 0
	for _, candidate := range r.nodes {
		if _, isServing := candidate.getProcess(); isServing && candidate.Role != scenario.RolePublisher &&
			candidate.getAdvertised().Has(column) && r.isReadable(candidate, number) {
			candidateCount++
			if random.IntN(candidateCount) == 0 {
				selected = candidate
			}
		}
	}
	return selected
}

func (r *run) newClientEndpoint(link scenario.Link, position scenario.Position, seed uint64) worker.Endpoint {
	return worker.Endpoint{Address: r.cluster.getBindAddress(0), Link: link, Position: position, Geography: r.plan.Geography, Seed: seed, HasVirtualAddresses: r.plan.HasNAT}
}

func (r *run) startPeerClient(ctx context.Context, client scenario.Client, seed uint64) (peerClient *traffic.PeerClient, stop func() error, err error) {
	conn, err := r.newClientEndpoint(client.Link, client.Position, seed).Listen()
	if err != nil {
		return nil, nil, err
	}
	peerClient, err = traffic.NewPeerClient(conn, r.plan.Network.File.NetworkID)
	if err != nil {
		return nil, nil, err
	}
	r.mutex.Lock()
	r.peerClients = append(r.peerClients, peerClient)
	r.mutex.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error)
	go func() { result <- peerClient.Run(ctx) }()
	return peerClient, func() error { cancel(); return <-result }, nil
}

// forgetPeer makes the clients drop their connections to a node that has stopped,
// which may come back at another address.
func (r *run) forgetPeer(id identity.NodeID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, peerClient := range r.peerClients {
		peerClient.Forget(id)
	}
}
