package publishing_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing/publishingtest"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// host is a publisher with its spool in a simulated network.
type host struct {
	*engine.Node
	t         *testing.T
	network   *protocoltest.Network
	spool     *publishingtest.Spool
	committed *checkpoint.Checkpoint
	// released holds its rounds that have rows.
	released []round.ID
}

func newHost(t *testing.T, network *protocoltest.Network, node *engine.Node) *host {
	h := &host{Node: node, t: t, network: network, spool: publishingtest.NewSpool()}
	node.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			notice, _ := action.(core.Notice)
			switch event := notice.Event.(type) {
			case core.CheckpointCommitted:
				h.committed = event.Checkpoint
			case core.RoundReleased:
				if event.Header.RowCount() > 0 {
					h.released = append(h.released, event.Header.ID)
				}
			}
		}
	}
	h.openQueue()
	return h
}

// startPublisher returns the publisher of a new network, after its first rounds.
func startPublisher(t *testing.T) *host {
	network := protocoltest.NewNetwork(t, 4, 1)
	network.Run(time.Millisecond)
	h := newHost(t, network, network.Publisher)
	network.Run(protocoltest.Interval)
	return h
}

func (h *host) startStandby() *host {
	standby := newHost(h.t, h.network, h.network.StartStandby().Node)
	h.network.Run(protocoltest.Interval)
	return standby
}

func (h *host) openQueue() {
	opened := h.spool.Open()
	opened.Encoder = engine.Encoder{}
	h.Inject(opened)
}

func (h *host) waitForTerm() {
	require.True(h.t, h.network.RunUntil(time.Minute, func() bool {
		return h.Machine != nil && h.Machine.Publishing.GetStatus().IsReady
	}))
}

// startSubmission returns a reference that is zero until the acknowledgement.
func (h *host) startSubmission(key byte) *round.Reference {
	reference := new(round.Reference)
	h.Inject(publishing.Submitted{
		Submission: h.spool.AddContent(round.DefaultNamespace, []byte("content"), round.Hash{key}),
		OnFinished: func(result publishing.Acknowledgement, err error) {
			if err == nil {
				*reference = result.Reference
			}
		},
	})
	return reference
}

func (h *host) requirePublished(key byte) round.Reference {
	h.t.Helper()
	reference := h.startSubmission(key)
	require.True(h.t, h.network.RunUntil(3*protocoltest.Interval, func() bool { return reference.Length > 0 }))
	return *reference
}

// The kills cover the time from the release to the acknowledgement.
func TestRetryIsPublishedOnceAfterAKillAtAnyTime(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, hasFailover := range []bool{false, true} {
		recoveredCount, repeatedCount := 0, 0
		for delay, isAcknowledged := time.Duration(0), false; !isAcknowledged; delay += 20 * time.Millisecond {
			first := startPublisher(t)
			second, network := first, first.network
			if hasFailover {
				second = first.startStandby()
			}
			original := first.startSubmission(1)
			require.True(t, network.RunUntil(time.Minute, func() bool { return len(first.released) > 0 }))
			network.Run(delay)
			protocoltest.KillAll(first.Node, network.Members[0])
			isAcknowledged = original.Length > 0
			if !hasFailover {
				// Without its store, the publisher must ask the members for the chain.
				protocoltest.RestartWithDisk(first.Node, storetest.NewMemory())
				first.openQueue()
			}
			second.waitForTerm()
			reference := second.requirePublished(1)
			network.Run(3 * protocoltest.Interval)
			counted := slices.Clone(first.released)
			if hasFailover {
				counted = append(counted, second.released...)
			}
			counted = slices.DeleteFunc(counted, func(id round.ID) bool {
				_, variant, isFound := store.FindVariant(network.FullNodes[0].Store, id)
				return !second.committed.CountsRound(id.Number) || !isFound || variant.IsSuperseded
			})
			require.Equal(t, []round.ID{reference.Round}, counted, "hasFailover %t, delay %s", hasFailover, delay)
			if reference.Round != first.released[0] {
				repeatedCount++
			} else if !isAcknowledged {
				recoveredCount++
			}
		}
		require.Positive(t, min(recoveredCount, repeatedCount))
	}
}

func TestLateStandbyReadsTheKeysFromTheMembers(t *testing.T) {
	active := startPublisher(t)
	// Their index and their metadata each cross a row's end.
	for index := range 3500 {
		key := round.Hash{2, byte(index), byte(index >> 8)}
		content := fmt.Appendf(nil, "%50d", index)
		active.Inject(publishing.Submitted{Submission: active.spool.AddContent(round.DefaultNamespace, content, key)})
	}
	reference := active.requirePublished(1)
	active.network.Run(2 * wire.MaxRoundsPerRequest * protocoltest.Interval)
	protocoltest.KillAll(active.Node)
	standby := active.startStandby()
	standby.waitForTerm()
	require.Equal(t, reference, standby.requirePublished(1))
	require.NotEqual(t, reference, standby.requirePublished(3), "another key is a new submission")
}
