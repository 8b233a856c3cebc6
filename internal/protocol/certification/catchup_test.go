package certification_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/certification"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func TestRestoredVoterHasTheNewestProofBeforeItAnswersACandidate(t *testing.T) {
	network, publisher := newNetwork(t, 0, 3)
	publisher.ReleaseCommitted()
	network.Run(time.Second)
	restored, backup := network.FullNodes[0], storetest.NewMemory()
	for _, key := range []string{"vote", certification.ProofKey} {
		state, err := restored.Store.ReadState(key)
		require.NoError(t, err)
		require.NoError(t, backup.WriteState(key, state))
	}
	newest := publisher.ReleaseCommitted()
	network.Run(time.Second)
	publisher.Restart(storetest.NewMemory())
	protocoltest.RestartWithDisk(restored, backup)
	hasAnswered := false
	protocoltest.OnFirstSend[*wire.VoterState](restored, func() {
		hasAnswered = true
		require.True(t, hasProof(network, restored, newest.Number))
	})
	require.True(t, network.RunUntil(time.Minute, func() bool { return hasAnswered }))
}
