package publisher_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/custody"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/publisher"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

func newKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{seed}, ed25519.SeedSize))
}

// signRecord returns the record of node index. publisherKey is nil for a member.
func signRecord(t testing.TB, index byte, publisherKey ed25519.PrivateKey) *membership.Record {
	key := newKey(index)
	record, err := membership.NewRecord(identity.GetPublicKey(key), nil, 1, custody.NewHistory(round.ColumnCount)).Sign(testParameters.NetworkID, key, publisherKey)
	require.NoError(t, err)
	return record
}

// startWithRecords restarts h as node 1 with the operator token "own".
func (h *host) startWithRecords(records ...*membership.Record) {
	h.stop()
	h.initial.Directory = membership.NewDirectory(records)
	h.config.NodeID, h.config.PrivateKey, h.operatorToken = signRecord(h.network.t, 1, nil).NodeID, newKey(1), newOperatorCredential("own")
	h.startPublisher()
}

// startWithStandby starts h with the operator token "own", beside a standby that announces standbySecret unless that is empty.
func (h *host) startWithStandby(standbySecret string) {
	own, standby := signRecord(h.network.t, 1, testKey), signRecord(h.network.t, 2, testKey)
	h.startWithRecords(own, standby)
	if standbySecret != "" {
		h.injectEvent(core.PeerConnected{Peer: standby.NodeID})
		h.announceToken(standby.NodeID, standbySecret)
	}
	time.Sleep(interval + 2*time.Second)
}

// rotateKey stops h, and returns a stopped successor with another publisher key.
func (h *host) rotateKey(seed byte) *host {
	h.stop()
	h = h.newSuccessor()
	h.config.PublisherPrivateKey, h.config.PublisherKey = newKey(seed), identity.GetPublicKey(newKey(seed))
	return h
}

func TestOperatorTokenKeepsItsStateAcrossAKeyRotation(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startWithStandby(generatedSecret)
		h = h.rotateKey(8)
		h.startWithStandby("")
		whileStopped := h.checkToken(generatedSecret)
		require.NoError(t, h.changeToken(tokens.Change{Name: round.DefaultNamespace}))
		h = h.rotateKey(9)
		h.startWithStandby(generatedSecret)
		require.Equal(t, []error{nil, tokens.ErrRevoked}, []error{whileStopped, h.checkToken(generatedSecret)})
	})
}

func TestChosenOperatorTokenKeepsItsStateOnceItsPublisherReturnsAfterAKeyRotation(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startWithStandby("standby")
		for _, seed := range []byte{7, 8} {
			h = h.rotateKey(seed)
			h.startWithStandby("")
			h.startWithStandby("standby")
			require.NoError(t, errors.Join(h.checkToken("own"), h.checkToken("standby")))
		}
		require.NoError(t, h.changeToken(tokens.Change{Name: round.DefaultNamespace}))
		h = h.rotateKey(9)
		h.startWithStandby("standby")
		require.Equal(t, []error{tokens.ErrRevoked, tokens.ErrRevoked}, []error{h.checkToken("own"), h.checkToken("standby")})
	})
}

// startWithSilentStandby starts h while the standby is down. Its record has the revoked key if h has a rotated one.
func (h *host) startWithSilentStandby() {
	own, standby := signRecord(h.network.t, 1, testKey), signRecord(h.network.t, 2, testKey)
	h.startWithRecords(own, standby.ApplyRevocation(h.config.Parameters))
	time.Sleep(interval + 2*time.Second)
}

