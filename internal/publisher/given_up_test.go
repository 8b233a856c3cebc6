package publisher_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// giveUpRounds cuts the chain back to base, as a launch does.
func (n *network) giveUpRounds(base round.ID) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.headers, n.payloads, n.committed.Round = n.headers[:base.Number:base.Number], n.payloads[:base.Number:base.Number], base
	n.term.Counter += round.MinLaunchStep
}

func (h *host) startOwnTerm() {
	require.NoError(h.network.t, h.openPublisher())
	h.network.mutex.Lock()
	h.network.term.Publisher = round.Hash(h.config.NodeID)
	h.network.mutex.Unlock()
	h.startTerm()
	time.Sleep(time.Second)
}

// giveUpTokenChanges stops h, and gives up the rounds that created "given-up" and revoked "revoked", but not that of "kept".
func (h *host) giveUpTokenChanges() {
	h.startOwnTerm()
	h.createToken("kept")
	h.createToken("revoked")
	base := h.network.getCheckpoint().Round
	h.createToken("given-up")
	require.NoError(h.network.t, h.changeToken(tokens.Change{Name: "revoked"}))
	time.Sleep(5 * interval)
	h.stop()
	h.network.giveUpRounds(base)
}

// removeStoredCheckpoint rewrites the table of a stopped h as 81e0f60 stores it.
func (h *host) removeStoredCheckpoint() {
	require.NoError(h.network.t, h.openPublisher())
	table, position, err := tokens.LoadTable(h.disk)
	require.NoError(h.network.t, err)
	encoded, err := proto.Marshal(&wire.TokenList{Entries: table.EncodeEntries(), Round: position.CompleteRound})
	require.NoError(h.network.t, err)
	require.NoError(h.network.t, h.disk.WriteState("publisher-tokens", encoded))
	h.stop()
}

func TestReturningPublisherRevivesNoTokenOfGivenUpRounds(t *testing.T) {
	// The new chain is shorter than the old, longer, or so long that no scan reaches the old rounds.
	for _, absence := range []time.Duration{interval, 20 * interval, 600 * interval} {
		for _, isOldFormat := range []bool{false, true} {
			t.Run(fmt.Sprint(absence, isOldFormat), func(t *testing.T) {
				runOnHost(t, func(t *testing.T, h *host) {
					h.giveUpTokenChanges()
					if isOldFormat {
						h.removeStoredCheckpoint()
					}
					successor := h.newSuccessor()
					successor.config.NodeID = identity.NodeID{1}
					successor.startOwnTerm()
					time.Sleep(absence)
					successor.startOwnTerm()
					require.ErrorIs(t, successor.checkToken("given-up"), tokens.ErrUnknown)
					successor.stop()
					for range 2 {
						h.startOwnTerm()
						err := h.checkToken("given-up")
						require.True(t, errors.Is(err, tokens.ErrUnknown) || errors.Is(err, tokens.ErrRevoked), "checkToken returned %v", err)
						require.ErrorIs(t, h.checkToken("revoked"), tokens.ErrRevoked)
						require.NoError(t, h.checkToken("kept"))
					}
				})
			})
		}
	}
}

func TestPublisherThatContinuesTheChainKeepsTheTokensOfGivenUpRounds(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.giveUpTokenChanges()
		h.startOwnTerm()
		time.Sleep(2 * interval)
		require.NoError(t, h.checkToken("given-up"))
		successor := h.failOver()
		time.Sleep(time.Second)
		require.NoError(t, successor.checkToken("given-up"))
	})
}

func TestTokensOfASenderThatHasNotReadTheCurrentTermAreIgnored(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		standby := signRecord(t, 2, testKey)
		h.initial.Directory = membership.NewDirectory([]*membership.Record{standby})
		h.startOwnTerm()
		earlierTerm := h.network.getCheckpoint().Term
		h.startOwnTerm()
		entries := tokens.Table{{Name: "rollup", Hash: tokens.HashSecret("rollup")}}.EncodeEntries()
		h.injectEvent(core.PeerConnected{Peer: standby.NodeID})
		sendTokens := func(term round.Term) error {
			h.injectEvent(core.MessageReceived{Peer: standby.NodeID, Message: &wire.UnwrittenRecords{Tokens: entries, AppliedTerm: term.Encode()}})
			return h.checkToken("rollup")
		}
		require.Error(t, sendTokens(earlierTerm))
		require.NoError(t, sendTokens(h.network.getCheckpoint().Term))
	})
}

