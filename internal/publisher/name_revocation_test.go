package publisher_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/longtest"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/publisher"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// setSecret creates a token of the name "rollup", or revokes that name if secret is empty.
func (h *host) setSecret(secret string) {
	change := tokens.Change{Name: "rollup"}
	if secret != "" {
		change.Hash = tokens.HashSecret(secret)
	}
	require.NoError(h.network.t, h.changeToken(change))
}

// loseCreation has h create the token "lost", and returns a wiped successor
// that cannot read that round, and a running standby that has read it.
func (h *host) loseCreation() (successor, standby *host) {
	h.setSecret("lost")
	committed := h.network.getCheckpoint()
	standby = h.newSuccessor()
	require.NoError(h.network.t, standby.openPublisher())
	standby.learnCheckpoint(committed)
	h.network.unreadable.Store(committed.Round.Number, true)
	successor = h.failOver()
	time.Sleep(publishing.LossTimeout + 2*interval)
	return successor, standby
}

func TestRevocationOfANameCoversTheTokenOfALostRound(t *testing.T) {
	// Each case has the arguments of setSecret before and after the lost creation.
	for name, secrets := range map[string][2][]string{
		"first token": {nil, {"second", "", "newest"}},
		"replacement": {{"first", ""}, {"", "newest"}},
	} {
		for _, source := range []string{"standby", "restarted standby", "round"} {
			t.Run(fmt.Sprint(name, " from a ", source), func(t *testing.T) {
				runOnHost(t, func(t *testing.T, former *host) {
					former.startPublisher()
					for _, secret := range secrets[0] {
						former.setSecret(secret)
					}
					h, standby := former.loseCreation()
					for _, secret := range secrets[1] {
						h.setSecret(secret)
					}
					switch source {
					case "standby":
						h.stop()
						h = standby
						h.startTerm()
					case "restarted standby":
						h.stop()
						h = standby
						h.startPublisher()
					default:
						h.network.unreadable.Clear()
					}
					for range 2 {
						time.Sleep(publishing.LossTimeout + 2*interval)
						require.ErrorIs(t, h.checkToken("lost"), tokens.ErrRevoked)
						require.NoError(t, h.checkToken("newest"))
						h = h.failOver()
					}
				})
			})
		}
	}
}

func TestNameOfALostRoundIsNotCalledUnknown(t *testing.T) {
	runOnHost(t, func(t *testing.T, former *host) {
		former.startPublisher()
		h, _ := former.loseCreation()
		require.ErrorIs(t, h.changeToken(tokens.Change{Name: "rollup"}), publishing.ErrNotReady)
	})
}

func TestGivenUpRevocationDoesNotCoverALaterTokenOfALowerRound(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startOwnTerm()
		h.createToken("other")
		base := h.network.getCheckpoint().Round
		time.Sleep(10 * interval)
		h.setSecret("first")
		h.setSecret("")
		time.Sleep(time.Second)
		h.stop()
		h.network.giveUpRounds(base)
		successor := h.newSuccessor()
		successor.config.NodeID = identity.NodeID{1}
		successor.startOwnTerm()
		successor.setSecret("second")
		successor.stop()
		h.startOwnTerm()
		require.ErrorIs(t, h.checkToken("first"), tokens.ErrRevoked)
		require.NoError(t, h.checkToken("second"))
	})
}

func TestTokenTableIsNotListedWhileItsRoundIsUnread(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		checkTable := func() (err error) {
			h.inspectMachine(func(_ *core.Context, component *publishing.Publisher) { err = component.CheckTokenTable() })
			return err
		}
		h.startPublisher()
		h.createToken("rollup")
		h.network.unreadable.Store(h.network.getCheckpoint().Round.Number, true)
		h = h.failOver()
		for _, delay := range []time.Duration{interval, 2 * publishing.LossTimeout} {
			time.Sleep(delay)
			require.ErrorIs(t, checkTable(), publishing.ErrNotReady)
		}
		h.network.unreadable.Clear()
		time.Sleep(interval)
		require.NoError(t, checkTable())
	})
}

func TestRevocationOfDefaultCoversTheOperatorTokenOfALostRound(t *testing.T) {
	errs := map[bool]error{}
	for _, isRoundBack := range []bool{true, false} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startWithStandby("leaked")
			for _, header := range h.network.listHeaders() {
				h.network.unreadable.Store(header.Number, true)
			}
			h.stop()
			h = h.newSuccessor()
			h.startWithStandby("")
			time.Sleep(publishing.LossTimeout + 2*interval)
			require.NoError(t, h.changeToken(tokens.Change{Name: round.DefaultNamespace}))
			if isRoundBack {
				h.network.unreadable.Clear()
			}
			standby := signRecord(t, 2, testKey).NodeID
			h.injectEvent(core.PeerConnected{Peer: standby})
			h.announceToken(standby, "leaked")
			time.Sleep(3 * interval)
			errs[isRoundBack] = h.checkToken("leaked")
			h.announceToken(standby, "replacement")
			time.Sleep(3 * interval)
			h.network.unreadable.Clear()
			h.startWithStandby("")
			require.NoError(t, h.checkToken("replacement"))
		})
	}
	require.ErrorIs(t, errs[true], tokens.ErrRevoked)
	require.ErrorIs(t, errs[false], tokens.ErrRevoked)
}