// After a rotation nobody can check an HMAC under the old key, so a secret that may have one is not called unknown.
func TestTokenOfAStoppedPublisherIsNotRefusedForGoodAfterARotation(t *testing.T) {
	const otherGeneratedSecret = "AAAAAAAAAAAAAAAAAAAAAAAAAA"
	for name, test := range map[string]struct {
		secret                      string
		otherChosen, otherGenerated error
	}{
		"generated":        {generatedSecret, tokens.ErrUnknown, tokens.ErrUnknown},
		"chosen":           {"standby", tokens.ErrSuspended, tokens.ErrUnknown},
		"format version 3": {"standby", tokens.ErrSuspended, tokens.ErrSuspended},
	} {
		t.Run(name, func(t *testing.T) {
			runOnHost(t, func(t *testing.T, h *host) {
				if name == "format version 3" {
					h.storeTokenOfFormatVersion3(2, false)
				} else {
					h.startWithStandby(test.secret)
				}
				h.revokeKey()
				h.startWithSilentStandby()
				require.ErrorIs(t, h.checkToken(test.secret), tokens.ErrSuspended)
				require.ErrorIs(t, h.checkToken("other"), test.otherChosen)
				require.ErrorIs(t, h.checkToken(otherGeneratedSecret), test.otherGenerated)

				own, standby := signRecord(t, 1, testKey), signRecord(t, 2, testKey)
				h.injectEvent(core.DirectoryChanged{Directory: membership.NewDirectory([]*membership.Record{own, standby})})
				h.injectEvent(core.PeerConnected{Peer: standby.NodeID})
				h.announceToken(standby.NodeID, test.secret)
				require.NotErrorIs(t, h.checkToken(test.secret), tokens.ErrUnknown, "before the commit of its entry")
				time.Sleep(2 * interval)
				require.NoError(t, h.checkToken(test.secret))
				require.ErrorIs(t, h.checkToken("other"), tokens.ErrUnknown)
			})
		})
	}
}

// Node 2 is the operator's standby in W38, and a member with a leaked key in S26. No input of the publisher says which.
func TestTokenOfAStoppedPublisherIsAdmittedAfterARotation(t *testing.T) {
	var err error
	runOnHost(t, func(t *testing.T, h *host) {
		h.startWithStandby(generatedSecret)
		h.revokeKey()
		h.startWithSilentStandby()
		err = h.checkToken(generatedSecret)
		require.ErrorIs(t, err, tokens.ErrSuspended, "S26")
	})
	knownbug.ExpectFailure(t, "W38", func(t testing.TB) { require.NoError(t, err) })
}

func TestRemovedPublisherLeavesItsTokenToItsSuccessor(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		successor := signRecord(t, 3, testKey)
		h.startWithStandby("")
		registry, err := membership.SignRegistry(testKey, testParameters.NetworkID, 1, []membership.Member{{NodeID: successor.NodeID}})
		require.NoError(t, err)
		h.inspectMachine(func(*core.Context, *publishing.Publisher) { h.network.registry = registry })
		h.injectEvent(core.DirectoryChanged{Directory: membership.NewDirectory(nil)})
		time.Sleep(2 * interval)
		h.stop()
		h = h.newSuccessor()
		h.initial.Directory = membership.NewDirectory([]*membership.Record{successor})
		h.config.NodeID, h.config.PrivateKey, h.operatorToken = successor.NodeID, newKey(3), newOperatorCredential("own")
		h.startPublisher()
		time.Sleep(2 * interval)
		require.NoError(t, h.checkToken("own"))
	})
}

// Whoever lacks the keys cannot test a guess, since no part of the entry but the node ID is independent of them.
func TestEntryOfAChosenOperatorTokenDependsOnPrivateKeys(t *testing.T) {
	var hashes []round.Hash
	for _, seed := range []byte{1, 2} {
		config := &core.Config{Parameters: testParameters, PrivateKey: newKey(seed), PublisherPrivateKey: newKey(10 + seed)}
		hashes = append(hashes, tokens.Table{}.GetOwnToken(config, newOperatorCredential("correct horse battery")).Hash)
	}
	for offset := 0; offset < 28; offset += 4 {
		require.NotEqual(t, hashes[0][offset:offset+4], hashes[1][offset:offset+4])
	}
}

