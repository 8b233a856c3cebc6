package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/longtest"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// 0c6ec55 kept the key of a round only on the publishers' disks.
func TestRetryIsNotPublishedAgainByAPublisherThatLacksItsKey(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.Interval = time.Minute
		reference := h.publishWithoutKey(1)
		h.stop()
		h.network.committed.FirstSealedRound = reference.Round.Number + 1
		h = h.failOver()
		require.ErrorIs(t, (<-h.startKeyedSubmission("key", []byte{1})).err, publishing.ErrNotReady)
		h.publishKeyed("other bytes", 2)
		time.Sleep(2 * publishing.RetryWindow)
		require.NotEqual(t, reference, h.publishKeyed("new", 1))
	})
}

// prepareUpgradedStandby has h publish a round as 0c6ec55, stops it, and returns a standby that has stored token.
func (h *host) prepareUpgradedStandby(token tokens.Token) *host {
	h.config.NodeID = signRecord(h.network.t, 2, testKey).NodeID
	h.startOwnTerm()
	number := h.publishKeyed("", 1).Round.Number
	h.stop()
	h.network.committed.FirstSealedRound, h.network.term.Publisher = number+1, round.Hash{}
	standby := h.newSuccessor()
	standby.storeToken(token)
	return standby
}

func TestWipedPublisherWaitsForTheFormerLeader(t *testing.T) {
	// After the longer delay, no scan reaches the rounds of 0c6ec55.
	for _, delay := range []time.Duration{0, 2 * publishing.RetryWindow} {
		runOnHost(t, func(t *testing.T, former *host) {
			h := former.prepareUpgradedStandby(tokens.Token{Name: "rollup", Hash: tokens.HashSecret("rollup")})
			checkAtWipedPublisher := func() error {
				h.stop()
				h = h.newSuccessor()
				h.startWithStandby(generatedSecret)
				return h.checkToken("rollup")
			}
			h.startWithStandby(generatedSecret)
			time.Sleep(delay)
			require.ErrorIs(t, checkAtWipedPublisher(), publishing.ErrNotReady)
			h.injectEvent(core.MessageReceived{Peer: former.config.NodeID, Message: &wire.UnwrittenRecords{
				HasWrittenRevocations: true, AppliedTerm: h.network.getCheckpoint().Term.Encode(),
			}})
			time.Sleep(4 * interval)
			rowCounts := h.network.listRowCounts()
			require.Equal(t, []int{0, 0}, rowCounts[len(rowCounts)-2:])
			require.NoError(t, checkAtWipedPublisher())
		})
	}
}

func TestPublisherWithoutATableWaitsForTheFormerLeader(t *testing.T) {
	runOnHost(t, func(t *testing.T, former *host) {
		standby := former.prepareUpgradedStandby(tokens.Token{Name: "rollup", Hash: tokens.HashSecret("rollup")})
		standby.stop()
		for _, h := range []*host{standby.newSuccessor(), standby} {
			h.startWithStandby("")
			require.ErrorIs(t, h.checkToken("rollup"), publishing.ErrNotReady)
			h.stop()
		}
	})
}

func TestFormerLeaderIsNotAwaitedOnceItHasCommittedItsTable(t *testing.T) {
	// One round holds only a part of the larger table.
	for tokenCount, expected := range map[int]error{2: nil, tokens.MaxTokenCount: publishing.ErrNotReady} {
		runOnHost(t, func(t *testing.T, former *host) {
			h := former.prepareUpgradedStandby(tokens.Token{Name: "0", Hash: tokens.HashSecret("0")})
			former.storeTokens(tokenCount)
			former.startPublisher()
			for committed := former.network.getCheckpoint(); committed.Round.Number < committed.FirstSealedRound; {
				time.Sleep(time.Second)
				committed = former.network.getCheckpoint()
			}
			former.stop()
			for range 2 {
				h.startWithStandby("")
				require.ErrorIs(t, h.checkToken("1"), expected)
				require.ErrorIs(t, h.checkToken("0"), tokens.ErrRevoked)
			}
		})
	}
}

