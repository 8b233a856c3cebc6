package discovery_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func (n *testNode) loadCustody() custody.History {
	initial, err := discovery.LoadInitialState(&n.config, n.store)
	require.NoError(n.cluster.t, err)
	return initial.Custody
}

// fillDisk stores headers of large rounds and leaves room for no further column.
func (n *testNode) fillDisk() {
	header, err := round.SignHeader(n.cluster.PublisherKey, n.config.NetworkID, round.ID{}, time.Unix(0, 0), slices.Repeat([][]byte{{1}}, 48))
	require.NoError(n.cluster.t, err)
	require.NoError(n.cluster.t, n.store.Commit(store.Batch{Header: header, PinnedGroupCount: 8}))
	n.store.SetFreeBytes(1 << 20)
}

func TestCountIsRightBeforeTheFirstEvent(t *testing.T) {
	c := startCluster(t, 4, 1)
	n := c.nodes[2]
	c.signRegistry(n, 20)
	c.publishRegistry()
	c.waitForConvergence()
	n.stop()
	require.Equal(t, custody.NewHistory(20), n.loadCustody(), "count from stake")
	n.config.OfferedGroupCount = 40
	require.Equal(t, custody.NewHistory(40), n.loadCustody(), "higher configured count")
	n.config.OfferedGroupCount = 0
	require.Equal(t, custody.NewHistory(40), n.loadCustody(), "lower configured count")
}

func TestOfferSurvivesAnUncleanStopUntilTheConfigurationChanges(t *testing.T) {
	c := startCluster(t, 4, 1)
	n := c.nodes[2]
	for _, groupCount := range []int{16, 32} {
		require.NoError(t, n.offerCustody(groupCount))
		n.restart()
		require.Equal(t, groupCount, n.context.Custody.GetCurrentCount())
		require.Equal(t, groupCount, n.service.GetStatus().RequiredGroupCount)
	}
	n.config.OfferedGroupCount = 10
	n.restart()
	require.Equal(t, 10, n.service.GetStatus().RequiredGroupCount)
	require.Equal(t, 32, n.service.GetStatus().AdvertisedGroupCount)
}

func TestOfferOutOfRangeIsRefused(t *testing.T) {
	n := startCluster(t, 2, 1).nodes[1]
	require.ErrorIs(t, n.offerCustody(129), discovery.ErrInvalidGroupCount)
	require.ErrorIs(t, n.offerCustody(-1), discovery.ErrInvalidGroupCount)
}

func TestRiseThatTheDiskCannotHold(t *testing.T) {
	c := startCluster(t, 4, 1)
	n := c.nodes[2]
	n.fillDisk()
	require.ErrorIs(t, n.offerCustody(64), discovery.ErrInsufficientSpace)
	require.Equal(t, 8, n.loadCustody().GetCurrentCount())

	n.config.OfferedGroupCount = 64
	n.restart()
	c.waitForConvergence()
	require.ErrorIs(t, n.service.GetStatus().SpaceError, discovery.ErrInsufficientSpace)
	require.Equal(t, 8, n.context.Custody.GetCurrentCount())

	c.signRegistry(n, 32)
	c.publishRegistry()
	c.waitForConvergence()
	require.Equal(t, 32, n.context.Custody.GetCurrentCount())
	require.IsType(t, discovery.SpaceShortageDetected{}, n.notices[len(n.notices)-3])
	require.IsType(t, core.CustodyChanged{}, n.notices[len(n.notices)-2])
	require.IsType(t, discovery.PromisedHistoryChanged{}, n.notices[len(n.notices)-1])
}

func TestOfferReplacesAConfiguredCountThatWasRefused(t *testing.T) {
	c := startCluster(t, 4, 1)
	n := c.nodes[2]
	n.fillDisk()
	n.config.OfferedGroupCount = 32
	n.restart()
	c.waitForConvergence()
	n.store.SetFreeBytes(1 << 40)
	require.NoError(t, n.offerCustody(64))
	n.restart()
	require.Equal(t, 64, n.service.GetStatus().RequiredGroupCount)
}

func TestFailedWriteAdvertisesNothingAndIsRetried(t *testing.T) {
	c := startCluster(t, 4, 1)
	n := c.nodes[2]
	n.store.SetWriteError(syscall.ENOSPC)
	require.ErrorIs(t, n.offerCustody(16), syscall.ENOSPC)
	c.signRegistry(n, 12)
	c.publishRegistry()
	c.runFor(20 * time.Second)
	require.Equal(t, 8, n.context.Custody.GetCurrentCount())
	require.ErrorIs(t, n.service.GetStatus().StoreError, syscall.ENOSPC)

	n.store.SetWriteError(nil)
	c.runFor(20 * time.Second)
	require.Equal(t, 12, c.nodes[1].context.Directory.GetRecord(n.config.NodeID).Columns.Len())
	require.NoError(t, n.service.GetStatus().StoreError)
}

