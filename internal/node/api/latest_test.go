package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
	"github.com/cobalt-relay/colonnade/internal/web/readapi"
)

func TestHalfOfTheVotersIncludingThisNodeConfirmTheLatestRound(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 4, 0)
		stops := network.StartAll()
		_, publication := network.Publish(10)
		server := network.Nodes[4]
		devnettest.WaitForAcceptance(t, server, publication.Round+2)
		for _, stop := range stops[:3] {
			stop()
		}
		var latest readapi.LatestRound
		require.NoError(t, server.GetClient().GetJSON(t.Context(), "/v1/rounds/latest", &latest))
		require.GreaterOrEqual(t, latest.Round, publication.Round)
	})
}
