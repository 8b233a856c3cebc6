package publisher_test

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cobalt-relay/colonnade/internal/custody"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// In these tests, the secret of a token is its name.

func (h *host) changeToken(change tokens.Change) error {
	finished := make(chan error, 1)
	h.injectEvent(publishing.TokenChangeRequested{Change: change, OnFinished: func(err error) { finished <- err }})
	return <-finished
}

func (h *host) createToken(name string) {
	require.NoError(h.network.t, h.changeToken(tokens.Change{Name: name, Hash: tokens.HashSecret(name)}))
}

func newOperatorCredential(secret string) tokens.Credential {
	return tokens.Credential{Secret: secret, OperatorHash: tokens.HashOperatorSecret(testParameters.NetworkID, secret)}
}

func (h *host) queryToken(query *publishing.TokenQuery) (err error) {
	h.inspectMachine(func(_ *core.Context, component *publishing.Publisher) { _, err = component.FindToken(query) })
	return err
}

func (h *host) checkToken(secret string) error {
	err := h.queryToken(&publishing.TokenQuery{Credential: tokens.Credential{Secret: secret}})
	if errors.Is(err, tokens.ErrOperatorHashRequired) {
		return h.queryToken(&publishing.TokenQuery{Credential: newOperatorCredential(secret)})
	}
	return err
}

// generatedSecret has the form of the secrets that nodes generate.
const generatedSecret = "K7QJ2MZX4WHC6TNB3RVF5YDPGL"

func computeHMAC(key []byte, secret string) round.Hash {
	digest := hmac.New(sha256.New, key)
	digest.Write([]byte("colonnade/operator-token/v1" + secret))
	return round.Hash(digest.Sum(nil))
}

func (h *host) getKeyedHash(secret string) round.Hash {
	return computeHMAC(h.config.PublisherPrivateKey, secret)
}

// announceToken passes h the announcement of another publisher's operator token.
func (h *host) announceToken(sender identity.NodeID, secret string) {
	h.announceTokenWithAge(sender, secret, 0)
}

func (h *host) announceTokenWithAge(sender identity.NodeID, secret string, age time.Duration) {
	keyedHash, ownerHash := h.getKeyedHash(secret), computeHMAC(sender[:], secret)
	secretHash := keyedHash
	if secret == generatedSecret {
		secretHash = newOperatorCredential(secret).OperatorHash
	}
	message := &wire.OperatorToken{Hash: keyedHash[:], SecretHash: secretHash[:], OwnerHash: ownerHash[:], AgeSeconds: uint32(age / time.Second)}
	h.injectEvent(core.MessageReceived{Peer: sender, Message: message})
}

// storeTokens stores the tokens "0", "1" and so on in format version 2. The first is revoked.
func (h *host) storeTokens(count int) {
	var list []byte
	for index := range count {
		hash := tokens.HashSecret(fmt.Sprint(index))
		entry := protowire.AppendBytes(append(protowire.AppendString([]byte{0x0a}, fmt.Sprint(index)), 0x12), hash[:])
		list = protowire.AppendBytes(append(list, 0x0a),
			append(entry, 0x18, 1, 0x20, byte(protowire.EncodeBool(index == 0))))
	}
	require.NoError(h.network.t, h.openPublisher())
	require.NoError(h.network.t, h.disk.WriteState("publisher-tokens", list))
}

func TestTokenChangesSurviveEmptyAndOldDisks(t *testing.T) {
	runOnHost(t, func(t *testing.T, old *host) {
		old.startPublisher()
		old.createToken("former")
		active := old.failOver()
		time.Sleep(time.Second)
		require.NoError(t, active.changeToken(tokens.Change{Name: "former"}))
		active.createToken("newcomer")
		active.stop()
		for _, h := range []*host{old, old.newSuccessor()} {
			require.NoError(t, h.openPublisher())
			for _, secret := range []string{"former", "newcomer", "unknown"} {
				require.ErrorIs(t, h.checkToken(secret), publishing.ErrNotReady)
			}
			h.startTerm()
			time.Sleep(time.Second)
			require.ErrorIs(t, h.checkToken("former"), tokens.ErrRevoked)
			require.NoError(t, h.checkToken("newcomer"))
			require.ErrorIs(t, h.checkToken("unknown"), tokens.ErrUnknown)
			h.stop()
		}
	})
}