func TestFormerPublisherLosesItsOperatorToken(t *testing.T) {
	own, standby := signRecord(t, 1, testKey), signRecord(t, 2, testKey)
	registry, err := membership.SignRegistry(testKey, testParameters.NetworkID, 1, []membership.Member{{NodeID: own.NodeID}})
	require.NoError(t, err)
	rotated := round.Parameters{EarlierConfigurations: []round.Configuration{{IsRevoked: true}}}
	for name, test := range map[string]struct {
		secret   string
		records  []*membership.Record
		registry *membership.Registry
		expected error
	}{
		"it is a member":        {secret: "standby", records: []*membership.Record{own, signRecord(t, 2, nil)}, expected: tokens.ErrRevoked},
		"it is not registered":  {secret: "standby", records: []*membership.Record{own}, registry: registry, expected: tokens.ErrRevoked},
		"its record is missing": {secret: "standby", records: []*membership.Record{own}},
		"its key is revoked":    {secret: "standby", records: []*membership.Record{own, standby.ApplyRevocation(rotated)}},
		"the token is shared":   {secret: "own", records: []*membership.Record{own}, registry: registry},
	} {
		t.Run(name, func(t *testing.T) {
			runOnHost(t, func(t *testing.T, h *host) {
				h.network.registry = test.registry
				h.startWithStandby(test.secret)
				require.NoError(t, h.checkToken(test.secret))
				h.injectEvent(core.DirectoryChanged{Directory: membership.NewDirectory(test.records)})
				time.Sleep(interval)
				require.ErrorIs(t, h.checkToken(test.secret), test.expected)
			})
		})
	}
}

func TestRestoredTokenFileAdmitsNothingThatTheChainHasRevoked(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startWithStandby("")
		require.NoError(t, h.changeToken(tokens.Change{Name: round.DefaultNamespace}))
		h.stop()
		restored := h.newSuccessor()
		restored.operatorToken = h.operatorToken
		require.NoError(t, restored.openPublisher())
		stale := restored.GetTokens().GetOwnToken(&restored.config, restored.operatorToken)
		require.False(t, stale.IsRevoked)
		submission := restored.startRequest(t.Context(), publisher.Request{TokenID: stale.GetID()}, []byte{1})
		restored.startTerm()
		require.ErrorIs(t, (<-submission).err, tokens.ErrRevoked)
		require.ErrorIs(t, restored.changeToken(tokens.Change{Name: "intruder", Hash: round.Hash{1}, RequesterID: stale.GetID()}), tokens.ErrRevoked)
	})
}

// storeTokenOfFormatVersion3 stores the secret "standby" as the token of node index.
func (h *host) storeTokenOfFormatVersion3(index byte, isRevoked bool) {
	h.storeToken(tokens.Token{
		Name: round.DefaultNamespace, Hash: h.getKeyedHash("standby"), IsRevoked: isRevoked, Publisher: signRecord(h.network.t, index, nil).NodeID,
	})
}

func (h *host) storeToken(table ...tokens.Token) {
	t := h.network.t
	encoded, err := proto.Marshal(&wire.TokenList{Entries: tokens.Table(table).EncodeEntries()})
	require.NoError(t, err)
	require.NoError(t, h.openPublisher())
	require.NoError(t, h.disk.WriteState("publisher-tokens", encoded))
}

// revokeKey stops h, and gives it another publisher key in a configuration that revokes the first.
func (h *host) revokeKey() {
	h.stop()
	h.config.PublisherPrivateKey, h.config.EarlierConfigurations = newKey(9), []round.Configuration{{IsRevoked: true}}
	h.config.PublisherKey, h.network.term.Configuration = identity.GetPublicKey(newKey(9)), 1
}

// startAfterUpgradeAndRotation starts h with another publisher key, and the standby announces "standby" for the first time.
func (h *host) startAfterUpgradeAndRotation() {
	h.revokeKey()
	h.startWithStandby("standby")
}

func TestTokenOfFormatVersion3KeepsItsStateIfItsPublisherReturnsAfterARotation(t *testing.T) {
	for isRevoked, expected := range map[bool]error{false: nil, true: tokens.ErrRevoked} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.storeTokenOfFormatVersion3(2, isRevoked)
			h.startAfterUpgradeAndRotation()
			require.ErrorIs(t, h.checkToken("standby"), expected)
			h.startWithStandby("replacement")
			require.NoError(t, errors.Join(h.checkToken("own"), h.checkToken("replacement")))
		})
	}
}

// Format version 3 has one entry for a shared secret, which names only one of its publishers.
func TestSharedTokenOfFormatVersion3StaysRevokedAfterARotation(t *testing.T) {
	for _, isRotatedFirst := range []bool{false, true} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.storeTokenOfFormatVersion3(3, true)
			if isRotatedFirst {
				h.revokeKey()
			}
			h.startWithSilentStandby()
			h.startAfterUpgradeAndRotation()
			require.ErrorIs(t, h.checkToken("standby"), tokens.ErrRevoked)
			h.startWithStandby("replacement")
			require.NoError(t, errors.Join(h.checkToken("own"), h.checkToken("replacement")))
		})
	}
}

