package tokens_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func TestChangesAreRefusedWithoutTheOperatorsTokenOrAValidName(t *testing.T) {
	h := startNetwork(t)
	h.createTokens("rollup")
	for _, secret := range []string{"rollup", "unknown"} {
		change := h.newCreation("other")
		change.Requester = h.newCredential(secret)
		require.ErrorIs(t, h.applyChange(change), tokens.ErrUnknown)
	}
	duplicate := h.newCreation("rollup")
	duplicate.Hash = tokens.HashSecret("second")
	require.ErrorIs(t, h.applyChange(duplicate), tokens.ErrExists)
	require.ErrorIs(t, h.applyChange(h.newCreation("default")), tokens.ErrExists)
	require.ErrorIs(t, h.applyChange(h.newRevocation("other")), tokens.ErrNotFound)

	h.revokeToken("rollup")
	h.revokeToken("rollup")
	require.Error(t, h.applyChange(h.newCreation("rollup")), "a revoked secret is never valid again")
	require.NoError(t, h.applyChange(duplicate))
	next := h.replaceOperatorToken(operatorSecret)
	require.ErrorIs(t, h.applyChange(h.newCreation("late")), tokens.ErrRevoked)
	h.requireTokens(map[string]error{"rollup": tokens.ErrRevoked, "second": nil, operatorSecret: tokens.ErrRevoked, next: nil, "late": tokens.ErrUnknown})
}

// The nodes are destroyed at the instant of the confirmation, and no round that follows the changes exists.
func TestChangesSurviveTheLossOfEveryPublisherAndFullCustodyNode(t *testing.T) {
	for name, isRestored := range map[string]bool{"empty disk": false, "old disk": true} {
		t.Run(name, func(t *testing.T) {
			h := startNetwork(t)
			h.createTokens("old", "revoked")
			disk, ownSecret := storetest.NewMemory(), "generated"
			if isRestored {
				disk, ownSecret = h.Store.CopyFiles(), operatorSecret
			}
			h.createTokens("new")
			h.revokeToken("revoked")
			next := h.replaceOperatorToken(operatorSecret)
			protocoltest.KillAll(h.Node, h.network.FullNodes[0])
			for _, member := range h.network.Members {
				protocoltest.RestartWithDisk(member, member.Store)
			}
			h.restartWithDisk(disk, ownSecret)
			h.network.Run(time.Millisecond)
			require.Error(t, h.checkToken("revoked"))
			h.requireTokens(map[string]error{
				"old": nil, "new": nil, next: nil, "revoked": tokens.ErrRevoked, operatorSecret: tokens.ErrRevoked, "generated": tokens.ErrUnknown,
			})
		})
	}
}

func TestStandbyAdmitsTheNetworksTokenAndNeverItsOwn(t *testing.T) {
	active := startNetwork(t)
	standby := active.startStandby("standby")
	active.createTokens("rollup")
	require.ErrorIs(t, standby.applyChange(standby.newCreation("other")), publishing.ErrNotReady)
	require.ErrorIs(t, standby.checkToken("unknown"), publishing.ErrNotReady)
	active.requireTokens(map[string]error{"standby": tokens.ErrUnknown})
	active.Kill()
	standby.requireTokens(map[string]error{operatorSecret: nil, "rollup": nil, "standby": tokens.ErrUnknown})
	standby.revokeToken("rollup")
}

func TestReplacementIsDerivedOnlyFromTheReplacedToken(t *testing.T) {
	active := startNetwork(t)
	active.createTokens("customer")
	active.revokeToken("customer")
	derived := map[string]*[]tokens.OperatorTokenDerived{}
	for _, secret := range []string{operatorSecret, "customer", "unknown"} {
		derived[secret] = protocoltest.CollectNotices[tokens.OperatorTokenDerived](active.startStandby(secret).Node)
	}
	next := active.replaceOperatorToken(operatorSecret)
	require.True(t, tokens.HasGeneratedForm(next))
	active.network.Run(protocoltest.Interval)
	require.Equal(t, next, (*derived[operatorSecret])[0].Secret)
	require.Empty(t, *derived["customer"])
	require.Empty(t, *derived["unknown"])
}

