package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestHeaderThatAJobVerifiedBeforeItsRevocationIsIgnored(t *testing.T) {
	context := NewContext(&Config{}, InitialState{Directory: membership.NewDirectory(nil)})
	forged := &round.Header{ID: round.ID{Number: 1 << 40}}
	context.ObserveHeader(forged)
	require.Equal(t, forged.Number, context.NewestRound)

	context.SetNetwork(&network.File{Parameters: round.Parameters{PublisherKey: []byte{1}, EarlierConfigurations: []round.Configuration{{NextVersion: 1, IsRevoked: true}}}})
	context.ObserveHeader(forged)
	require.Zero(t, context.NewestRound)
	require.Nil(t, context.NewestHeader)
}
