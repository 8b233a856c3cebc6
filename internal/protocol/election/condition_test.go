package election

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

type switchedCondition struct{ isMet bool }

func (c *switchedCondition) AllowsVote(identity.NodeID, *checkpoint.Checkpoint, *checkpoint.Contents) bool {
	return c.isMet
}

// Every member of a new committee is recovering, and must have the token log before it votes.
func TestConditionAppliesToAnAdoptedCheckpoint(t *testing.T) {
	s, condition := newScript(t), &switchedCondition{}
	s.disk = storetest.NewMemory()
	s.startVoter()
	s.voter.AddCondition(condition)
	term, refusal := s.grantTerm(5)
	message := s.newClaim(0, 5, s.Registry.GetCommittee())
	message.RecoveryNonce, message.NewestCheckpoint = refusal.RecoveryNonce, s.encodeCheckpoint(term)
	s.requireGranted(5, s.sendMessage(0, message))
	require.Zero(t, s.voteCount)
	require.False(t, s.proposeRounds(term))
	condition.isMet = true
	require.True(t, s.proposeRounds(term))
}
