package reader_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/netmodel"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// runOnSlowLinks calls run on a client with each of several slow links, in a network that has lost round 200 and deadCount members.
func runOnSlowLinks(t *testing.T, deadCount int, run func(ctx context.Context, w *modelWindow, r *reader.Reader) (check func(*testing.T))) {
	for _, link := range []netmodel.Link{
		{UplinkBitsPerSecond: 25e6, DownlinkBitsPerSecond: 500e3, QueueDelay: 100 * time.Millisecond},
		{UplinkBitsPerSecond: 500e3, DownlinkBitsPerSecond: 25e6, QueueDelay: 100 * time.Millisecond},
		{UplinkBitsPerSecond: 250e3, DownlinkBitsPerSecond: 250e3, QueueDelay: 2 * time.Second},
	} {
		t.Run(fmt.Sprintf("%d up, %d down", link.UplinkBitsPerSecond, link.DownlinkBitsPerSecond), func(t *testing.T) {
			t.Parallel()
			w, options := newModelWindow(t, 200, 2, 300), engine.NewNodeOptions(0)
			w.missing, options.Link = map[round.Number]round.ColumnSet{200: round.AllColumns()}, link
			protocoltest.KillAll(w.Members[:deadCount]...)
			var check func(*testing.T)
			runSimulatedClientWithOptions(t, w.Network, options, func(ctx context.Context, r *reader.Reader) { check = run(ctx, w, r) })
			check(t)
		})
	}
}

func TestAuditOnASlowLinkFailsOnlyDeadMembersAndLostRounds(t *testing.T) {
	t.Parallel()
	const deadCount = 20
	runOnSlowLinks(t, deadCount, func(ctx context.Context, _ *modelWindow, r *reader.Reader) func(*testing.T) {
		result, err := r.Audit(ctx, reader.AuditOptions{CellCount: 8})
		return func(t *testing.T) {
			require.NoError(t, err)
			require.Equal(t, deadCount, result.Members.Failed)
			require.Equal(t, []round.Number{200}, result.LostRounds)
		}
	})
}

func TestClientOnASlowLinkListsEveryLiveMember(t *testing.T) {
	t.Parallel()
	const deadCount = 20
	runOnSlowLinks(t, deadCount, func(ctx context.Context, w *modelWindow, r *reader.Reader) func(*testing.T) {
		var records []*membership.Record
		for _, member := range w.Members {
			records = append(records, member.Record)
		}
		live, err := r.ListLiveMembers(ctx, records)
		return func(t *testing.T) {
			require.NoError(t, err)
			require.Equal(t, records[deadCount:], live)
		}
	})
}

func TestAuditOfAllRoundsOnASlowLinkLosesNoIntactRound(t *testing.T) {
	t.Parallel()
	runOnSlowLinks(t, 0, func(ctx context.Context, _ *modelWindow, r *reader.Reader) func(*testing.T) {
		result, err := r.Audit(ctx, reader.AuditOptions{CellCount: 1, ChecksAllRounds: true})
		return func(t *testing.T) {
			require.NoError(t, err)
			require.Equal(t, []round.Number{200}, result.LostRounds)
		}
	})
}

// The jitter of a redial grows as the uplink of the dialed member falls, and here exceeds the timeout.
func TestRepeatedChecksCountOnlyLiveMembersWithSlowUplinks(t *testing.T) {
	t.Parallel()
	const deadCount = 60
	w := newModelWindow(t, 150, 2, 1)
	var records []*membership.Record
	for _, member := range w.Members {
		record := *member.Record
		record.UplinkBitsPerSecond, record.HasTypicalRates = 1e6, false
		records = append(records, &record)
	}
	protocoltest.KillAll(w.Members[:deadCount]...)
	var live [2][]*membership.Record
	var errs [2]error
	runSimulatedClient(t, w.Network, func(ctx context.Context, r *reader.Reader) {
		r.SetDirectory(membership.NewDirectory(records))
		r.SetTimeout(9500 * time.Millisecond) // It ends between two retries.
		live[0], errs[0] = r.ListLiveMembers(ctx, records)
		live[1], errs[1] = r.ListLiveMembers(ctx, records)
	})
	require.Equal(t, [2]error{}, errs)
	require.Equal(t, [2][]*membership.Record{records[deadCount:], records[deadCount:]}, live)
}
