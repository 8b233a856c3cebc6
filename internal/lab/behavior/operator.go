package behavior

import (
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
)

// launchOperator is the component that confirms a publisher's pending launch once every voter has answered.
type launchOperator struct{ machine *protocol.Machine }

// HandleEvent implements core.Component.
func (o launchOperator) HandleEvent(event core.Event) {
	received, _ := event.(core.MessageReceived)
	if state, _ := received.Message.(*wire.VoterState); state.GetPollId() == 0 {
		return
	}
	if pending := o.machine.Candidate.GetStatus().PendingLaunch; pending != nil && len(pending.SilentVoters) == 0 {
		o.machine.Notify(election.LaunchConfirmed{})
	}
}