func TestEmptyOrOldDiskRecoversTheAdvertisement(t *testing.T) {
	for _, isEmpty := range []bool{true, false} {
		c := startCluster(t, 6, 2)
		n := c.nodes[4]
		replacement := n.copyState()
		if isEmpty {
			replacement = storetest.NewMemory()
		}
		require.NoError(t, n.offerCustody(48))
		c.waitForConvergence()
		n.stop()
		n.store, n.address = replacement, formatAddress(999)
		n.checkStep = func([]core.Action) {
			require.True(t, n.context.CustodyState.IsProvisional() || n.context.Custody.GetCurrentCount() == 48)
		}
		startNodes(n)
		c.waitForConvergence()
		require.EqualValues(t, 3, n.service.GetStatus().RecordSequence)
	}
}

func TestRecoveryWaitsForAPeer(t *testing.T) {
	c := newCluster(t, 3, 1)
	startNodes(c.nodes[0])
	c.runFor(time.Minute)
	require.True(t, c.nodes[0].context.CustodyState.IsProvisional())
	require.Zero(t, c.nodes[0].service.GetStatus().RecordSequence)
}

func TestRiseWaitsUntilARecordCanCarryIt(t *testing.T) {
	c := newCluster(t, 3, 1)
	n := c.nodes[2]
	startNodes(n)
	var results []error
	n.step(discovery.CustodyOffered{GroupCount: 24, OnFinished: func(err error) { results = append(results, err) }})
	c.runFor(time.Minute)
	require.Empty(t, results)
	require.Equal(t, 8, n.context.Custody.GetCurrentCount())

	startNodes(c.nodes[:2]...)
	c.waitUntil("the offer's result", func() bool { return len(results) > 0 })
	require.Equal(t, []error{nil}, results)
	n.store = storetest.NewMemory()
	n.restart()
	c.waitForConvergence()
	require.Equal(t, 24, n.context.Custody.GetCurrentCount())
}

func TestOnlyMemberNeedsNoPeer(t *testing.T) { startCluster(t, 1, 1) }

func TestRecordSignedAmongEmptyPeersDoesNotEraseTheAdvertisement(t *testing.T) {
	c := startCluster(t, 6, 2)
	n := c.nodes[1]
	require.NoError(t, n.offerCustody(48))
	c.waitForConvergence()
	c.runFor(5 * time.Second)
	for _, other := range c.nodes {
		other.stop()
	}
	for _, wiped := range c.nodes[:2] {
		wiped.store = storetest.NewMemory()
		wiped.storeRegistry(c.Registry)
	}
	for index := range 4 {
		startNodes(c.nodes[:2]...)
		c.waitForConvergence()
		c.nodes[0].stop()
		n.stop()
		n.address = formatAddress(900 + index)
	}
	startNodes(c.nodes...)
	c.waitForConvergence()
	require.Equal(t, 48, n.context.Custody.GetCurrentCount())
}

func TestFallNeedsAWindowOfTimeAndOfLiveRounds(t *testing.T) {
	c := startCluster(t, 4, 1)
	n := c.nodes[2]
	require.NoError(t, n.offerCustody(32))
	require.NoError(t, n.offerCustody(0))
	for range 100 { // Catching up on old rounds starts no hold.
		c.newestRound++
		n.activateSealedRound(c.newestRound)
		c.runFor(interval / 3)
	}
	c.runFor(interval)
	fallRound := c.newestRound
	c.releaseSealedRound()
	n.clockError = 1000 * time.Hour
	for range retentionRounds - 1 {
		c.releaseSealedRound()
		require.Equal(t, custody.NewHistory(32), n.context.Custody)
	}
	for range 3 {
		c.releaseSealedRound()
	}
	c.waitForConvergence()
	require.Equal(t, 8, n.context.Custody.GetCurrentCount())
	require.Equal(t, 32, n.context.Custody.GetCount(fallRound+retentionRounds))
}

