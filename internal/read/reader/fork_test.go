package reader_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestReadByNumberAndAuditSelectTheCountedHeader(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, round.ColumnCount, round.ColumnCount)
		var counted []round.ID
		for range 3 {
			counted = append(counted, n.CommitEntries("entry")[0].Round)
		}
		forged := n.GetFirstTerm()
		forged.Counter++
		for parent := (round.ID{}); parent.Number < 6; {
			parent = n.ReleaseInTerm(parent, forged).ID
		}
		r := openReader(t, n, 0)
		for _, id := range counted {
			header, err := r.ReadHeader(t.Context(), round.ID{Number: id.Number})
			require.NoError(t, err)
			require.Equal(t, id, header.ID)
		}
		result, err := r.Audit(t.Context(), reader.AuditOptions{CellCount: 8, ChecksAllRounds: true})
		require.NoError(t, err)
		require.Equal(t, len(counted), result.RoundCount)
	})
}

func TestProofOfARetiredCommitteeHidesNoLaterRound(t *testing.T) {
	for name, isRetiredFirst := range map[string]bool{"before the genuine proof": true, "after it": false} {
		t.Run(name, func(t *testing.T) {
			runConfirmationTest(t, func(t *testing.T, n *confirmationNetwork) {
				forged := n.term
				forged.Counter += 1000
				retired := n.SignProofInTerm(forged, n.first.ID)
				var err error
				n.Registry, err = membership.SignRegistry(n.RegistryKey, n.File.NetworkID, n.Registry.GetHead().Version+1, n.Registry.ListMembers())
				require.NoError(t, err)
				n.term.Counter, n.term.Committee = n.term.Counter+1, n.Registry.GetCommittee().Hash
				second := n.ReleaseInTerm(n.first.ID, n.term)
				proofs := []*checkpoint.Proof{n.signProof(n.first.ID, second.ID), retired}
				if isRetiredFirst {
					slices.Reverse(proofs)
				}
				for _, proof := range proofs {
					storeProof(proof, n.Mocks...)
					_, _ = n.reader.ConfirmCheckpoint(t.Context()) // Only the proof that the reader keeps matters.
				}
				require.Equal(t, second.ID, n.reader.GetProof().Checkpoint.Round)
			})
		})
	}
}
