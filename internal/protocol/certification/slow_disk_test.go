package certification_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// reportsSlowDisk releases rounds with leader, and reports whether any of their commits has IsDiskSlow.
func reportsSlowDisk(t *testing.T, network *protocoltest.Network, leader *protocoltest.Signer) (isDiskSlow bool) {
	observe, commitCount := leader.Observe, 0
	defer func() { leader.Observe = observe }()
	leader.Observe = func(step engine.Step) {
		observe(step)
		for _, action := range step.Actions {
			notice, _ := action.(core.Notice)
			if committed, isCommit := notice.Event.(core.CheckpointCommitted); isCommit {
				commitCount, isDiskSlow = commitCount+1, isDiskSlow || committed.IsDiskSlow
			}
		}
	}
	for range 12 {
		leader.Release(1)
		network.Run(protocoltest.Interval)
	}
	require.Positive(t, commitCount)
	return isDiskSlow
}

const slowDiskDelay = protocoltest.Interval / 2

func TestDiskIsSlowOnlyBesideAStandbyWithAFasterOne(t *testing.T) {
	for name, test := range map[string]struct {
		ownDelay, standbyDelay, voterDelay time.Duration
		isStandbyDown, expected            bool
	}{
		"slow publisher":      {ownDelay: slowDiskDelay, expected: true},
		"slow sole publisher": {ownDelay: slowDiskDelay, isStandbyDown: true},
		"slow publishers":     {ownDelay: slowDiskDelay, standbyDelay: slowDiskDelay / 2},
		"slow voters":         {voterDelay: slowDiskDelay},
	} {
		t.Run(name, func(t *testing.T) {
			network, publisher := newNetwork(t, 0, 3)
			publisher.WaitForTerm()
			standby := network.StartStandby()
			network.Run(protocoltest.Interval)
			if test.isStandbyDown {
				standby.Kill()
			}
			publisher.DiskDelay, standby.DiskDelay = test.ownDelay, test.standbyDelay
			for _, voter := range network.FullNodes {
				voter.DiskDelay = test.voterDelay
			}
			require.Equal(t, test.expected, reportsSlowDisk(t, network, publisher))
		})
	}
}

func TestSlowPublisherKeepsATermThatItsSuccessorHasReturned(t *testing.T) {
	network, publisher := newNetwork(t, 0, 3)
	publisher.WaitForTerm()
	standby := network.StartStandby()
	network.Run(protocoltest.Interval)
	publisher.DiskDelay = slowDiskDelay
	require.True(t, reportsSlowDisk(t, network, publisher))
	publisher.Machine.IsPublisherStalled = true
	standby.WaitForTerm()
	publisher.DiskDelay, publisher.Machine.IsPublisherStalled = 0, false
	publisher.WaitForTerm() // The standby releases nothing.
	network.Run(protocoltest.Interval)
	publisher.DiskDelay = slowDiskDelay
	require.False(t, reportsSlowDisk(t, network, publisher))
}
