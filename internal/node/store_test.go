package node_test

import (
	"errors"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/daemon"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// faultyMember is a member of a running network whose file operations a test can fail.
type faultyMember struct {
	*daemon.Daemon
	t          *testing.T
	network    *devnettest.Network
	fileSystem *faultfs.FS
	// acceptedRounds has the number of each core.RoundAccepted as a key.
	acceptedRounds  sync.Map
	isDroppingSeals atomic.Bool
}

type faultyMemberStepper struct {
	*protocol.Machine
	member *faultyMember
}

// commitRequested is an event that makes a faultyMemberStepper commit batches.
type commitRequested struct {
	core.EventMarker
	batches []store.Batch
	result  chan error
}

func (s faultyMemberStepper) Step(clock core.Clock, event core.Event) []core.Action {
	received, _ := event.(core.MessageReceived)
	if _, isSeals := received.Message.(*wire.Seals); isSeals && s.member.isDroppingSeals.Load() {
		event = core.TimerExpired{}
	}
	return s.Machine.Step(clock, event)
}

func (s faultyMemberStepper) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.RoundAccepted:
		s.member.acceptedRounds.Store(event.Header.Number, true)
	case commitRequested:
		s.Commit(core.QueueBackground, event.batches, func(err error) { event.result <- err })
	}
}

// startFaultyMember disables the read timeout, so that hooks see the call stack of each read.
func startFaultyMember(t *testing.T) *faultyMember { return startFaultyMemberWithReadTimeout(t, -1) }

func startFaultyMemberWithReadTimeout(t *testing.T, readTimeout time.Duration) *faultyMember {
	m := &faultyMember{t: t, fileSystem: faultfs.New(), network: devnettest.CreateLayout(t, devnet.Layout{
		FullCount: 2, MemberCount: 1, Scheme: "sha256", Interval: 500 * time.Millisecond, Retention: 3 * time.Minute, MaxRows: 1,
	})}
	for index := range 3 {
		m.network.StartNode(m.network.GetOptions(index))
	}
	options := m.network.GetOptions(3)
	options.FS, options.StoreReadTimeout = m.fileSystem, readTimeout
	options.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
		machine.AddComponents(faultyMemberStepper{machine, m})
		return faultyMemberStepper{machine, m}
	}
	m.Daemon, _ = m.network.StartNode(options)
	m.waitForAcceptance(1)
	return m
}

func (m *faultyMember) getStatus() node.Status {
	status, err := m.GetStatus(m.t.Context())
	require.NoError(m.t, err)
	return status
}

func (m *faultyMember) waitForAcceptance(number round.Number) {
	devnettest.WaitForAcceptance(m.t, m.network.Nodes[3], number)
}

func (m *faultyMember) waitForStoreFailure(isExpected bool) {
	devnettest.WaitUntil(m.t, "store_failure changes", func() bool {
		return health.HasProblem(m.getStatus().Problems, health.StoreFailure.Code) == isExpected
	})
}

func (m *faultyMember) setFirstLogReadHook(hook func() error) {
	m.fileSystem.SetHook(func(operation faultfs.Operation) error {
		if operation.Kind == faultfs.KindRead && strings.HasSuffix(operation.Path, "0001+11.log") {
			return hook()
		}
		return nil
	})
}

func TestEachFailedFileOperationCostsOnlyTime(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		member := startFaultyMember(t)
		faults := injectCallStackFaults(member.fileSystem, 1, 2, 4)
		_, published := member.network.Publish(8 * round.RowPayloadBytes)
		last := published.Round + 12
		devnettest.WaitUntil(t, "each round has its verdict event and its columns", func() bool {
			status := member.getStatus()
			isComplete := status.MissingColumnCount == 0
			for number := round.Number(1); number <= last; number++ {
				if _, isAccepted := member.acceptedRounds.Load(number); !isAccepted {
					isComplete = false
					continue
				}
				state, err := member.GetRound(t.Context(), number)
				require.True(t, errors.Is(err, node.ErrBackfilling) || state.Status == node.VerdictAccepted, "round %d is %s: %v", number, state.Status, err)
				for _, column := range status.AdvertisedColumns {
					if _, err := member.ReadColumn(t.Context(), round.ID{Number: number}, column); err != nil {
						require.ErrorIs(t, err, node.ErrBackfilling)
						isComplete = false
					}
				}
			}
			return isComplete
		})
		faults.requireStackCountAbove(t, 20)
	})
}