// loseReplacement has the standby replace its secret by "leaked" in rounds that are then lost. It returns a successor that has given them up.
func (h *host) loseReplacement() *host {
	h.startWithStandby("first")
	readableCount := len(h.network.listHeaders())
	h.startWithStandby("leaked")
	for _, header := range h.network.listHeaders()[readableCount:] {
		h.network.unreadable.Store(header.Number, true)
	}
	h.stop()
	h = h.newSuccessor()
	h.startWithStandby("")
	time.Sleep(publishing.LossTimeout + 2*interval)
	return h
}

// checkStandbySecret is checkToken after the connected standby has announced secret.
func (h *host) checkStandbySecret(secret string) error {
	h.announceToken(signRecord(h.network.t, 2, testKey).NodeID, secret)
	time.Sleep(3 * interval)
	return h.checkToken(secret)
}

func TestRevocationOfDefaultCoversALostReplacement(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, secret := range []string{"leaked", "first"} {
		for _, revocationCount := range []int{1, 2} {
			runOnHost(t, func(t *testing.T, h *host) {
				h = h.loseReplacement()
				for range revocationCount {
					require.NoError(t, h.changeToken(tokens.Change{Name: round.DefaultNamespace}))
				}
				h.startWithStandby(secret)
				time.Sleep(publishing.LossTimeout + 2*interval)
				require.ErrorIs(t, h.checkStandbySecret(secret), tokens.ErrRevoked)
				require.NoError(t, h.checkStandbySecret("new"))
			})
		}
	}
}

// The leader has the same inputs whether the standby replaced its token before or after the revocation.
func TestLateRevocationOfDefaultCoversALostReplacement(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	errs := map[string]error{}
	for _, secret := range []string{"leaked", "new"} {
		runOnHost(t, func(t *testing.T, h *host) {
			h = h.loseReplacement()
			time.Sleep(publishing.RetryWindow)
			require.NoError(t, h.changeToken(tokens.Change{Name: round.DefaultNamespace}))
			h.injectEvent(core.PeerConnected{Peer: signRecord(t, 2, testKey).NodeID})
			errs[secret] = h.checkStandbySecret(secret)
		})
	}
	require.NoError(t, errs["new"])
	knownbug.ExpectFailure(t, "S32", func(t testing.TB) { require.ErrorIs(t, errs["leaked"], tokens.ErrRevoked) })
}

func TestRevocationOfDefaultCoversAnUnrecordedPublisherThatTakesOver(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startWithStandby("")
		require.NoError(t, h.changeToken(tokens.Change{Name: round.DefaultNamespace}))
		h.stop()
		standby := h.newSuccessor()
		standby.initial, standby.config.NodeID, standby.config.PrivateKey = h.initial, signRecord(t, 2, testKey).NodeID, newKey(2)
		standby.operatorToken = newOperatorCredential("leaked")
		standby.startPublisher()
		time.Sleep(time.Second / 10)
		require.True(t, standby.getStatus().IsReady)
		id := standby.GetTokens().GetOwnToken(&standby.config, standby.operatorToken).GetID()
		submission := standby.startRequest(t.Context(), publisher.Request{TokenID: id}, []byte{1})
		require.ErrorIs(t, standby.changeToken(tokens.Change{Name: "intruder", Hash: round.Hash{1}, RequesterID: id}), tokens.ErrRevoked)
		require.ErrorIs(t, (<-submission).err, tokens.ErrRevoked)
		time.Sleep(2 * interval)
		require.ErrorIs(t, standby.checkToken("leaked"), tokens.ErrRevoked)
		standby.injectEvent(tokens.OperatorTokenReplaced{Credential: newOperatorCredential("new")})
		time.Sleep(2 * interval)
		require.NoError(t, standby.checkToken("new"))
	})
}

func TestRevocationOfDefaultCoversAnUnrecordedStandbyOfFormatVersion3(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startWithStandby("")
		require.NoError(t, h.changeToken(tokens.Change{Name: round.DefaultNamespace}))
		standby := signRecord(t, 2, testKey).NodeID
		h.injectEvent(core.PeerConnected{Peer: standby})
		checkAnnounced := func(secret string) error {
			hash := h.getKeyedHash(secret)
			h.injectEvent(core.MessageReceived{Peer: standby, Message: &wire.OperatorToken{Hash: hash[:]}})
			time.Sleep(2 * interval)
			return h.checkToken(secret)
		}
		require.ErrorIs(t, checkAnnounced("leaked"), tokens.ErrRevoked)
		require.NoError(t, checkAnnounced("new"))
	})
}

