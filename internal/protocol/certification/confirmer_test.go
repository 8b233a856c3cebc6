package certification_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/certification"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestDurabilityIsAwaitedFromAMemberThatOnlyTheVotersKnow(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 3)
	publisher, large := network.NewSigner(network.Publisher), network.StartMember(127)
	publisher.ReleaseCommitted()
	large.Kill()
	records := slices.DeleteFunc(slices.Clone(network.Directory.ListRecords()), func(record *membership.Record) bool { return record.NodeID == large.ID })
	publisher.Inject(core.DirectoryChanged{Directory: membership.NewDirectory(records)})
	header := publisher.Release(1)
	require.True(t, network.RunUntil(5*protocoltest.Interval, func() bool { return publisher.IsCounted(header) }))

	var results []error
	publisher.Inject(certification.DurabilityAwaited{
		Rounds: []round.Number{header.Number}, Timeout: protocoltest.Interval, OnFinished: func(_ bool, err error) { results = append(results, err) },
	})
	network.Run(2 * protocoltest.Interval)
	require.Len(t, results, 1)
	require.ErrorIs(t, results[0], certification.ErrNotDurable)
}
