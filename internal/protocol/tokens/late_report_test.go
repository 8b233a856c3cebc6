package tokens_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// statusFilter drops each wire.TokenLogStatus of a peer for which isDropped returns true.
type statusFilter struct {
	*protocol.Machine
	isDropped func(identity.NodeID) bool
}

func (f statusFilter) Step(clock core.Clock, event core.Event) []core.Action {
	received, _ := event.(core.MessageReceived)
	if _, isStatus := received.Message.(*wire.TokenLogStatus); isStatus && f.isDropped(received.Peer) {
		event = core.TimerExpired{}
	}
	return f.Machine.Step(clock, event)
}

// A replica ignores a push while it loads or writes its log, and may vote before the push is repeated.
func TestResetInARecoveryWaitsForTheRevocationsOfAQuorum(t *testing.T) {
	for name, hasEmptyBase := range map[string]bool{"older base": false, "empty base": true} {
		t.Run(name, func(t *testing.T) {
			h := startNetwork(t)
			h.createTokens("rollup")
			change, backup := h.newBase(), h.Store.CopyFiles()
			if hasEmptyBase {
				change = networkfile.Change{HasBase: true}
			}
			h.revokeToken("rollup")
			h.Kill()
			change.OperatorKey = h.newReset("reset").OperatorKey
			h.applyUpdate(change)
			isDropping := !hasEmptyBase // An empty log is not pushed, so no replica reports before the term starts.
			h.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
				return statusFilter{machine, func(identity.NodeID) bool { return isDropping }}
			}
			starts := protocoltest.CollectNotices[core.TermStarted](h.Node)
			h.restartWithDisk(backup, operatorSecret)
			require.True(t, h.network.RunUntil(failoverTimeout, func() bool { return len(*starts) > 0 }))
			require.Error(t, h.checkToken(operatorSecret))
			isDropping = false
			h.requireTokens(map[string]error{"rollup": tokens.ErrRevoked, operatorSecret: tokens.ErrRevoked, "reset": nil})
		})
	}
}

// After the reset, that voter's report could not be told from a forgery with the replaced token.
func TestResetWaitsForTheOnlyVoterThatWasNotRestored(t *testing.T) {
	h := startNetwork(t)
	h.createTokens("rollup")
	var backups []*storetest.Memory
	for _, node := range h.network.Nodes {
		backups = append(backups, node.Store.CopyFiles())
	}
	h.revokeToken("rollup")
	h.network.Run(time.Second)
	protocoltest.KillAll(h.network.Nodes...)
	intact := h.network.Members[0]
	for index, node := range h.network.Nodes {
		if node != intact {
			protocoltest.RestartWithDisk(node, backups[index])
		}
	}
	h.openQueue(operatorSecret)
	h.network.Run(time.Second)
	h.applyUpdate(h.newReset("reset"))
	require.False(t, h.network.RunUntil(failoverTimeout, h.isReady))
	require.Equal(t, []identity.NodeID{intact.ID}, h.Machine.Candidate.GetStatus().PendingLaunch.SilentVoters)
	intact.Start()
	h.network.Run(failoverTimeout)
	h.confirmLaunch()
	h.requireTokens(map[string]error{"rollup": tokens.ErrRevoked, operatorSecret: tokens.ErrRevoked, "reset": nil})
}

// The restored voters are a quorum, and answer first. The base lacks the revocation, as it does if no node supplies the newest proof.
func TestRecoveryWaitsForTheLateReportOfTheOnlyVoterThatWasNotRestored(t *testing.T) {
	for name, hasReset := range map[string]bool{"with a reset": true, "without a reset": false} {
		t.Run(name, func(t *testing.T) { checkLateReportOfIntactVoter(t, hasReset) })
	}
}

func TestPublisherThatRestartsDuringARecoveryStillWaitsForTheLateReport(t *testing.T) {
	for name, isVoterDown := range map[string]bool{"the voter elects it": false, "the voter is down": true} {
		t.Run(name, func(t *testing.T) {
			h, expected, deliverReports := startRecoveryWithLateReport(t, true)
			intact := h.network.Members[0]
			if isVoterDown {
				intact.Kill()
			}
			h.restartAndRequireWait()
			if deliverReports(); isVoterDown {
				intact.Start()
			}
			h.requireTokens(expected)
		})
	}
}

// No node has supplied a proof for the update.
func TestPublisherThatRestartsAfterABaseWithoutACheckpointStillWaits(t *testing.T) {
	h, expected, deliverReports := startRecoveryWithLateReport(t, true, func(change *networkfile.Change) { *change = networkfile.Change{HasBase: true} })
	h.restartAndRequireWait()
	deliverReports()
	h.requireTokens(expected)
}

func TestRecoveryEndsOnceTheAwaitedVoterHasLeftTheDirectory(t *testing.T) {
	h, _, _ := startRecoveryWithLateReport(t, false)
	h.network.Members[0].Kill()
	h.restartAndRequireWait()
	h.network.Members[0].Leave()
	h.waitUntilReady()
}

func (h *host) restartAndRequireWait() {
	h.Kill()
	h.Start()
	h.openQueue(operatorSecret)
	require.False(h.t, h.network.RunUntil(failoverTimeout, h.isReady))
	require.Error(h.t, h.checkToken("rollup"))
	require.Contains(h.t, h.listProblemCodes(), "not_acknowledging")
}

func checkLateReportOfIntactVoter(t *testing.T, hasReset bool) {
	h, expected, deliverReports := startRecoveryWithLateReport(t, hasReset)
	deliverReports()
	h.requireTokens(expected)
}

// startRecoveryWithLateReport returns while the publisher awaits the intact voter. expected is the table with that voter's revocation.
func startRecoveryWithLateReport(t *testing.T, hasReset bool, edits ...func(*networkfile.Change)) (_ *host, expected map[string]error, deliverReports func()) {
	h := startNetwork(t)
	h.createTokens("rollup")
	change := h.newBase()
	for _, edit := range edits {
		edit(&change)
	}
	var backups []*storetest.Memory
	for _, node := range h.network.Nodes {
		backups = append(backups, node.Store.CopyFiles())
	}
	h.revokeToken("rollup")
	h.network.Run(time.Second)
	intact, isDropping := h.network.Members[0], true
	h.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
		return statusFilter{machine, func(peer identity.NodeID) bool { return isDropping && peer == intact.ID }}
	}
	starts := protocoltest.CollectNotices[core.TermStarted](h.Node)
	protocoltest.KillAll(h.network.Nodes...)
	expected = map[string]error{"rollup": tokens.ErrRevoked, operatorSecret: nil}
	if hasReset {
		change.OperatorKey = h.newReset("reset").OperatorKey
		expected[operatorSecret], expected["reset"] = tokens.ErrRevoked, nil
	}
	h.applyUpdate(change)
	intact.Start()
	for index, node := range h.network.Nodes {
		if node != intact {
			protocoltest.RestartWithDisk(node, backups[index])
		}
	}
	h.openQueue(operatorSecret)
	h.confirmLaunch()
	require.True(t, h.network.RunUntil(failoverTimeout, func() bool { return len(*starts) > 0 }))
	h.network.Run(2 * protocoltest.Interval)
	require.Error(t, h.checkToken("rollup"))
	require.Error(t, h.checkToken(operatorSecret))
	require.Contains(t, h.listProblemCodes(), "not_acknowledging")
	return h, expected, func() { isDropping = false }
}
