package tokens_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

func newEarlierEntry(name string, isRevoked bool) *wire.TokenEntry {
	hash := tokens.HashSecret(name)
	return &wire.TokenEntry{Name: name, Hash: hash[:], IsRevoked: isRevoked}
}

// upgradeWithTable restarts h with the stored table of an earlier release.
func (h *host) upgradeWithTable(ownSecret string, entries ...*wire.TokenEntry) {
	encoded, err := proto.Marshal(&wire.TokenList{Entries: entries})
	require.NoError(h.t, err)
	require.NoError(h.t, h.Store.WriteState("publisher-tokens", encoded))
	h.restartWithDisk(h.Store, ownSecret)
}

// prepareUpgrade returns the publishers of a network that has rounds and no token log. The leader is down.
// The standby's table lacks the leader's revocation of "leaked", and it has won the first term.
func prepareUpgrade(t *testing.T) (leader, standby *host) {
	network := protocoltest.NewNetwork(t, 4, 1)
	network.Run(time.Millisecond)
	leader = &host{Node: network.Publisher, t: t, network: network}
	leader.openQueue("")
	network.Run(protocoltest.Interval)
	standby = leader.startStandby("")
	network.Run(2 * protocoltest.Interval)
	protocoltest.KillAll(leader.Node, standby.Node)
	standby.upgradeWithTable("standby", newEarlierEntry("rollup", false), newEarlierEntry("leaked", false))
	require.False(t, network.RunUntil(failoverTimeout/2, standby.isReady))
	require.Equal(t, []string{"token_import_unconfirmed"}, standby.listProblemCodes())
	for _, secret := range []string{"standby", "leaked", "unknown"} {
		require.ErrorIs(t, standby.checkToken(secret), publishing.ErrNotReady)
	}
	return leader, standby
}

func TestStandbyLeavesTheImportToTheFormerLeader(t *testing.T) {
	leader, standby := prepareUpgrade(t)
	leader.upgradeWithTable(operatorSecret, newEarlierEntry("rollup", false), newEarlierEntry("leaked", true))
	expected := map[string]error{operatorSecret: nil, "rollup": nil, "leaked": tokens.ErrRevoked, "standby": tokens.ErrUnknown}
	leader.requireTokens(expected)
	leader.network.Run(protocoltest.Interval)
	require.Empty(t, standby.listProblemCodes())
	leader.Kill()
	standby.requireTokens(expected)
}

func TestOnlyTheFormerLeaderAsksForAConfirmationWhileItIsUp(t *testing.T) {
	leader, standby := prepareUpgrade(t)
	require.NoError(t, leader.Store.WriteState("publisher-tokens", []byte("damaged")))
	leader.restartWithDisk(leader.Store, operatorSecret)
	require.True(t, leader.network.RunUntil(failoverTimeout, func() bool { return leader.Machine != nil && len(leader.listProblemCodes()) > 0 }))
	losses := protocoltest.CollectNotices[election.TermLost](leader.Node)
	leader.network.Run(failoverTimeout)
	require.LessOrEqual(t, len(*losses), 2, "only the timeout for a term without rounds ends it")
	require.True(t, leader.network.RunUntil(failoverTimeout, func() bool { return len(standby.listProblemCodes()) == 0 }))
	require.Equal(t, []string{"token_import_unconfirmed"}, leader.listProblemCodes())
}

func TestOperatorConfirmsTheImportWithoutTheFormerLeader(t *testing.T) {
	_, standby := prepareUpgrade(t)
	require.Len(t, standby.Machine.Tokens.GetPendingImport().ListTokens(), 2)
	confirmImport := func(revokedName string) (err error) {
		standby.Inject(tokens.ImportConfirmed{RevokedNames: []string{revokedName}, OnFinished: func(result error) { err = result }})
		standby.network.Run(time.Second)
		return err
	}
	require.ErrorIs(t, confirmImport("misspelled"), tokens.ErrNotFound)
	require.False(t, standby.isReady())
	require.NoError(t, confirmImport("leaked"))
	standby.requireTokens(map[string]error{"standby": nil, "rollup": nil, "leaked": tokens.ErrRevoked})
	require.ErrorIs(t, confirmImport("rollup"), tokens.ErrNoImport)
}

// upgradeWithRevokedFile returns a publisher that has refused the token "restored" in its file.
func upgradeWithRevokedFile(t *testing.T) *host {
	network := protocoltest.NewNetwork(t, 4, 1)
	network.Run(time.Millisecond)
	h := &host{Node: network.Publisher, t: t, network: network}
	network.Run(protocoltest.Interval)
	refusals := protocoltest.CollectNotices[tokens.OwnTokenRefused](h.Node)
	h.upgradeWithTable("restored", newEarlierEntry("default", true))
	require.False(t, network.RunUntil(2*protocoltest.Interval, h.isReady))
	require.Len(t, *refusals, 1)
	return h
}

func TestTokenFileThatMayBeRevokedStartsNoLog(t *testing.T) {
	h := upgradeWithRevokedFile(t)
	require.Equal(t, []string{"token_file_refused"}, h.listProblemCodes())
	h.Inject(tokens.OwnTokenLoaded{Credential: h.newCredential("generated")})
	h.requireTokens(map[string]error{"generated": nil, "restored": tokens.ErrRevoked})
}