func TestQueueWithoutItsStoreDoesNotExcuseAnUnreadableRound(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.createToken("rollup")
		h.network.unreadable.Store(h.network.getCheckpoint().Round.Number, true)
		h.publishKeyed("", 1)
		h.stop()
		h = h.copyQueue()
		h.startPublisher()
		time.Sleep(interval)
		require.ErrorIs(t, h.checkToken("rollup"), publishing.ErrNotReady)
		h.network.unreadable.Clear()
		time.Sleep(interval)
		require.NoError(t, h.checkToken("rollup"))
	})
}

func TestTokenChangeTakesAnExtraRoundAndKeepsTheSchedule(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		time.Sleep(2 * time.Second)
		submission, requestedAt := h.startSubmission([]byte{1}), time.Now()
		h.createToken("rollup")
		require.Less(t, time.Since(requestedAt), time.Second)
		require.EqualValues(t, 3, h.requirePublished(submission, []byte{1}).Round.Number)
		headers := h.network.listHeaders()
		require.Equal(t, interval, headers[2].ReleasedAt.Sub(headers[0].ReleasedAt))
	})
}

func TestNoTokenChangeIsConfirmedAndNoTokenRefusedWithoutCommits(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.network.setCertificateDelay(func(header *round.Header) time.Duration {
			return time.Duration(max(header.Number, 2)-2) * never
		})
		h.startPublisher()
		h.createToken("rollup")
		require.ErrorIs(t, h.changeToken(tokens.Change{Name: "rollup"}), tokens.ErrNotCommitted)
		require.ErrorIs(t, h.changeToken(tokens.Change{Name: "rollup"}), tokens.ErrNotCommitted)
		require.ErrorIs(t, h.checkToken("created at a successor"), publishing.ErrNotReady)
	})
}

func TestStoredTableIsWrittenAgainBeforeItExpires(t *testing.T) {
	const tokenCount, retentionRounds = 3000, 24
	for _, isBusy := range []bool{false, true} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.config.RetentionRounds, h.config.Interval = retentionRounds, time.Hour
			h.storeTokens(tokenCount)
			h.startPublisher()
			for index := range byte(2*retentionRounds + 3) {
				if isBusy {
					h.startSubmission(generateContent(index, roundBytes))
				}
				time.Sleep(time.Hour)
			}
			require.Equal(t, !isBusy, slices.Contains(h.network.listRowCounts(), 0))
			h = h.failOver()
			time.Sleep(time.Second)
			require.ErrorIs(t, h.checkToken("0"), tokens.ErrRevoked)
			for index := 1; index < tokenCount; index++ {
				require.NoError(t, h.checkToken(fmt.Sprint(index)), "token %d, isBusy %t", index, isBusy)
			}
		})
	}
}

func TestOperatorTokenWorksAtTheOtherPublisherUntilItIsReplaced(t *testing.T) {
	runOnHost(t, func(t *testing.T, first *host) {
		var records []*membership.Record
		for index := range byte(3) {
			key := append(make([]byte, ed25519.PublicKeySize-1), index)
			records = append(records, membership.NewRecord(key, nil, 1, custody.NewHistory(round.ColumnCount)))
			records[index].IsPublisher = index < 2
		}
		first.initial.Directory = membership.NewDirectory(records)
		second := first.newSuccessor()
		first.config.NodeID, second.config.NodeID = records[0].NodeID, records[1].NodeID
		for _, secret := range []string{"original", "replacement"} {
			first.operatorToken = newOperatorCredential(secret)
			for _, h := range []*host{first, second} {
				first.stop()
				second.stop()
				h.startPublisher()
				time.Sleep(interval + 2*time.Second)
			}
			require.NoError(t, second.checkToken(secret))
		}
		require.ErrorIs(t, second.checkToken("original"), tokens.ErrRevoked)

		// A standby announces its new token.
		second.injectEvent(core.PeerConnected{Peer: first.config.NodeID})
		for _, peer := range []identity.NodeID{records[2].NodeID, {9}} {
			second.injectEvent(core.PeerConnected{Peer: peer})
			second.announceToken(peer, "announced")
		}
		time.Sleep(interval + time.Second)
		require.ErrorIs(t, second.checkToken("announced"), tokens.ErrUnknown, "from a member or a client")
		second.announceToken(first.config.NodeID, "announced")
		time.Sleep(interval + time.Second)
		require.ErrorIs(t, second.checkToken("replacement"), tokens.ErrRevoked)
		require.NoError(t, second.checkToken("announced"))
		require.NoError(t, second.changeToken(tokens.Change{Name: round.DefaultNamespace}))
		require.ErrorIs(t, second.checkToken("announced"), tokens.ErrRevoked)
		second.stop()
		guessable := tokens.HashSecret("original")
		require.NotContains(t, string(slices.Concat(first.network.payloads...)), string(guessable[:]))
	})
}
