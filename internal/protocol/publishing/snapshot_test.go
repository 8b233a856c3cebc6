package publishing_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/longtest"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing/publishingtest"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// changeToken returns at the instant of the confirmation. The secret of a token is its name.
func (h *host) changeToken(name string, isRevoked bool) {
	change, isConfirmed := tokens.Change{Name: name}, false
	if !isRevoked {
		change.Hash = tokens.HashSecret(name)
	}
	h.Inject(publishing.TokenChangeRequested{Change: change, OnFinished: func(err error) {
		require.NoError(h.t, err)
		isConfirmed = true
	}})
	require.True(h.t, h.network.RunUntil(time.Minute, func() bool { return isConfirmed }))
}

func (h *host) checkToken(secret string) error {
	_, err := h.Machine.Publishing.FindToken(&publishing.TokenQuery{Credential: tokens.Credential{Secret: secret}})
	return err
}

// loseRounds kills h, destroys every copy of the rounds, and restarts all voters. h returns with only the stored table.
func (h *host) loseRounds(lost []round.ID, stored tokens.Table) {
	protocoltest.KillAll(h.Node)
	for _, node := range append(h.network.FullNodes, h.network.Members...) {
		node.Kill()
		for _, id := range lost {
			for column := range protocoltest.ListStoredColumns(node, id).All() {
				node.Store.DamageColumn(id, column)
			}
		}
		node.Start()
	}
	h.spool = publishingtest.NewSpool()
	protocoltest.RestartWithDisk(h.Node, storetest.NewMemory())
	opened := h.spool.Open()
	opened.Encoder, opened.Tokens = engine.Encoder{}, stored
	h.Inject(opened)
}

func (h *host) waitForLossTimeout() {
	skipped := collectNotices[publishing.RoundSkipped](h)
	require.True(h.t, h.network.RunUntil(3*publishing.LossTimeout, func() bool { return h.Machine != nil && h.Machine.Publishing.GetStatus().IsReady }))
	require.NotEmpty(h.t, *skipped)
}

func newToken(name string) tokens.Token {
	return tokens.Token{Name: name, Hash: tokens.HashSecret(name)}
}

func TestTokenSurvivesTheLossOfItsRoundAndOfEveryPublishersDisk(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, stored := range map[string]tokens.Table{"empty disk": nil, "old disk": {newToken("old"), newToken("revoked"), newToken("unlisted")}} {
		t.Run(name, func(t *testing.T) {
			h := startPublisher(t)
			h.changeToken("old", false)
			h.changeToken("revoked", false)
			readableCount := len(h.released)
			h.changeToken("new", false)
			h.changeToken("revoked", true)
			h.loseRounds(h.released[readableCount:], stored)
			h.waitForLossTimeout()
			requireTable := func() {
				require.Equal(t, []error{nil, nil, tokens.ErrRevoked}, []error{h.checkToken("old"), h.checkToken("new"), h.checkToken("revoked")})
				require.Error(t, h.checkToken("unlisted"), "the snapshot does not show that it is valid")
			}
			requireTable()

			h.network.Run(3 * protocoltest.Interval)
			require.Len(t, h.released, 5, "the table is written again")
			h.loseRounds(h.released, stored)
			h.waitForLossTimeout()
			requireTable()
		})
	}
}

// Every voter reports the snapshot from before the revocation, or one that is altered.
func TestStaleOrForgedSnapshotRevivesNoToken(t *testing.T) {
	for _, isForged := range []bool{false, true} {
		h := startPublisher(t)
		proposals := h.collectProposals()
		h.changeToken("rollup", false)
		reported := (*proposals)[len(*proposals)-1].Snapshot
		h.changeToken("rollup", true)
		if isForged {
			newest := (*proposals)[len(*proposals)-1].Snapshot
			reported = forgeSnapshot(t, newest)
		}
		h.loseRounds(h.released[1:], nil)
		h.network.Run(publishing.LossTimeout / 2)
		for _, node := range append(h.network.FullNodes, h.network.Members...) {
			h.Inject(election.SnapshotReported{Voter: node.ID, Snapshot: reported})
		}
		h.waitForLossTimeout()
		require.ErrorIs(t, h.checkToken("rollup"), tokens.ErrRevoked)
	}
}

// forgeSnapshot withdraws the revocations of signed, and keeps its signature.
func forgeSnapshot(t *testing.T, signed []byte) []byte {
	bodyBytes, snapshot := len(signed)-ed25519.SignatureSize, &wire.PublisherSnapshot{}
	require.NoError(t, proto.Unmarshal(signed[:bodyBytes], snapshot))
	for _, entry := range snapshot.Tokens {
		entry.IsRevoked = false
	}
	body, err := proto.Marshal(snapshot)
	require.NoError(t, err)
	return append(body, signed[bodyBytes:]...)
}