func TestSuppliedDirectoryRestoresCustodyWithoutTraffic(t *testing.T) {
	c := newCluster(t, 2, 1)
	n := c.nodes[1]
	n.config.IsDirectorySupplied, n.config.OfferedGroupCount = true, 12
	startNodes(n)
	record := c.Nodes[1].NewRecord()
	record.Custody = custody.NewHistory(24)
	n.step(core.DirectoryChanged{Directory: membership.NewDirectory([]*membership.Record{record})})
	c.runFor(time.Minute)
	require.Equal(t, custody.NewHistory(24), n.context.Custody)
	require.Equal(t, []core.Event{core.CustodyChanged{}, discovery.PromisedHistoryChanged{}}, n.notices)
	require.False(t, n.context.CustodyState.IsProvisional())
	require.Zero(t, n.dialCount)
}

func TestStoreOfAnotherNodeIsRejected(t *testing.T) {
	c := startCluster(t, 2, 1)
	_, err := discovery.LoadInitialState(&c.nodes[0].config, c.nodes[1].store)
	require.ErrorContains(t, err, "belongs to node")
}

// TestAdvertisementNeverShrinks runs random rises, falls, crashes, slow and
// replaced disks and clock errors against promise 3.
func TestAdvertisementNeverShrinks(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := startCluster(t, 4, 3)
			random := rand.New(rand.NewPCG(seed, 0))
			n := c.nodes[3]
			promised := map[round.Number]int{}
			n.checkStep = func(actions []core.Action) {
				checkSentRecordsAreDurable(t, n, actions)
				if n.context.CustodyState.IsProvisional() {
					return
				}
				for number := round.Number(1); number <= n.context.NewestRound; number++ {
					count := n.context.Custody.GetCount(number)
					require.GreaterOrEqual(t, count, promised[number], "round %d", number)
					promised[number] = count
				}
			}
			oldDisk := n.copyState()
			for range 100 {
				switch groupCount := 8 << random.IntN(5); random.IntN(24) {
				case 0, 1, 2:
					n.step(discovery.CustodyOffered{GroupCount: groupCount})
					c.runFor(time.Duration(random.Int64N(int64(3 * n.jobDelay))))
					n.restart()
				case 3:
					n.config.OfferedGroupCount = groupCount
					n.restart()
				case 4:
					require.NoError(t, n.offerCustody(groupCount))
				case 5:
					n.clockError = time.Duration(random.IntN(2000)-1000) * time.Hour
				case 6:
					n.jobDelay = []time.Duration{time.Millisecond, 2 * interval}[random.IntN(2)]
				case 7:
					oldDisk = n.copyState()
				case 8, 9:
					// Only what reached a peer can be recovered from peers.
					c.waitForConvergence()
					n.stop()
					n.store = []*storetest.Memory{oldDisk, storetest.NewMemory()}[random.IntN(2)]
					startNodes(n)
				}
				c.releaseSealedRound()
			}
			n.jobDelay, n.clockError = time.Millisecond, 0
			require.NoError(t, n.offerCustody(0))
			for range 3 * retentionRounds {
				c.releaseSealedRound()
			}
			require.Equal(t, 8, n.context.Custody.GetCurrentCount(), "the fall never took effect")
		})
	}
}

func checkSentRecordsAreDurable(t *testing.T, n *testNode, actions []core.Action) {
	for _, action := range actions {
		send, _ := action.(core.Send)
		if summary, ok := send.Message.(*wire.DirectorySummary); ok && summary.SenderRecord != nil {
			record, err := membership.DecodeRecord(summary.SenderRecord)
			require.NoError(t, err)
			initial, err := discovery.LoadInitialState(n.context.Config, n.copyState())
			require.NoError(t, err)
			require.False(t, record.Supersedes(initial.Advertisement.Record))
		}
	}
}

func TestPauseDoesNotLowerTheCountOfReleasedRounds(t *testing.T) {
	for _, isHeaderQueued := range []bool{false, true} {
		c := startCluster(t, 3, 1)
		n := c.nodes[2]
		require.NoError(t, n.offerCustody(16))
		require.NoError(t, n.offerCustody(0))
		for range retentionRounds + 1 {
			c.releaseSealedRound()
		}
		// The next round ends the hold. The process is paused before or after it handles that header.
		if !isHeaderQueued {
			n.activateSealedRound(c.newestRound + 1)
		}
		c.now += 8 * interval
		if isHeaderQueued {
			n.activateSealedRound(c.newestRound + 1)
			c.now += interval / 2
		}
		n.step(core.TimerExpired{})
		require.Equal(t, 16, n.context.Custody.GetCount(c.newestRound+8))
	}
}
