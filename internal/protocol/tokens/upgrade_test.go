package tokens

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/custody"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// mixedNetwork has two publishers, each of which can act as this release or as 81e0f60.
type mixedNetwork struct {
	configs   [2]*core.Config
	secrets   [2]string
	directory *membership.Directory
	entries   []*wire.TokenEntry
}

func newMixedNetwork(t *testing.T) *mixedNetwork {
	newKey := func(seed int) ed25519.PrivateKey {
		return ed25519.NewKeyFromSeed(slices.Repeat([]byte{byte(seed)}, ed25519.SeedSize))
	}
	n, publisherKey := &mixedNetwork{secrets: [2]string{"first", "second"}}, newKey(9)
	var records []*membership.Record
	for index := range n.configs {
		key := newKey(index)
		record, err := membership.NewRecord(identity.GetPublicKey(key), nil, 1, custody.NewHistory(round.ColumnCount)).Sign(round.Hash{}, key, publisherKey)
		require.NoError(t, err)
		records = append(records, record)
		n.configs[index] = &core.Config{NodeID: record.NodeID, PrivateKey: key, PublisherPrivateKey: publisherKey}
	}
	n.directory = membership.NewDirectory(records)
	return n
}

const generatedSecret = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"

// newHashedCredential uses SHA-256 in place of the slow HashOperatorSecret.
func newHashedCredential(secret string) Credential {
	return Credential{Secret: secret, OperatorHash: HashSecret(secret)}
}

func (n *mixedNetwork) newKeeper(index int) *Keeper {
	context := core.NewContext(n.configs[index], core.InitialState{Directory: n.directory})
	return NewKeeper(context, DecodeEntries(n.entries), Position{}, newHashedCredential(n.secrets[index]), func() *membership.Registry { return nil })
}

func (n *mixedNetwork) getKeyedHash(secret string) []byte {
	hash := Credential{Secret: secret}.computeHMAC(n.configs[0].PublisherPrivateKey)
	return hash[:]
}

func (n *mixedNetwork) findEntry(hash []byte) *wire.TokenEntry {
	for _, entry := range n.entries {
		if slices.Equal(entry.Hash, hash) {
			return entry
		}
	}
	return nil
}

// runUpgradedTerm lets publisher 1 record the tokens, as this release.
func (n *mixedNetwork) runUpgradedTerm(isStandbyUpgraded bool) {
	leader, announcement := n.newKeeper(1), &wire.OperatorToken{Hash: n.getKeyedHash(n.secrets[0])}
	if isStandbyUpgraded {
		announcement = n.newKeeper(0).newAnnouncement()
	}
	leader.HandleEvent(core.MessageReceived{Peer: n.configs[0].NodeID, Message: announcement})
	n.entries = leader.table.mergeTable(leader.listOperatorChanges()).EncodeEntries()
}

// runOldTerm lets publisher 0 record the tokens, by the rule of 81e0f60.
func (n *mixedNetwork) runOldTerm() {
	for index, hash := range [][]byte{n.getKeyedHash(n.secrets[0]), n.newKeeper(1).newAnnouncement().Hash} {
		publisher := n.configs[index].NodeID[:]
		for _, entry := range n.entries {
			entry.IsRevoked = entry.IsRevoked || slices.Equal(entry.Publisher, publisher) && !slices.Equal(entry.Hash, hash)
		}
		if n.findEntry(hash) == nil {
			n.entries = append(n.entries, &wire.TokenEntry{Name: round.DefaultNamespace, Hash: hash, Publisher: publisher})
		}
	}
}

// checkSecret returns whether 81e0f60 admits secret, and whether this release does on each publisher.
func (n *mixedNetwork) checkSecret(secret string) (isAdmitted [3]bool) {
	entry := n.findEntry(n.getKeyedHash(secret))
	isAdmitted[0] = entry != nil && !entry.IsRevoked
	for index := range n.configs {
		_, err := n.newKeeper(index).FindToken(newHashedCredential(secret))
		isAdmitted[index+1] = err == nil
	}
	return isAdmitted
}

var admittedByAll, admittedByNone = [3]bool{true, true, true}, [3]bool{}

