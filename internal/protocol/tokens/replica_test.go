package tokens

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

var (
	networkID       = round.Hash{1}
	operator, thief = NewCredential(networkID, "operator"), NewCredential(networkID, "thief")
	// superseded is the token of the reset before the last.
	superseded, reset = NewCredential(networkID, "superseded"), NewCredential(networkID, "reset")
)

func signOperator(signer, next Credential) Entry {
	return signEntry(networkID, signer, Token{Name: round.DefaultNamespace, Hash: next.GetOperatorKey()})
}

func signCustomer(signer Credential, name string, isRevoked bool) Entry {
	return signEntry(networkID, signer, Token{Name: name, Hash: HashSecret(name), IsRevoked: isRevoked, CreatedAt: time.Unix(1, 0)})
}

// voter is a replica whose jobs run at once.
type voter struct {
	*Replica
	disk        *storetest.Memory
	committed   checkpoint.Contents
	isFollowing bool
}

func (v *voter) GetCommittedContents(identity.NodeID, round.Term) (*checkpoint.Contents, bool) {
	return &v.committed, v.isFollowing
}

func (v *voter) handleEvent(event core.Event) {
	for _, action := range v.context.Step(core.Clock{}, event) {
		if job, isJob := action.(core.RunJob); isJob {
			job.Job.Run(core.Resources{Store: v.disk})
			v.handleEvent(core.JobFinished{ID: job.ID})
		}
	}
}

func (v *voter) start() {
	file := &network.File{OperatorKeys: []round.Hash{superseded.GetOperatorKey(), reset.GetOperatorKey()}}
	file.NetworkID = networkID
	context := core.NewContext(&core.Config{Network: file}, core.InitialState{Directory: membership.NewDirectory(nil)})
	v.Replica = NewReplica(context, v)
	context.AddComponents(v.Replica)
	v.handleEvent(core.Started{})
}

// pushLog reports whether the voter, after a restart, would vote for log.
func (v *voter) pushLog(log Log) bool {
	v.context.After(0, func() { v.handlePush(identity.NodeID{}, &wire.TokenLogPush{Page: log.encodePage(Head{})}) })
	v.handleEvent(core.TimerExpired{})
	v.start()
	proposed := &checkpoint.Checkpoint{}
	proposed.Tokens = log.getHead()
	return v.AllowsVote(identity.NodeID{}, proposed, &v.committed)
}

func TestPublisherKeyAloneChangesNoToken(t *testing.T) {
	committed := Log{}.appendEntries(signOperator(operator, operator), signCustomer(operator, "revoked", false), signCustomer(operator, "revoked", true))
	next := NewCredential(networkID, "next")
	altered := signCustomer(operator, "rollup", false)
	altered.Hash = HashSecret("thief")
	for name, test := range map[string]struct {
		log     Log
		isValid bool
	}{
		"creation":              {committed.appendEntries(signCustomer(operator, "rollup", false)), true},
		"replacement":           {committed.appendEntries(signOperator(operator, next), signCustomer(next, "rollup", false)), true},
		"reset":                 {committed.appendEntries(newResetEntry(reset.GetOperatorKey())), true},
		"forged creation":       {log: committed.appendEntries(signCustomer(thief, "rollup", false))},
		"altered creation":      {log: committed.appendEntries(altered)},
		"forged replacement":    {log: committed.appendEntries(signOperator(thief, thief))},
		"forged reset":          {log: committed.appendEntries(newResetEntry(thief.GetOperatorKey()))},
		"superseded reset":      {log: committed.appendEntries(newResetEntry(reset.GetOperatorKey()), newResetEntry(superseded.GetOperatorKey()))},
		"replayed creation":     {log: committed.appendEntries(committed.entries[1])},
		"replayed operator":     {log: committed.appendEntries(signOperator(operator, next), signOperator(next, operator))},
		"former operator":       {log: committed.appendEntries(signOperator(operator, next), signCustomer(operator, "rollup", false))},
		"omitted revocation":    {log: committed.getPrefix(2).appendEntries(signCustomer(operator, "a", false), signCustomer(operator, "b", false))},
		"log of another signer": {log: Log{}.appendEntries(signOperator(thief, thief), signCustomer(thief, "a", false), signCustomer(thief, "b", false), signCustomer(thief, "c", false))},
	} {
		t.Run(name, func(t *testing.T) {
			v := &voter{disk: storetest.NewMemory()}
			v.start()
			require.False(t, v.pushLog(committed), "the sender does not hold the granted term")
			v.isFollowing = true
			require.True(t, v.pushLog(committed))
			v.committed.Tokens = committed.getHead()
			require.Equal(t, test.isValid, v.pushLog(test.log))
			require.True(t, v.stored.startsWith(committed.getHead()))
		})
	}
}

func TestEncodingOfAnEntryIsStable(t *testing.T) {
	log := Log{}.appendEntries(signOperator(operator, operator), signCustomer(operator, "rollup", true))
	require.Equal(t, "0xb85b333657629c2fc69f4d01507131f6cb1bbfe6b4aef75791ae9b211ad858e6", log.getHead().Hash.String())
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add(signCustomer(operator, "rollup", true).encode())
	f.Add(newResetEntry(round.Hash{1}).encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if entry, err := decodeEntry(encoded); err == nil {
			require.True(t, slices.Equal(encoded, entry.encode()))
		}
	})
}

func TestSuccessorDependsOnThePublisherKeyTheSaltAndTheReplacedToken(t *testing.T) {
	config, rotated := &core.Config{PublisherPrivateKey: operator.key}, &core.Config{PublisherPrivateKey: thief.key}
	secrets := []string{
		deriveSuccessor(config, operator, Salt{1}).Secret, deriveSuccessor(rotated, operator, Salt{1}).Secret,
		deriveSuccessor(config, operator, Salt{2}).Secret, deriveSuccessor(config, thief, Salt{1}).Secret,
	}
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(secrets))), 4)
}
