package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResetKeysAreSeparateAndSurviveARestart(t *testing.T) {
	first, restarted := openTestTransport(t, 1, Options{}).endpoint, openTestTransport(t, 1, Options{}).endpoint
	require.NotEqual(t, *first.StatelessResetKey, *first.relayed.StatelessResetKey)
	require.Equal(t, *first.StatelessResetKey, *restarted.StatelessResetKey)
	require.Equal(t, *first.relayed.StatelessResetKey, *restarted.relayed.StatelessResetKey)
}
