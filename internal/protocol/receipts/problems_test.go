package receipts_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// evidenceFilter is a machine that receives no receipt set for round *number, and no certificate while that is not 0.
type evidenceFilter struct {
	*protocol.Machine
	number *round.Number
}

func (f evidenceFilter) Step(clock core.Clock, event core.Event) []core.Action {
	received, _ := event.(core.MessageReceived)
	switch message := received.Message.(type) {
	case *wire.ReceiptSet:
		if message.Round == *f.number {
			event = core.TimerExpired{}
		}
	case *wire.CertificatePush, *wire.CertificateReply:
		if *f.number != 0 {
			event = core.TimerExpired{}
		}
	}
	return f.Machine.Step(clock, event)
}

func TestCountedRoundWithoutReceiptsIsAProblemAfterALaterAcceptance(t *testing.T) {
	n := startNetwork(t, 4, 1)
	member, number := n.Members[0], round.Number(2)
	member.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return evidenceFilter{machine, &number} }
	protocoltest.RestartWithDisk(member, member.Store)
	n.Run(protocoltest.Interval)
	header := n.publisher.ReleaseCommitted()
	n.waitForAcceptance(protocoltest.Interval, n.publisher.ReleaseCommitted(), member)
	require.Empty(t, member.Machine.Receipts.ListProblems())

	n.Run(2 * health.GetStallTimeout(protocoltest.Interval))
	require.False(t, member.HasAccepted(header.ID))
	require.True(t, health.HasProblem(member.Machine.CollectProblems(), health.RoundsNotSealed.Code))
	require.Contains(t, fmt.Sprint(member.Machine.Receipts.ListProblems()), "from round 2 on")

	number = 0
	n.waitForAcceptance(protocoltest.Interval, header, member)
	require.Empty(t, member.Machine.Receipts.ListProblems())
}
