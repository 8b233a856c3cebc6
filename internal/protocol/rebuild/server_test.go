package rebuild

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

func TestGatheringForALateRoundYieldsToOwnCustody(t *testing.T) {
	config := &core.Config{Parameters: round.Parameters{Interval: 12 * time.Second}}
	context := core.NewContext(config, core.InitialState{Directory: membership.NewDirectory(nil)})
	server, newest := NewServer(context, nil, nil), &stripe{id: round.ID{Number: 1}}
	context.Now = 3 * time.Second
	require.Equal(t, fetch.PriorityUrgent, server.getPriority(newest))
	context.Now = 5 * time.Second
	require.Greater(t, server.getPriority(newest), fetch.PriorityRecent)
	context.NewestRound = 3
	require.Equal(t, fetch.PriorityBackground, server.getPriority(newest))
	context.NewestRound, context.Now = 1, 25*time.Second
	require.Equal(t, fetch.PriorityBackground, server.getPriority(newest))
}

// newMixedDirectory has 64 members, of which a quarter are constrained.
func newMixedDirectory() *membership.Directory {
	var records []*membership.Record
	for index := range 64 {
		uplink := int64(25e6)
		if index%4 == 0 {
			uplink = 200e3
		}
		records = append(records, membership.NewRecord(bytes.Repeat([]byte{byte(index)}, 32), nil, uplink, custody.NewHistory(custody.MinGroupCount)))
	}
	return membership.NewDirectory(records)
}

func TestConstrainedMemberGathersOnlyAfterItsOwnCustody(t *testing.T) {
	config := &core.Config{Parameters: round.Parameters{Interval: 12 * time.Second}, UplinkBitsPerSecond: 200e3}
	context := core.NewContext(config, core.InitialState{Directory: newMixedDirectory(), Custody: custody.NewHistory(custody.MinGroupCount)})
	context.Now = 3 * time.Second
	require.Greater(t, NewServer(context, nil, nil).getPriority(&stripe{id: round.ID{Number: 1}}), fetch.PriorityRecent)
}

func TestConstrainedMembersAreTheLastCandidates(t *testing.T) {
	config := &core.Config{Parameters: round.Parameters{Interval: 12 * time.Second, StripeRows: 8}}
	context := core.NewContext(config, core.InitialState{Directory: newMixedDirectory()})
	header := &round.Header{Commitments: make([][]byte, 48)}
	constrainedCount := 0
	for _, candidates := range NewRebuilder(context, nil).ListCandidates(header, 0) {
		if first := slices.IndexFunc(candidates, context.IsConstrained); first >= 0 {
			constrainedCount += len(candidates) - first
			for _, candidate := range candidates[first:] {
				require.True(t, context.IsConstrained(candidate))
			}
		}
	}
	require.Positive(t, constrainedCount)
}
