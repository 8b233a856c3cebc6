package sealing_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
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

func TestMissedRoundDoesNotWaitForAddedColumnsInALargeNetwork(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	requireAcceptanceAfterCustodyRise(t, 192, 14)
}

// Full disks stand for a backfill that takes days.
func isAcceptedAfterMembersJoin(t *testing.T, laterRoundCount int) bool {
	n := startNetwork(t, 4, 2)
	returning := n.Members[0]
	returning.Kill()
	header := n.publisher.Release(1)
	n.waitForAcceptance(2*protocoltest.Interval, header, n.Members[1:]...)
	n.releaseLaterRounds(laterRoundCount)
	for range 5 {
		joiner := n.StartMember(120)
		n.Run(time.Millisecond)
		joiner.Store.SetWriteError(errors.New("disk is full"))
	}
	n.Run(protocoltest.Interval)
	returning.Start()
	n.Run(6 * protocoltest.Interval)
	return returning.HasAccepted(header.ID)
}

func (n testNetwork) releaseLaterRounds(roundCount int) {
	for range roundCount {
		n.publisher.Release(0)
		n.Run(protocoltest.Interval)
	}
}

func TestMissedRoundDoesNotWaitForMembersThatJoinedRoundsLater(t *testing.T) {
	require.True(t, isAcceptedAfterMembersJoin(t, 3))
}

func TestMissedRoundDoesNotWaitForMembersThatJoinedLater(t *testing.T) {
	require.True(t, isAcceptedAfterMembersJoin(t, 0))
}

func TestMissedRoundDoesNotWaitForWipedMembersInALargeNetwork(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const intactCount = 13
	n := startNetwork(t, 192, 2)
	returning := n.Members[0]
	returning.Kill()
	header := n.publisher.Release(1)
	n.waitForAcceptance(3*protocoltest.Interval, header, n.Members[1:]...)
	n.releaseLaterRounds(3)
	for _, node := range n.Members[intactCount:] {
		protocoltest.RestartWithDisk(node, storetest.NewMemory())
		n.Run(time.Millisecond)
		node.Store.SetWriteError(errors.New("disk is full"))
	}
	n.Run(protocoltest.Interval)
	returning.Start()
	n.waitForAcceptance(2*protocoltest.Interval, header, returning)
}
