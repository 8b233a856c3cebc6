package registrar

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// A recovery has given up the certified rounds 2 to 4. The present chain has committed round 2, and released round 3 without a quorum.
func TestBaseRoundSelectsNoHeaderOfAChainThatWasGivenUp(t *testing.T) {
	t.Parallel()
	for _, isLaunch := range []bool{false, true} {
		memnet.Test(t, func(t *testing.T) {
			n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 128, 128, 128)
			term := n.GetFirstTerm()
			givenUp := []*round.Header{n.ReleaseInTerm(round.ID{}, term)}
			for index := range 3 {
				givenUp = append(givenUp, n.ReleaseInTerm(givenUp[index].ID, term))
				n.StoreCertificate(givenUp[index+1])
			}
			recovery := network.Change{HasBase: true, BaseHeader: givenUp[0].Encode()}
			if isLaunch {
				recovery = network.Change{LaunchNonce: "nonce", LaunchRound: 1}
			}
			file, err := n.File.SignUpdate(n.RegistryKey, recovery)
			require.NoError(t, err)
			term.Configuration = file.GetConfigurationVersion()
			committed := n.ReleaseInTerm(givenUp[0].ID, term)
			uncertified := n.ReleaseInTerm(committed.ID, term)

			s := scanMocks(t, n)
			s.file, s.checkpoints.proof = file, &checkpoint.Proof{Checkpoint: &checkpoint.Checkpoint{Contents: checkpoint.Contents{Term: term, Round: committed.ID}}}
			s.source, err = reader.Open(reader.Options{Network: file, PacketConn: readertest.OpenVirtualSocket(t)})
			require.NoError(t, err)
			defer s.source.Close()
			for _, expected := range []*round.Header{givenUp[0], committed, uncertified} {
				base, err := s.readChosenHeader(t.Context(), round.ID{Number: expected.Number})
				require.NoError(t, err)
				require.Equal(t, expected.ID, base.ID)
			}
			_, err = s.readChosenHeader(t.Context(), round.ID{Number: 4})
			require.ErrorContains(t, err, "not on the present chain")

			for _, named := range []*round.Header{uncertified, givenUp[2]} {
				_, err = (&updater{Update: Update{Base: named.ID}}).readChosenBase(t.Context(), s)
				require.Equal(t, named != uncertified, err != nil, "only a hash of the other chain needs a confirmation, and the error is %v", err)
			}

			// The fork is now too far back to follow the parents.
			for range 2 * maxUncertifiedRounds {
				committed = n.ReleaseInTerm(n.GetNewestRound(), term)
			}
			s.checkpoints.proof.Checkpoint.Round = committed.ID
			for named, isGivenUp := range map[round.ID]bool{givenUp[0].ID: false, uncertified.ID: false, givenUp[2].ID: true} {
				_, err = (&updater{Update: Update{Base: named}}).readChosenBase(t.Context(), s)
				require.Equal(t, isGivenUp, err != nil, "the error for round %v is %v", named, err)
			}
		})
	}
}
