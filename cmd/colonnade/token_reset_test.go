package main

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

func TestAnotherResetCommandDoesNotReplaceAPendingToken(t *testing.T) {
	file, command := &network.File{Path: filepath.Join(t.TempDir(), "network.toml")}, &cobra.Command{}
	command.SetErr(io.Discard)
	var sent, refused network.Change
	reset, err := prepareTokenReset(file, &sent)
	require.NoError(t, err)
	_, err = prepareTokenReset(file, &refused)
	require.NoError(t, err)
	require.NoError(t, reset.finishReset(command, nil))
	secret, err := api.ReadToken(file.GetSiblingPath(resetTokenFileName))
	require.NoError(t, err)
	require.Equal(t, sent.OperatorKey, tokens.NewCredential(file.NetworkID, secret).GetOperatorKey())
}
