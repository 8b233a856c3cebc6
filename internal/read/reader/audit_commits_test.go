package reader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// The last committed round is 2 minutes old, as after a stall or by a clock that is ahead.
func TestAuditReportsAStallOnlyWhileAPublisherIsUpAndNothingCommits(t *testing.T) {
	for name, prepare := range map[string]func(*confirmationNetwork){
		"stall":        func(*confirmationNetwork) {},
		"no publisher": func(n *confirmationNetwork) { n.publisher.Stop() },
		"late commit": func(n *confirmationNetwork) {
			time.AfterFunc(20*time.Second, func() { storeProof(n.signProof(n.first.ID, n.ReleaseInTerm(n.first.ID, n.term).ID), n.Mocks...) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runConfirmationTest(t, func(t *testing.T, n *confirmationNetwork) {
				time.Sleep(2 * time.Minute)
				prepare(n)
				result, err := openReader(t, n.Network, failureTimeout).Audit(t.Context(), reader.AuditOptions{CellCount: 1})
				require.NoError(t, err)
				require.Equal(t, name == "stall", result.AreCommitsStalled)
				require.Equal(t, name != "stall", result.Quorum.State == coverage.QuorumSafe)
			})
		})
	}
}