func TestRoundsOfAnUnreadableLogCountAsMissingAndResumeAfterwards(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		member := startFaultyMember(t)
		member.isDroppingSeals.Store(true)
		sampled := member.getStatus().LatestRound + 2
		devnettest.WaitUntil(t, "the second segment has begun", func() bool { return member.getStatus().LatestRound > max(sampled, 12) })
		member.setFirstLogReadHook(func() error { return syscall.EIO })
		// A slow disk causes store_failure too, possibly before the first read of the log.
		devnettest.WaitUntil(t, "store_failure names the read error", func() bool {
			return slices.ContainsFunc(member.getStatus().Problems, func(problem health.Problem) bool {
				return problem.Code == health.StoreFailure.Code && strings.Contains(problem.Message, syscall.EIO.Error())
			})
		})
		// The count is only a lower bound until backfill has scanned the failed segment.
		expectedCount := 11 * len(member.getStatus().AdvertisedColumns)
		devnettest.WaitUntil(t, "the scan has ended", func() bool {
			_, err := member.GetRound(t.Context(), 1)
			require.ErrorIs(t, err, node.ErrBackfilling)
			missingCount := member.getStatus().MissingColumnCount
			require.Positive(t, missingCount)
			return missingCount >= expectedCount
		})
		// The search for a seal drops an unlisted round after a verdict timeout.
		for deadline := time.Now().Add(new(core.Config).GetVerdictTimeout() + 4*time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			_, err := member.GetRound(t.Context(), 1)
			require.ErrorIs(t, err, node.ErrBackfilling)
			require.GreaterOrEqual(t, member.getStatus().MissingColumnCount, expectedCount)
		}
		member.fileSystem.SetHook(nil)
		member.isDroppingSeals.Store(false)
		member.waitForAcceptance(sampled)
		devnettest.WaitUntil(t, "no column is missing", func() bool { return member.getStatus().MissingColumnCount == 0 })
	})
}

func TestHangingReadIsAStoreFailure(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		member := startFaultyMemberWithReadTimeout(t, 0)
		released := make(chan struct{})
		releaseReads := sync.OnceFunc(func() { close(released) })
		defer releaseReads()
		member.waitForAcceptance(14)
		member.setFirstLogReadHook(func() error {
			<-released
			return nil
		})
		member.waitForStoreFailure(true)
		releaseReads()
		member.waitForStoreFailure(false)
	})
}

func TestRoundThatIsPrunedDuringAReadIsExpiredAndNoDamage(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		member := startFaultyMember(t)
		member.setFirstLogReadHook(func() error {
			if strings.Contains(string(debug.Stack()), "(*Node).ReadHeader") {
				assert.NoError(t, member.Store.PruneBefore(2))
			}
			return nil
		})
		_, err := member.ReadHeader(t.Context(), round.ID{Number: 1})
		require.ErrorIs(t, err, node.ErrExpired)
		require.Zero(t, member.getStatus().DamagedReadCount)
	})
}

func TestRefusedVerdictIsNoStoreFailureAndDropsNoOtherEvent(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		member := startFaultyMember(t)
		_, published := member.network.Publish(100)
		member.waitForAcceptance(published.Round)
		member.isDroppingSeals.Store(true)
		_, unsealed := member.network.Publish(200)
		request := commitRequested{result: make(chan error, 1)}
		for _, number := range []round.Number{published.Round, unsealed.Round} {
			batch := store.Batch{Verdict: &store.Verdict{AcceptedAt: time.Now(), CustodyColumns: round.AllColumns()}}
			devnettest.WaitUntil(t, "the header is stored", func() bool {
				batch.Header, _ = member.ReadHeader(t.Context(), round.ID{Number: number})
				return batch.Header != nil
			})
			request.batches = append(request.batches, batch)
		}
		member.acceptedRounds.Delete(published.Round)
		require.NoError(t, member.Inject(t.Context(), request))
		require.ErrorIs(t, <-request.result, store.ErrVerdictRefused)
		assert.False(t, health.HasProblem(member.getStatus().Problems, health.StoreFailure.Code))
		_, hasEvent := member.acceptedRounds.Load(published.Round)
		require.True(t, hasEvent)
	})
}

func TestMissingRoundThatTheMembersHavePrunedIsExpired(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		member := startFaultyMember(t)
		const missing = 1_000_000
		var headerErr, roundErr error
		// The next header lowers a floor that is above the chain.
		devnettest.WaitUntil(t, "the floor outlasts both reads", func() (isRaised bool) {
			require.NoError(t, member.Inspect(t.Context(), func(machine *protocol.Machine) { machine.Headers.RaiseFloorRound(missing + 1) }))
			_, headerErr = member.ReadHeader(t.Context(), round.ID{Number: missing})
			_, roundErr = member.GetRound(t.Context(), missing)
			require.NoError(t, member.Inspect(t.Context(), func(machine *protocol.Machine) { isRaised = machine.Headers.GetFloorRound() > missing }))
			return isRaised
		})
		require.ErrorIs(t, headerErr, node.ErrExpired)
		require.ErrorIs(t, roundErr, node.ErrExpired)
	})
}
