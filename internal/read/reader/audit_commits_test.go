package reader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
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

// The first voter answers, but has signed none of the last 20 checkpoints.
func TestAuditCountsNoVoterThatHasStoppedVoting(t *testing.T) {
	runConfirmationTest(t, func(t *testing.T, n *confirmationNetwork) {
		stopped, counted := n.voters[0], []round.ID{n.first.ID}
		stopped.Signed.Store(stopped.Proof.Load().Checkpoint)
		for range 20 {
			counted = append(counted, n.ReleaseInTerm(n.GetNewestRound(), n.term).ID)
		}
		proof := n.signProof(counted...)
		proof.Votes = slices.DeleteFunc(proof.Votes, func(vote checkpoint.Vote) bool { return vote.GetSigner() == stopped.Record.NodeID })
		storeProof(proof, n.Mocks...)
		result, err := n.reader.Audit(t.Context(), reader.AuditOptions{CellCount: 1})
		require.NoError(t, err)
		require.Equal(t, len(n.voters), result.Quorum.VoterCount)
		knownbug.ExpectFailure(t, "W745", func(t testing.TB) { require.Equal(t, len(n.voters)-1, result.Quorum.LiveCount) })
	})
}