func TestDeposedPublisherAnswersNoChangeFromItsStaleTable(t *testing.T) {
	deposed := startNetwork(t)
	standby := deposed.startStandby("standby")
	deposed.createTokens("revoked")
	deposed.revokeToken("revoked")
	protocoltest.SetPartition(1, deposed.Node)
	results := []*error{deposed.startChange(deposed.newRevocation("revoked")), deposed.startChange(deposed.newRevocation("rollup")), deposed.startChange(deposed.newCreation("cut-off"))}
	standby.waitUntilReady()
	standby.createTokens("rollup")
	standby.network.Run(requestTimeout)
	for _, result := range results {
		require.ErrorIs(t, *result, tokens.ErrNotCommitted)
	}
	require.ErrorIs(t, deposed.checkToken("rollup"), publishing.ErrNotReady)

	// The log that the deposed publisher has stored diverges from the committed one.
	protocoltest.SetPartition(0, deposed.Node)
	standby.network.Run(3 * protocoltest.Interval)
	standby.Kill()
	deposed.requireTokens(map[string]error{"rollup": nil, "cut-off": tokens.ErrUnknown, "revoked": tokens.ErrRevoked})
}

func TestChangeIsNotConfirmedWithoutAQuorumAndItsRevocationCoversIt(t *testing.T) {
	h := startNetwork(t)
	for _, member := range h.network.Members[:3] {
		member.Store.SetWriteError(errors.New("the disk has failed"))
	}
	committed := h.Machine.Proof.Checkpoint.Tokens
	h.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if proposal, isProposal := send.Message.(*wire.CheckpointProposal); isProposal {
				proposed, err := checkpoint.Decode(proposal.Checkpoint)
				require.NoError(t, err)
				require.Equal(t, committed, proposed.Tokens, "a proposal that voters cannot sign would block all later ones")
			}
		}
	}
	require.ErrorIs(t, h.applyChange(h.newCreation("rollup")), tokens.ErrNotCommitted)
	h.Observe = nil
	require.Error(t, h.checkToken("rollup"))
	for _, member := range h.network.Members[:3] {
		member.Store.SetWriteError(nil)
	}
	h.revokeToken("rollup")
	h.requireTokens(map[string]error{"rollup": tokens.ErrRevoked})
}

// The log takes several pages in each direction.
func TestWhollyNewCommitteeHasTheLogBeforeItsFirstTerm(t *testing.T) {
	h := startNetwork(t)
	const tokenCount = 2*wire.MaxTokenPageEntries + 1
	for index := range tokenCount {
		h.startChange(h.newCreation(fmt.Sprint(index)))
	}
	h.revokeToken("0")
	var successors []*engine.Node
	for range 4 {
		successors = append(successors, h.network.StartMember(round.ColumnCount))
	}
	h.network.Run(2 * protocoltest.Interval)
	former := h.listVoters()
	for _, voter := range former {
		voter.Unregister()
	}
	require.True(t, h.network.RunUntil(failoverTimeout, func() bool {
		seats := h.Machine.Proof.Committee
		return !slices.ContainsFunc(former, func(voter *engine.Node) bool { return seats.HasSeat(voter.ID) })
	}))
	holders := slices.DeleteFunc(slices.Clone(successors), func(voter *engine.Node) bool { return !hasLog(voter) })
	require.GreaterOrEqual(t, len(holders), 3)
	h.network.Run(2 * protocoltest.Interval)
	protocoltest.KillAll(append(former, successors[0])...)
	h.restartWithDisk(storetest.NewMemory(), "generated")
	h.requireTokens(map[string]error{"0": tokens.ErrRevoked, fmt.Sprint(tokenCount - 1): nil, operatorSecret: nil})
}

func hasLog(node *engine.Node) bool {
	_, err := node.Store.ReadState("token-log")
	return err == nil
}

func TestChangeIsNotConfirmedWhileOnlyFullCustodyNodesHaveIt(t *testing.T) {
	network := protocoltest.NewNetwork(t, 2, 3)
	h := startPublisher(t, network)
	h.createTokens("rollup")
	for _, member := range network.Members {
		member.Store.SetWriteError(errors.New("the disk has failed"))
	}
	result := new(errUnanswered)
	h.Inject(tokens.ChangeRequested{Change: h.newRevocation("rollup"), Timeout: time.Hour, OnFinished: func(err error) { *result = err }})
	network.Run(2 * requestTimeout) // The proof's distribution has given up on the members by then.
	require.ErrorIs(t, h.checkToken("rollup"), tokens.ErrRevoked)
	require.ErrorIs(t, *result, errUnanswered)
	network.Members[0].Store.SetWriteError(nil)
	network.Run(2 * requestTimeout)
	require.NoError(t, *result)
}

func TestWipedVotersGetTheLogAgain(t *testing.T) {
	h := startNetwork(t)
	h.createTokens("rollup")
	h.revokeToken("rollup")
	for _, voter := range h.listVoters() {
		protocoltest.RestartWithDisk(voter, storetest.NewMemory())
		h.network.Run(3 * protocoltest.Interval)
	}
	h.restartWithDisk(storetest.NewMemory(), "generated")
	h.requireTokens(map[string]error{"rollup": tokens.ErrRevoked, operatorSecret: nil})
}