// collectProposals returns the proposals with a snapshot that h sends from now on.
func (h *host) collectProposals() *[]*wire.CheckpointProposal {
	observe, proposals := h.Observe, new([]*wire.CheckpointProposal)
	h.Observe = func(step engine.Step) {
		observe(step)
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if proposal, _ := send.Message.(*wire.CheckpointProposal); len(proposal.GetSnapshot()) > 0 {
				*proposals = append(*proposals, proposal)
			}
		}
	}
	return proposals
}

func newLargestTable() (table tokens.Table) {
	for index := range tokens.MaxTokenCount {
		table = append(table, newToken(fmt.Sprintf("%064d", index)))
	}
	return table
}

// countSnapshots counts the snapshots that h sends to each voter from now on.
func (h *host) countSnapshots() map[identity.NodeID]int {
	observe, counts := h.Observe, map[identity.NodeID]int{}
	h.Observe = func(step engine.Step) {
		observe(step)
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if proposal, _ := send.Message.(*wire.CheckpointProposal); len(proposal.GetSnapshot()) > 0 {
				counts[send.Peer]++
			}
		}
	}
	return counts
}

func TestRepeatedProposalHasItsSnapshotOncePerConnection(t *testing.T) {
	h := startPublisher(t)
	h.changeToken("rollup", false)
	counts, member := h.countSnapshots(), h.network.Members[0]
	h.startSubmission(1)
	protocoltest.OnFirstSend[*wire.CheckpointProposal](h.Node, func() { h.setMemberWriteError(errDiskFull) })
	h.network.Run(4 * protocoltest.Interval)
	require.Equal(t, 1, counts[member.ID])
	member.Shutdown()
	h.network.Run(time.Second)
	member.Start()
	h.network.Run(protocoltest.Interval)
	require.Equal(t, 2, counts[member.ID])
}

func TestVoterWithAnUnansweredLargeSnapshotLeavesTheNextToAnother(t *testing.T) {
	h := startPublisher(t)
	counts := h.countSnapshots()
	h.loseRounds(nil, newLargestTable())
	require.True(t, h.network.RunUntil(time.Minute, func() bool { return len(counts) > 0 }))
	silent := h.network.Members[slices.IndexFunc(h.network.Members, func(node *engine.Node) bool { return counts[node.ID] > 0 })]
	silent.Store.SetWriteError(errDiskFull)
	require.True(t, h.network.RunUntil(3*protocoltest.Interval, func() bool { return len(counts) == 4 }))
	h.requirePublished(1)
	require.Equal(t, 1, counts[silent.ID])
	silent.Store.SetWriteError(nil)
	h.requirePublished(2)
	h.requirePublished(3)
	require.Greater(t, counts[silent.ID], 1)
}

func TestLargestTokenTableGoesToFewVotersAndSurvivesALoss(t *testing.T) {
	network := protocoltest.NewNetwork(t, 12, 1)
	network.Run(time.Millisecond)
	h := newHost(t, network, network.Publisher)
	h.waitForTerm()
	table := newLargestTable()
	proposals := h.collectProposals()
	h.loseRounds(nil, table)
	require.True(t, network.RunUntil(time.Minute, func() bool {
		return len(h.released) > 0 && h.committed != nil && h.committed.CountsRound(h.released[0].Number)
	}))
	require.Len(t, *proposals, 3)
	h.loseRounds(h.released, nil)
	h.waitForLossTimeout()
	require.NoError(t, h.checkToken(table[len(table)-1].Name))
}

func TestProposalOfAnEmptyRoundHasASnapshotOfThatRound(t *testing.T) {
	h := startPublisher(t)
	proposals := h.collectProposals()
	h.changeToken("rollup", false)
	createdRound := h.committed.Round.Number
	require.True(t, h.network.RunUntil(3*protocoltest.Interval, func() bool { return h.committed.Round.Number > createdRound }))
	signed, snapshot := (*proposals)[len(*proposals)-1].Snapshot, &wire.PublisherSnapshot{}
	require.NoError(t, proto.Unmarshal(signed[:len(signed)-ed25519.SignatureSize], snapshot))
	require.Equal(t, h.committed.Round.Number, snapshot.Round)
	h.loseRounds(h.released, nil)
	h.waitForLossTimeout()
	require.NoError(t, h.checkToken("rollup"))
}