func TestOperatorTokensWorkWhileBothReleasesLeadInTurn(t *testing.T) {
	for _, isRollback := range []bool{false, true} {
		n := newMixedNetwork(t)
		if isRollback {
			n.runUpgradedTerm(true)
		}
		for range 2 {
			for _, runTerm := range []func(){func() { n.runUpgradedTerm(false) }, n.runOldTerm} {
				runTerm()
				require.Equal(t, admittedByAll, n.checkSecret("first"))
				require.Equal(t, admittedByAll, n.checkSecret("second"))
			}
		}
	}
}

func TestOperatorTokenIsReplacedUnderALeaderOfTheOtherRelease(t *testing.T) {
	for index := range 2 {
		n := newMixedNetwork(t)
		n.runUpgradedTerm(true)
		n.runOldTerm()
		replaced := n.secrets[index]
		n.secrets[index] = "replacement"
		if index == 0 {
			n.runUpgradedTerm(false)
		} else {
			n.runOldTerm()
		}
		require.Equal(t, admittedByNone, n.checkSecret(replaced))
		require.Equal(t, admittedByAll, n.checkSecret("replacement"))
	}
}

func TestOperatorTokenIsReplacedInTheRestartOfARollback(t *testing.T) {
	for _, isLeaderUpgraded := range []bool{false, true} {
		n := newMixedNetwork(t)
		n.secrets[0] = generatedSecret
		n.runUpgradedTerm(true)
		n.secrets[0] = "replacement"
		if isLeaderUpgraded {
			n.runUpgradedTerm(false)
		} else {
			n.runOldTerm()
		}
		require.Equal(t, admittedByNone, n.checkSecret(generatedSecret))
		require.Equal(t, admittedByAll, n.checkSecret("replacement"))
		require.Equal(t, admittedByAll, n.checkSecret("second"))
	}
}

// Format version 3 has one entry for a shared secret, which names only one of its publishers.
func TestSharedOperatorTokenIsReplacedAfterARollback(t *testing.T) {
	for _, shared := range []string{generatedSecret, "chosen"} {
		for _, replacement := range []string{"replacement", "own replacement"} {
			n := newMixedNetwork(t)
			n.secrets[1] = shared
			n.runUpgradedTerm(true)
			n.secrets[0] = shared
			n.runUpgradedTerm(true)
			n.runUpgradedTerm(false)
			require.Equal(t, admittedByAll, n.checkSecret(shared))
			n.secrets[1] = "replacement"
			n.runUpgradedTerm(false)
			require.Equal(t, [3]bool{false, true, true}, n.checkSecret(shared), "publisher 0 still holds it")
			n.secrets[0] = replacement
			n.runUpgradedTerm(false)
			require.Equal(t, admittedByNone, n.checkSecret(shared))
			require.Equal(t, admittedByAll, n.checkSecret(replacement))
		}
	}
}

func TestSharedOperatorTokenIsReplacedAtBothPublishersInTheRestartOfARollback(t *testing.T) {
	n := newMixedNetwork(t)
	n.secrets[1] = generatedSecret
	n.runUpgradedTerm(true)
	n.secrets[0] = generatedSecret
	n.runUpgradedTerm(true)
	n.secrets = [2]string{"replacement", "replacement"}
	n.runUpgradedTerm(false)
	require.Equal(t, admittedByNone, n.checkSecret(generatedSecret))
}

func TestRollbackRevivesNoRevokedOperatorToken(t *testing.T) {
	n := newMixedNetwork(t)
	n.runUpgradedTerm(true)
	for _, entry := range n.entries {
		entry.IsRevoked = true
	}
	n.runOldTerm()
	require.Equal(t, admittedByNone, n.checkSecret("second"))

	rotatedKey := ed25519.NewKeyFromSeed(slices.Repeat([]byte{8}, ed25519.SeedSize))
	n.findEntry(n.getKeyedHash("first")).IsRevoked = true
	for _, config := range n.configs {
		config.PublisherPrivateKey, config.EarlierConfigurations = rotatedKey, []round.Configuration{{IsRevoked: true}}
	}
	n.runUpgradedTerm(false)
	require.Equal(t, admittedByNone, n.checkSecret("first"))
}
