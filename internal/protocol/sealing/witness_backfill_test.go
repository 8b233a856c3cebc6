package sealing_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/longtest"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// Full disks stand for a backfill that takes days.
func requireAcceptanceAfterCustodyRise(t *testing.T, memberCount, groupCount int) {
	n := startNetwork(t, memberCount, 0)
	returning, others := n.Members[0], n.Members[1:]
	returning.Kill()
	header := n.publisher.Release(1)
	n.waitForAcceptance(3*protocoltest.Interval, header, others...)
	for _, node := range others {
		node.Observe = func(engine.Step) {
			if node.Machine.Custody.GetCurrentCount() == groupCount {
				node.Store.SetWriteError(errors.New("disk is full"))
			}
		}
		node.Inject(discovery.CustodyOffered{GroupCount: groupCount})
	}
	n.Run(protocoltest.Interval)
	for _, node := range others {
		require.Equal(t, groupCount, n.Directory.GetRecord(node.ID).GetColumns(header.Number).Len())
		require.Less(t, protocoltest.ListStoredColumns(node, header.ID).Len(), groupCount)
	}
	returning.Start()
	n.waitForAcceptance(3*protocoltest.Interval, header, returning)
}

func TestMissedRoundDoesNotWaitForAddedColumnsInASmallNetwork(t *testing.T) {
	requireAcceptanceAfterCustodyRise(t, 16, 72)
}

func TestMissedRoundDoesNotWaitForAddedColumnsInASurvey(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	requireAcceptanceAfterCustodyRise(t, 192, 14)
}

// Full disks stand for a backfill that takes days.
func TestMissedRoundDoesNotWaitForMembersThatJoinedLater(t *testing.T) {
	n := startNetwork(t, 4, 2)
	returning := n.Members[0]
	returning.Kill()
	header := n.publisher.Release(1)
	n.waitForAcceptance(2*protocoltest.Interval, header, n.Members[1:]...)
	for range 5 {
		joiner := n.StartMember(120)
		n.Run(time.Millisecond)
		joiner.Store.SetWriteError(errors.New("disk is full"))
	}
	n.Run(protocoltest.Interval)
	returning.Start()
	n.Run(6 * protocoltest.Interval)
	knownbug.ExpectFailure(t, "H64", func(t testing.TB) { require.True(t, returning.HasAccepted(header.ID)) })
}