func TestTokenOfALostRoundDoesNotOutliveTheRevocationOfItsName(t *testing.T) {
	for _, source := range []string{"round", "message", "disk", "round at a wiped publisher"} {
		t.Run(source, func(t *testing.T) {
			runOnHost(t, func(t *testing.T, former *host) {
				standby := signRecord(t, 2, testKey)
				former.initial.Directory = membership.NewDirectory([]*membership.Record{standby})
				former.startPublisher()
				createdAt := time.Now()
				former.createToken("revoked")
				former.createToken("kept")
				for _, header := range former.network.listHeaders() {
					former.network.unreadable.Store(header.Number, true)
				}
				time.Sleep(time.Second)
				h := former.failOver()
				time.Sleep(publishing.LossTimeout + 2*interval)
				require.NoError(t, h.changeToken(tokens.Change{Name: "revoked", Hash: tokens.HashSecret("second")}))
				require.NoError(t, h.changeToken(tokens.Change{Name: "revoked"}))
				switch source {
				case "round":
					h.network.unreadable.Clear()
				case "message":
					table := tokens.Table{{Name: "revoked", Hash: tokens.HashSecret("revoked"), CreatedAt: createdAt}, {Name: "kept", Hash: tokens.HashSecret("kept")}}
					h.injectEvent(core.PeerConnected{Peer: standby.NodeID})
					h.injectEvent(core.MessageReceived{Peer: standby.NodeID, Message: &wire.UnwrittenRecords{
						Tokens: table.EncodeEntries(), AppliedTerm: h.network.getCheckpoint().Term.Encode(),
					}})
				case "disk":
					h.stop()
					h = former
					h.startPublisher()
				default:
					h.network.unreadable.Clear()
					h = h.failOver()
				}
				time.Sleep(publishing.LossTimeout + 2*interval)
				require.NoError(t, h.checkToken("kept"))
				require.ErrorIs(t, h.checkToken("revoked"), tokens.ErrRevoked)
			})
		})
	}
}

// The successor's clock is behind by clockLag. A lag of 10 minutes dates the second token before the first.
func TestRevocationOfANameDoesNotDependOnThePublishersClocks(t *testing.T) {
	checkFirstToken := func(clockLag time.Duration) (err error) {
		runOnHost(t, func(t *testing.T, former *host) {
			former.startPublisher()
			former.createToken("rollup")
			for _, header := range former.network.listHeaders() {
				former.network.unreadable.Store(header.Number, true)
			}
			time.Sleep(time.Second)
			former.stop()
			h := former.newSuccessor()
			h.options.Now = func() time.Time { return time.Now().Add(-clockLag) }
			h.startPublisher()
			time.Sleep(publishing.LossTimeout + 2*interval)
			require.NoError(t, h.changeToken(tokens.Change{Name: "rollup", Hash: tokens.HashSecret("second")}))
			require.NoError(t, h.changeToken(tokens.Change{Name: "rollup"}))
			h.network.unreadable.Clear()
			time.Sleep(publishing.LossTimeout + 2*interval)
			require.ErrorIs(t, h.checkToken("second"), tokens.ErrRevoked)
			err = h.checkToken("rollup")
		})
		return err
	}
	require.ErrorIs(t, checkFirstToken(time.Minute), tokens.ErrRevoked)
	require.ErrorIs(t, checkFirstToken(10*time.Minute), tokens.ErrRevoked)
}

func TestReplacementFromAPublisherWithAnEarlierClockStaysValid(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.storeToken(tokens.Token{Name: "rollup", Hash: tokens.HashSecret("first"), CreatedAt: time.Now().Add(time.Hour)})
		h.startOwnTerm()
		require.NoError(t, h.changeToken(tokens.Change{Name: "rollup"}))
		h.createToken("rollup")
		time.Sleep(time.Second)
		for _, header := range h.network.listHeaders() {
			h.network.unreadable.Store(header.Number, true)
		}
		h.startOwnTerm()
		time.Sleep(publishing.LossTimeout + 2*interval)
		require.NoError(t, h.checkToken("rollup"))
	})
}