// The table cannot tell the two secrets apart: it has an HMAC of one of them, under a key that no node has.
func TestRevokedTokenOfFormatVersion3StaysRevokedOnANewNodeAfterARotation(t *testing.T) {
	errs := map[string]error{}
	for _, secret := range []string{"standby", "new"} {
		runOnHost(t, func(_ *testing.T, h *host) {
			h.storeTokenOfFormatVersion3(3, true)
			h.revokeKey()
			h.startWithStandby(secret)
			errs[secret] = h.checkToken(secret)
		})
	}
	require.NoError(t, errs["new"])
	knownbug.ExpectFailure(t, "S3", func(t testing.TB) { require.ErrorIs(t, errs["standby"], tokens.ErrRevoked) })
}

func TestOperatorTokensOfFormatVersion3KeepTheirState(t *testing.T) {
	for isRevoked, expected := range map[bool]error{false: nil, true: tokens.ErrRevoked} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.storeTokenOfFormatVersion3(2, isRevoked)
			for _, announced := range []string{"", "standby"} {
				h.startWithStandby(announced)
				require.ErrorIs(t, h.checkToken("standby"), expected)
			}
			h.stop()
			h.config.PublisherPrivateKey = newKey(9)
			h.startWithStandby("standby")
			require.ErrorIs(t, h.checkToken("standby"), expected, "after a key rotation")
		})
	}
}

// A member that has used a leaked key looks like a standby that is down.
func TestOperatorTokenIsSuspendedUntilItsPublisherHasTheRotatedKey(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startWithStandby("standby")
		h.startAfterUpgradeAndRotation()
		own, standby := signRecord(t, 1, testKey), signRecord(t, 2, testKey)
		for _, records := range [][]*membership.Record{{own}, {own, standby.ApplyRevocation(h.config.Parameters)}} {
			h.injectEvent(core.DirectoryChanged{Directory: membership.NewDirectory(records)})
			err := h.checkToken("standby")
			require.ErrorIs(t, err, tokens.ErrSuspended)
			require.ErrorIs(t, err, publishing.ErrNotReady)
		}
		h.injectEvent(core.DirectoryChanged{Directory: membership.NewDirectory([]*membership.Record{own, standby})})
		require.NoError(t, h.checkToken("standby"))
	})
}

func TestRevocationCoversTheTokenOfASolePublisher(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		runOnHost(t, func(t *testing.T, h *host) {
			startAlone := func(index byte, secret string) {
				h.stop()
				h = h.newSuccessor()
				record := signRecord(t, index, testKey)
				h.initial.Directory = membership.NewDirectory([]*membership.Record{record})
				h.config.NodeID, h.config.PrivateKey, h.operatorToken = record.NodeID, newKey(index), newOperatorCredential(secret)
				h.startPublisher()
				time.Sleep(interval + 2*time.Second)
			}
			startAlone(1, generatedSecret)
			if isReplaced {
				startAlone(2, "successor")
			}
			require.NoError(t, h.changeToken(tokens.Change{Name: round.DefaultNamespace}))
			startAlone(1, generatedSecret)
			require.ErrorIs(t, h.checkToken(generatedSecret), tokens.ErrRevoked)
		})
	}
}

func TestRevocationOfDefaultFailsIfTheTableHasNoRoomForAnOperatorsToken(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		table, standby := make(tokens.Table, 1024), signRecord(t, 2, testKey).NodeID
		for index := range table {
			table[index] = tokens.Token{Name: round.DefaultNamespace, Hash: h.getKeyedHash(strconv.Itoa(index)), IsRevoked: index > 0, Publisher: standby}
		}
		h.storeToken(table...)
		h.startWithStandby("")
		require.NoError(t, h.checkToken("0"))
		require.ErrorIs(t, h.changeToken(tokens.Change{Name: round.DefaultNamespace}), tokens.ErrTooMany)
		require.ErrorIs(t, h.checkToken("0"), tokens.ErrRevoked)
	})
}
