package legacy_test

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/argon2"
	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens/legacy"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

const ownSecret, operatorDomain = "K7QJ2MZX4WHC6TNB3RVF5YDPGL", "colonnade/operator-token/v1"

var (
	ownID, otherID = identity.NodeID{1}, identity.NodeID{2}
	publisherKey   = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

// network is a chain of an earlier release, and the disk of the publisher that imports.
type network struct {
	headers    []*round.Header
	metadata   []*wire.RoundMetadata
	unreadable []round.Number
	floor      round.Number
	// isUnsealed is set for release 0.3.0, whose rounds have no metadata.
	isUnsealed bool
	leader     identity.NodeID
	publishers []*membership.Record
	stored     *wire.TokenList
	// otherStored is nil, or the answer of the publisher otherID.
	otherStored *wire.TokenList
}

func (n *network) GetFloorRound() round.Number { return n.floor }

func (n *network) ReadHeaders(_ round.ID, _ round.Number, onFinished func([]*round.Header)) {
	onFinished(n.headers)
}

func (n *network) ReadMetadata(header *round.Header, onFinished func(*wire.RoundMetadata, error)) {
	if slices.Contains(n.unreadable, header.Number) {
		onFinished(nil, errors.New("no member has it"))
	} else {
		onFinished(n.metadata[header.Number-1], nil)
	}
}

// addRound adds a round whose metadata has entries, and says that the table starts in round 1.
func (n *network) addRound(entries ...*wire.TokenEntry) *network {
	number := len(n.headers) + 1
	header := &round.Header{ID: round.ID{Number: round.Number(number), Hash: round.Hash{byte(number)}}, ParentHash: round.Hash{byte(number - 1)}, IndexBytes: 1}
	header.Term.Publisher = round.Hash(n.leader)
	n.headers, n.metadata = append(n.headers, header), append(n.metadata, &wire.RoundMetadata{Tokens: entries, FirstTokenRound: 1})
	return n
}

// storeTable stores entries as release 0.5.0 does after round number.
func (n *network) storeTable(number round.Number, entries ...*wire.TokenEntry) *network {
	hash := round.Hash{byte(number)}
	n.stored = &wire.TokenList{Entries: entries, Round: number, CheckpointRound: number, CheckpointHeaderHash: hash[:]}
	return n
}

func (n *network) readImport(t *testing.T) (result tokens.Import) {
	disk := storetest.NewMemory()
	if n.stored != nil {
		encoded, err := proto.Marshal(n.stored)
		require.NoError(t, errors.Join(err, disk.WriteState("publisher-tokens", encoded)))
	}
	committed := &checkpoint.Checkpoint{Contents: checkpoint.Contents{Round: n.headers[len(n.headers)-1].ID, FirstRound: 1, FirstSealedRound: 1}}
	if n.isUnsealed {
		committed.FirstSealedRound = committed.Round.Number + 1
	}
	context := core.NewContext(&core.Config{NodeID: ownID, PublisherPrivateKey: publisherKey}, core.InitialState{Directory: membership.NewDirectory(n.publishers)})
	isFinished := false
	importer := legacy.NewImporter(context, n)
	if n.otherStored != nil {
		context.Step(core.Clock{}, core.PeerConnected{Peer: otherID})
	}
	context.After(0, func() {
		importer.ReadImport(committed, ownSecret, func(read tokens.Import) { result, isFinished = read, true })
		if n.otherStored != nil {
			encoded, err := proto.Marshal(n.otherStored)
			require.NoError(t, err)
			importer.HandleEvent(core.MessageReceived{Peer: otherID, Message: &wire.EarlierTokensReply{Table: encoded}})
		}
	})
	for events := []core.Event{core.TimerExpired{}}; len(events) > 0; events = events[1:] {
		for _, action := range context.Step(core.Clock{}, events[0]) {
			if job, isJob := action.(core.RunJob); isJob {
				job.Job.Run(core.Resources{Store: disk})
				events = append(events, core.JobFinished{ID: job.ID})
			}
		}
	}
	require.True(t, isFinished)
	return result
}

// newEntry returns a token of the name secret[:1]. changedAt is 0 for a release before 0.5.0.
func newEntry(secret string, isRevoked bool, createdAt int64, changedAt round.Number) *wire.TokenEntry {
	hash := tokens.HashSecret(secret)
	return &wire.TokenEntry{Name: secret[:1], Hash: hash[:], IsRevoked: isRevoked, CreatedAtUnixSeconds: createdAt, ChangedAtRound: changedAt}
}

func TestImportHasEveryRevocationOrIsInDoubt(t *testing.T) {
	valid, revoked, other := newEntry("a", false, 1, 1), newEntry("a", true, 1, 2), newEntry("b", false, 1, 1)
	newChain := func() *network { return (&network{leader: ownID}).addRound(valid, other).addRound(revoked).addRound() }
	change := func(n *network, apply func(*network)) *network {
		apply(n)
		return n
	}
	loseRevocation := func(n *network) { n.unreadable = []round.Number{2} }
	standby := []*membership.Record{{NodeID: otherID, IsPublisher: true}}
	for name, test := range map[string]struct {
		*network
		validSecrets []string
		doubt        string
	}{
		"empty disk":                {newChain(), []string{"b"}, ""},
		"old disk":                  {newChain().storeTable(1, valid, other), []string{"b"}, ""},
		"lost round, current disk":  {change(newChain().storeTable(3, revoked, other), loseRevocation), []string{"b"}, ""},
		"lost round, old disk":      {change(newChain().storeTable(1, valid, other), loseRevocation), []string{"a", "b"}, "round 2"},
		"expired round, empty disk": {change(newChain(), func(n *network) { n.floor = 3 }), nil, "round 2"},
		"lost round, disk of 0.4.0": {change(newChain(), func(n *network) {
			loseRevocation(n)
			n.stored = &wire.TokenList{Entries: []*wire.TokenEntry{revoked, other}, Round: 3}
		}), []string{"b"}, ""},
		"lost round, disk of given-up rounds": {change(newChain().storeTable(9, valid), loseRevocation), []string{"a", "b"}, "round 2"},
		"token of a given-up round":           {newChain().storeTable(9, newEntry("c", false, 1, 9), newEntry("b", true, 1, 9)), nil, ""},
		"token older than its name's revocation": {
			newChain().storeTable(3, newEntry("a1", false, 5, 1), revoked, newEntry("a2", false, 0, 3)), []string{"a2"}, "",
		},
		"another leader":           {change(newChain(), func(n *network) { n.leader = otherID }).addRound(), []string{"b"}, "led before the upgrade"},
		"unfinished upgrade":       {change(newChain(), func(n *network) { n.metadata[2].AwaitedPublisher = otherID[:] }), []string{"b"}, "may have revocations"},
		"0.3.0 with one publisher": {change(newChain(), func(n *network) { n.isUnsealed, n.stored = true, &wire.TokenList{Entries: []*wire.TokenEntry{valid}} }), []string{"a"}, ""},
		"0.3.0 with a standby": {change(newChain(), func(n *network) {
			n.isUnsealed, n.publishers, n.stored = true, standby, &wire.TokenList{Entries: []*wire.TokenEntry{valid}}
		}), []string{"a"}, "has not sent them"},
		"0.3.0, empty disk, silent standby": {change(newChain(), func(n *network) { n.isUnsealed, n.publishers = true, standby }), nil, "has not sent them"},
		"0.3.0, old disk, intact standby": {change(newChain(), func(n *network) {
			n.isUnsealed, n.publishers, n.stored = true, standby, &wire.TokenList{Entries: []*wire.TokenEntry{valid}}
			n.otherStored = &wire.TokenList{Entries: []*wire.TokenEntry{revoked, other}}
		}), []string{"b"}, "may have lost revocations"},
		"0.3.0 without customers": {change(newChain(), func(n *network) { n.isUnsealed, n.publishers, n.otherStored = true, standby, &wire.TokenList{} }), nil, ""},
	} {
		t.Run(name, func(t *testing.T) {
			result := test.readImport(t)
			var validSecrets []string
			for _, secret := range []string{"a", "a1", "a2", "b", "c"} {
				if _, err := tokens.NewTable(result.Customers...).FindToken(tokens.NewCredential(round.Hash{}, secret)); err == nil {
					validSecrets = append(validSecrets, secret)
				}
			}
			require.Equal(t, test.validSecrets, validSecrets)
			require.Equal(t, test.doubt == "", result.Doubt == "", result.Doubt)
			require.Contains(t, result.Doubt, test.doubt)
		})
	}
}

func newKeyedEntry(key ed25519.PrivateKey, publisher identity.NodeID, isRevoked bool) *wire.TokenEntry {
	digest := hmac.New(sha256.New, key)
	digest.Write([]byte(operatorDomain + ownSecret))
	return &wire.TokenEntry{Name: round.DefaultNamespace, Hash: digest.Sum(nil), Publisher: publisher[:], IsRevoked: isRevoked}
}

func TestOwnTokenIsImportedOnlyIfItCannotBeARevokedOne(t *testing.T) {
	verifier := argon2.IDKey([]byte(ownSecret), append([]byte(operatorDomain), make([]byte, len(round.Hash{}))...), 2, 19<<10, 1, sha256.Size)
	newHashedEntry := func(publisher identity.NodeID, isRevoked bool) *wire.TokenEntry {
		hash := sha256.Sum256(slices.Concat(verifier, publisher[:]))
		for index := range publisher {
			publisher[index] ^= 0xff
		}
		return &wire.TokenEntry{Name: round.DefaultNamespace, Hash: hash[:], Publisher: publisher[:], IsRevoked: isRevoked}
	}
	underEarlierKey := newKeyedEntry(ed25519.PrivateKey("earlier"), ownID, true)
	for name, test := range map[string]struct {
		entries   []*wire.TokenEntry
		isRevoked bool
	}{
		"no entry":                         {},
		"valid in 0.4.0 after a rotation":  {entries: []*wire.TokenEntry{underEarlierKey, newKeyedEntry(publisherKey, ownID, false)}},
		"valid in 0.5.0 after a rotation":  {entries: []*wire.TokenEntry{underEarlierKey, newHashedEntry(ownID, false)}},
		"shared with a removed publisher":  {entries: []*wire.TokenEntry{newKeyedEntry(publisherKey, otherID, true), newHashedEntry(otherID, true), newHashedEntry(ownID, false)}},
		"revoked in 0.4.0":                 {[]*wire.TokenEntry{newKeyedEntry(publisherKey, otherID, true)}, true},
		"revoked in 0.5.0":                 {[]*wire.TokenEntry{newHashedEntry(otherID, true)}, true},
		"revoked during a rollback":        {[]*wire.TokenEntry{newKeyedEntry(publisherKey, ownID, true), newHashedEntry(ownID, false)}, true},
		"revoked under a key that is lost": {[]*wire.TokenEntry{underEarlierKey}, true},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.isRevoked, (&network{leader: ownID}).addRound(test.entries...).readImport(t).IsOwnRevoked)
		})
	}
}
