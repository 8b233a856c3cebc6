package discovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCustodyStateFollowsFromEveryCombinationOfEvidence(t *testing.T) {
	for _, current := range []stage{stageProvisional, stageUnconfirmed, stageConfirmed} {
		for bits := range 16 {
			evidence := custodyEvidence{
				stage: current, isDiskRecovering: bits&1 != 0, hasEveryColumn: bits&2 != 0,
				hasVoterQuorum: bits&4 != 0, isDirectorySupplied: bits&8 != 0,
			}
			mayLackColumns := current != stageConfirmed && !evidence.hasEveryColumn
			isUnknown := mayLackColumns && evidence.isDiskRecovering
			hasVotersRecord := evidence.hasVoterQuorum && current != stageProvisional
			isDeferred := isUnknown || mayLackColumns && !hasVotersRecord && !evidence.isDirectorySupplied

			state := evidence.selectState()
			assert.Equal(t, current == stageProvisional, state.IsProvisional(), "%+v", evidence)
			assert.Equal(t, current == stageConfirmed, state.IsConfirmed(), "%+v", evidence)
			assert.Equal(t, isUnknown, state.IsUnknown(), "%+v", evidence)
			assert.Equal(t, isDeferred, state.DefersAcceptance(), "%+v", evidence)
		}
	}
}