// The new leader has the same inputs whether or not the former one has revoked the token.
func TestCustomersTokensWaitForTheFormerLeader(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, isUpgraded := range []bool{true, false} {
		runOnHost(t, func(t *testing.T, former *host) {
			rollup := tokens.Token{Name: "rollup", Hash: tokens.HashSecret("rollup")}
			h := former.prepareUpgradedStandby(rollup)
			formerID := former.config.NodeID
			for range 2 {
				h.startWithStandby(generatedSecret)
				require.ErrorIs(t, h.checkToken("rollup"), publishing.ErrNotReady)
				require.ErrorIs(t, h.checkToken("unknown"), publishing.ErrNotReady)
				require.NoError(t, h.checkToken(generatedSecret))
				h.inspectMachine(func(_ *core.Context, component *publishing.Publisher) { assert.Len(t, component.ListProblems(), 1) })
				time.Sleep(2 * publishing.RetryWindow)
			}
			if !isUpgraded {
				h.startWithRecords(signRecord(t, 1, testKey), signRecord(t, 2, nil))
				time.Sleep(time.Second)
				require.NoError(t, h.checkToken("rollup"))
				return
			}
			h.createToken("other")
			rollup.IsRevoked = true
			term := h.network.getCheckpoint().Term.Encode()
			h.injectEvent(core.MessageReceived{Peer: formerID, Message: &wire.UnwrittenRecords{Tokens: tokens.Table{rollup}.EncodeEntries(), AppliedTerm: term}})
			require.ErrorIs(t, h.checkToken("other"), publishing.ErrNotReady)
			h.injectEvent(core.MessageReceived{Peer: formerID, Message: &wire.UnwrittenRecords{HasWrittenRevocations: true, AppliedTerm: term}})
			require.NoError(t, h.checkToken("other"))
			require.ErrorIs(t, h.checkToken("rollup"), tokens.ErrRevoked)
		})
	}
}

func TestRevocationThatTheFormerLeaderHasSentSurvivesItsRemoval(t *testing.T) {
	for _, isActive := range []bool{false, true} {
		runOnHost(t, func(t *testing.T, former *host) {
			rollup := tokens.Token{Name: "rollup", Hash: tokens.HashSecret("rollup")}
			h := former.prepareUpgradedStandby(rollup)
			own, member := signRecord(t, 1, testKey), signRecord(t, 3, nil)
			h.stop()
			h.config.NodeID = own.NodeID
			h.initial.Directory = membership.NewDirectory([]*membership.Record{own, signRecord(t, 2, testKey), member})
			require.NoError(t, h.openPublisher())
			if isActive {
				h.startTerm()
			}
			time.Sleep(2 * interval)
			rollup.IsRevoked = true
			list := &wire.TokenList{Entries: tokens.Table{rollup, {Name: "new", Hash: tokens.HashSecret("new")}}.EncodeEntries()}
			for _, sender := range []identity.NodeID{member.NodeID, former.config.NodeID} {
				require.ErrorIs(t, h.checkToken("rollup"), publishing.ErrNotReady)
				h.injectEvent(core.PeerConnected{Peer: sender})
				h.injectEvent(core.MessageReceived{Peer: sender, Message: list})
				time.Sleep(2 * interval)
			}
			h.startWithStandby("")
			require.ErrorIs(t, h.checkToken("new"), publishing.ErrNotReady, "the former leader is still awaited")

			h.stop()
			h = h.newSuccessor()
			h.startWithRecords(own, signRecord(t, 2, nil))
			time.Sleep(time.Second)
			require.ErrorIs(t, h.checkToken("rollup"), tokens.ErrRevoked)
			require.ErrorIs(t, h.checkToken("new"), tokens.ErrUnknown)
		})
	}
}

func TestRevocationSurvivesTheRemovalOfTheFormerLeader(t *testing.T) {
	var err error
	runOnHost(t, func(t *testing.T, former *host) {
		rollup := tokens.Token{Name: "rollup", Hash: tokens.HashSecret("rollup")}
		h := former.prepareUpgradedStandby(rollup)
		rollup.IsRevoked = true
		former.storeToken(rollup)
		former.stop()
		h.startWithRecords(signRecord(t, 1, testKey), signRecord(t, 2, nil))
		time.Sleep(time.Second)
		err = h.checkToken("rollup")
	})
	knownbug.ExpectFailure(t, "W6", func(t testing.TB) { require.ErrorIs(t, err, tokens.ErrRevoked) })
}