// An older base stands for any recovery that shortens the committed log.
func TestRevocationsAfterABaseAreTakenFromTheVoters(t *testing.T) {
	h := startNetwork(t)
	h.createTokens("kept", "revoked")
	base := h.newBase()
	h.createTokens("given-up")
	h.revokeToken("revoked")
	next := h.replaceOperatorToken(operatorSecret)
	h.Kill()
	h.applyUpdate(base)
	h.restartWithDisk(storetest.NewMemory(), operatorSecret)
	h.requireTokens(map[string]error{"kept": nil, next: nil, "revoked": tokens.ErrRevoked, operatorSecret: tokens.ErrRevoked, "given-up": tokens.ErrUnknown})
}

func TestRevocationOnOneNodeSurvivesTheRestoreOfAllOthers(t *testing.T) {
	for name, isPublisherIntact := range map[string]bool{"publisher": true, "voter": false} {
		t.Run(name, func(t *testing.T) {
			h := startNetwork(t)
			h.createTokens("rollup")
			backups := map[*engine.Node]*storetest.Memory{}
			for _, node := range h.network.Nodes {
				backups[node] = node.Store.CopyFiles()
			}
			h.revokeToken("rollup")
			h.network.Run(time.Second)
			intact := h.network.Members[0]
			if isPublisherIntact {
				intact = h.Node
			}
			log, err := intact.Store.ReadState("token-log")
			require.NoError(t, err)
			require.NoError(t, backups[intact].WriteState("token-log", log)) // No checkpoint names it.
			protocoltest.KillAll(h.network.Nodes...)
			for _, voter := range h.listVoters() {
				protocoltest.RestartWithDisk(voter, backups[voter])
			}
			h.restartWithDisk(backups[h.Node], operatorSecret)
			h.confirmLaunch()
			h.waitUntilReady()
			h.network.Run(time.Second)
			h.requireTokens(map[string]error{"rollup": tokens.ErrRevoked})
		})
	}
}

func TestResetReplacesTheOperatorsTokenOnce(t *testing.T) {
	h := startNetwork(t)
	h.createTokens("rollup")
	h.applyUpdate(networkfile.Change{OperatorKey: h.newCredential("reset").GetOperatorKey()})
	h.requireTokens(map[string]error{"reset": nil, "rollup": nil, operatorSecret: tokens.ErrRevoked})

	next := h.replaceOperatorToken("reset")
	h.restartWithDisk(storetest.NewMemory(), "reset")
	h.requireTokens(map[string]error{"reset": tokens.ErrRevoked, next: nil})

	// A discarded log does not bring the reset back.
	discard := h.newBase()
	discard.DiscardsTokens = true
	h.Kill()
	h.applyUpdate(discard)
	h.restartWithDisk(h.Store, next)
	h.network.Run(failoverTimeout / 2)
	h.Inject(tokens.OwnTokenLoaded{Credential: h.newCredential("generated")})
	h.requireTokens(map[string]error{"generated": nil, "reset": tokens.ErrRevoked, next: tokens.ErrRevoked, "rollup": tokens.ErrUnknown})
}

func TestMissingLogIsAwaitedAndReported(t *testing.T) {
	h := startNetwork(t)
	h.createTokens("rollup")
	h.revokeToken("rollup")
	h.network.Run(time.Second)
	holder := h.network.Members[0]
	protocoltest.KillAll(h.network.Nodes...)
	for _, node := range h.network.Nodes {
		if node != holder {
			require.NoError(t, node.Store.WriteState("token-log", nil))
			node.Start()
		}
	}
	h.openQueue(operatorSecret)
	require.False(t, h.network.RunUntil(failoverTimeout/2, h.isReady))
	require.Equal(t, []string{"token_log_missing"}, h.listProblemCodes())
	require.ErrorIs(t, h.checkToken(operatorSecret), publishing.ErrNotReady)
	holder.Start()
	h.requireTokens(map[string]error{"rollup": tokens.ErrRevoked, operatorSecret: nil})
}

func TestChainThatStartsAgainKeepsThePublishersLogAndTheVotersRevocations(t *testing.T) {
	h := startNetwork(t)
	h.createTokens("kept", "revoked")
	h.network.Run(time.Second)
	backup := h.Store.CopyFiles()
	h.revokeToken("revoked")
	h.Kill()
	h.applyUpdate(networkfile.Change{HasBase: true})
	h.restartWithDisk(backup, operatorSecret)
	h.requireTokens(map[string]error{"kept": nil, "revoked": tokens.ErrRevoked, operatorSecret: nil})
}
