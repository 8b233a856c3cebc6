package main

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/operator/registrar"
)

func TestBaseRoundThatNamesNoRoundIsRefused(t *testing.T) {
	networkPath := createNetworkFile(t)
	for _, value := range []string{"0", ""} {
		requireExit(t, 2, "'none' to keep no round", "network", "update", "--network", networkPath, "--rotate-publisher-key", "--base-round="+value)
	}
}

func TestChosenBaseKeepsATokenThatWasCreatedDuringItsPrompt(t *testing.T) {
	t.Parallel()
	nodes := devnettest.Create(t, 1, 2)
	nodes.StartAll()
	_, publication := nodes.Publish(100)
	file, err := network.Load(copyOperatorFiles(t, nodes.NetworkFile, network.RegistryKeyFileName, network.RegistryFileName))
	require.NoError(t, err)
	update := registrar.Update{RotatesPublisherKey: true, Base: round.ID{Number: publication.Round}}
	isCreated := false
	update.Confirm = func(string) bool {
		if !isCreated {
			require.NoError(t, nodes.Nodes[0].GetClient().Call(t.Context(), http.MethodPost, api.TokensPath, strings.NewReader(`{"name": "rollup"}`), new(api.NewToken)))
		}
		isCreated = true
		return true
	}
	updated, err := (&registrar.Registrar{Network: file, Progress: t.Output()}).UpdateConfiguration(t.Context(), update)
	require.NoError(t, err)
	require.EqualValues(t, 2, checkpoint.GetBase(updated).Tokens.Length, "the log has the operator's token and the customer's")
}
