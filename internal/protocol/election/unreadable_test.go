package election_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
)

var errBadSector = errors.Join(store.ErrDamaged, syscall.EIO)

func TestVoterWithAnUnreadableVoteIsReadmitted(t *testing.T) {
	network, publisher := newNetwork(t, 5)
	publisher.ReleaseCertified()
	voter := network.FullNodes[0]
	voter.Store.SetStateReadError("vote", errBadSector)
	protocoltest.RestartWithDisk(voter, voter.Store)
	network.Run(3 * protocoltest.Interval)
	protocoltest.KillAll(network.FullNodes[3:]...)
	publisher.ReleaseCertified()
}

func TestVoteThatBecomesReadableEndsTheRecovery(t *testing.T) {
	network, publisher := newNetwork(t, 5)
	publisher.ReleaseCertified()
	protocoltest.KillAll(network.FullNodes[3:]...)
	voter := network.FullNodes[0]
	voter.Store.SetStateReadError("vote", errBadSector)
	protocoltest.RestartWithDisk(voter, voter.Store)
	network.Run(3 * protocoltest.Interval)
	require.False(t, voter.Machine.IsVoteIntact)
	voter.Store.SetStateReadError("vote", nil)
	require.True(t, network.RunUntil(time.Minute, func() bool { return voter.Machine.IsVoteIntact }))
	publisher.ReleaseCertified()
}