// The entry of a shared secret names another publisher, so the standby has none.
func TestStandbyOfFormatVersion3CanReplaceARevokedSharedToken(t *testing.T) {
	for _, isAnnouncedFirst := range []bool{true, false} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startWithStandby("")
			announceSecret := func(secret string) {
				standby, hash := signRecord(t, 2, testKey).NodeID, h.getKeyedHash(secret)
				h.injectEvent(core.MessageReceived{Peer: standby, Message: &wire.OperatorToken{Hash: hash[:]}})
				time.Sleep(2 * interval)
			}
			h.injectEvent(core.PeerConnected{Peer: signRecord(t, 2, testKey).NodeID})
			if isAnnouncedFirst {
				announceSecret("own")
			}
			require.NoError(t, h.changeToken(tokens.Change{Name: round.DefaultNamespace}))
			if !isAnnouncedFirst {
				announceSecret("own")
			}
			announceSecret("new")
			require.ErrorIs(t, h.checkToken("own"), tokens.ErrRevoked)
			require.NoError(t, h.checkToken("new"))
		})
	}
}

func TestRevokedTokenOfFormatVersion3IsRefusedByItsPublisherAfterARotation(t *testing.T) {
	for isRevoked, expected := range map[bool]error{false: nil, true: tokens.ErrRevoked} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.storeTokenOfFormatVersion3(2, isRevoked)
			h.revokeKey()
			own := signRecord(t, 2, testKey)
			h.config.NodeID, h.config.PrivateKey, h.operatorToken = own.NodeID, newKey(2), newOperatorCredential("standby")
			require.NoError(t, h.openPublisher())
			time.Sleep(time.Second)
			h.injectEvent(core.DirectoryChanged{Directory: membership.NewDirectory([]*membership.Record{signRecord(t, 1, testKey), own})})
			h.startTerm()
			time.Sleep(time.Second / 10)
			require.True(t, h.getStatus().IsReady)
			id := h.GetTokens().GetOwnToken(&h.config, h.operatorToken).GetID()
			submission := h.startRequest(t.Context(), publisher.Request{TokenID: id}, []byte{1})
			require.ErrorIs(t, h.changeToken(tokens.Change{Name: "rollup", Hash: round.Hash{1}, RequesterID: id}), expected)
			require.ErrorIs(t, (<-submission).err, expected)
		})
	}
}

func TestAnnouncementUnderARevokedKeyMakesNoTokenUnknown(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startWithStandby("standby")
		own, standby := signRecord(t, 1, testKey), signRecord(t, 2, testKey)
		h.inspectMachine(func(*core.Context, *publishing.Publisher) {
			h.config.PublisherPrivateKey, h.config.EarlierConfigurations = newKey(9), []round.Configuration{{IsRevoked: true}}
		})
		for _, record := range []*membership.Record{standby.ApplyRevocation(h.config.Parameters), standby} {
			h.injectEvent(core.DirectoryChanged{Directory: membership.NewDirectory([]*membership.Record{own, record})})
			require.ErrorIs(t, h.checkToken("standby"), tokens.ErrSuspended)
		}
	})
}

// Without an age, the leader has the same inputs whether the disconnected standby replaced its token before or after the revocation.
func TestRevocationOfDefaultCoversAnUnannouncedReplacement(t *testing.T) {
	errs := map[string]error{}
	for _, secret := range []string{"earlier", "later"} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startWithStandby("first")
			h.startWithStandby("")
			require.NoError(t, h.changeToken(tokens.Change{Name: round.DefaultNamespace}))
			h.startWithStandby(secret)
			errs[secret] = h.checkToken(secret)
		})
	}
	require.NoError(t, errs["later"])
	knownbug.ExpectFailure(t, "S32", func(t testing.TB) { require.ErrorIs(t, errs["earlier"], tokens.ErrRevoked) })
}

func TestRevocationOfDefaultCoversAReplacementByItsAge(t *testing.T) {
	for offset, expected := range map[time.Duration]error{-3 * time.Second: tokens.ErrRevoked, time.Second: nil} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startWithStandby("first")
			storedAt := time.Now().Add(offset)
			require.NoError(t, h.changeToken(tokens.Change{Name: round.DefaultNamespace}))
			h.startWithStandby("")
			standby := signRecord(t, 2, testKey).NodeID
			h.injectEvent(core.PeerConnected{Peer: standby})
			h.announceTokenWithAge(standby, "second", time.Since(storedAt))
			time.Sleep(2 * interval)
			require.ErrorIs(t, h.checkToken("second"), expected)
			h.startWithStandby("third")
			require.NoError(t, h.checkToken("third"))
		})
	}
}
