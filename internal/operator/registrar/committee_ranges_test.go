package registrar

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// theftFixture has 5 voters. Two genuine committees have certified rounds 1 to 3 and 4 to 6, and that of a thief rounds 7 and 8.
type theftFixture struct {
	*readertest.Network
	t                     *testing.T
	first, second, stolen *membership.Committee
	// headers is indexed by round number.
	headers []*round.Header
	members *memberScan
}

func newTheftFixture(t *testing.T) *theftFixture {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, slices.Repeat([]int{round.ColumnCount}, 5)...)
	f := &theftFixture{Network: n, t: t, headers: []*round.Header{nil}}
	f.first, f.second, f.stolen = f.signCommittee(2), f.signCommittee(3), f.signCommittee(4)
	var recorded round.CommitteeRanges
	for _, committee := range []*membership.Committee{f.first, f.first, f.first, f.second, f.second, f.second, f.stolen, f.stolen} {
		header := n.ReleaseInTerm(n.GetNewestRound(), round.Term{Counter: committee.Version, Committee: committee.Hash})
		f.headers = append(f.headers, header)
		recorded = recorded.Append(round.CommitteeRange{Committee: committee.Hash, First: header.Number, Last: header.Number})
	}
	f.members = scanMocks(t, n)
	f.members.acting = f.stolen
	for index, record := range n.Records {
		f.members.newestHeaders[record.NodeID], f.members.checkpoints.committeeHistories[record.NodeID] = f.headers[8], recorded
		if index < 2 { // The thief controls these voters.
			f.members.checkpoints.committeeHistories[record.NodeID] = round.CommitteeRanges{{Committee: f.stolen.Hash, First: 1, Last: 100}}
		}
	}
	return f
}

// signCommittee returns a committee in which the first node is a quorum.
func (f *theftFixture) signCommittee(version uint64) *membership.Committee {
	registry, err := membership.SignRegistry(f.RegistryKey, f.File.NetworkID, version, []membership.Member{{NodeID: f.Nodes[0].NodeID}})
	require.NoError(f.t, err)
	return registry.GetCommittee()
}

func (f *theftFixture) newUpdater(update Update) *updater {
	return &updater{Registrar: &Registrar{Network: f.File}, Update: update}
}

// rotateKeys returns the configuration after a rotation of both keys at round baseNumber, and its base checkpoint.
func (f *theftFixture) rotateKeys(baseNumber round.Number, isChosen bool) (*network.File, *checkpoint.Checkpoint) {
	base, u := f.headers[baseNumber], f.newUpdater(Update{RotatesRegistryKey: true})
	if isChosen {
		u.Base = base.ID
	}
	forged := checkpoint.Contents{Round: base.ID, FirstRound: 1, FirstSealedRound: 1}
	forged.SetCommittees(round.CommitteeRanges{{Committee: f.stolen.Hash, First: 1, Last: baseNumber}})
	u.Change = network.Change{
		PublisherKey: identity.GetPublicKey(f.Nodes[0].PrivateKey), RegistryKey: identity.GetPublicKey(f.Nodes[1].PrivateKey),
		HasBase: true, BaseHeader: base.Encode(), NewestRound: baseNumber, BaseCheckpoint: forged.EncodeContents(),
	}
	require.NoError(f.t, u.confirmUnknownCommittees(f.members))
	require.NoError(f.t, u.setCommittees(f.members))
	rotated, err := f.File.SignUpdate(f.RegistryKey, u.Change)
	require.NoError(f.t, err)
	return rotated, checkpoint.GetBase(rotated)
}

// listCertifiableRounds returns the rounds up to 8 for which file accepts a certificate of committee.
func (f *theftFixture) listCertifiableRounds(file *network.File, committee *membership.Committee) (numbers []round.Number) {
	for _, genuine := range f.headers[1:] {
		fields := round.HeaderFields{NetworkID: file.NetworkID, Parent: genuine.GetParentID(), Term: round.Term{Counter: 1, Committee: committee.Hash}}
		header, err := fields.Sign(f.PublisherKey)
		require.NoError(f.t, err)
		if genuine.Term.Committee == committee.Hash { // The base's round has no other valid header.
			header = genuine
		}
		formed := certificate.Certificate{
			Header: header, Committee: committee, Receipts: []certificate.Receipt{certificate.SignReceipt(f.Nodes[0].PrivateKey, header, round.AllColumns())},
		}
		if _, err = certificate.Verify(file, formed.Encode()); err == nil {
			numbers = append(numbers, header.Number)
		} else {
			require.ErrorIs(f.t, err, round.ErrRevokedKey)
		}
	}
	return numbers
}

func TestEachCommitteeOfRotatedKeysCertifiesOnlyItsOwnRounds(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		f := newTheftFixture(t)
		for _, test := range []struct {
			baseNumber   round.Number
			isChosen     bool
			stolenRounds []round.Number
		}{{6, true, nil}, {7, true, []round.Number{7}}, {8, false, []round.Number{7, 8}}} {
			rotated, base := f.rotateKeys(test.baseNumber, test.isChosen)
			require.Equal(t, []round.Number{1, 2, 3}, f.listCertifiableRounds(rotated, f.first))
			require.Equal(t, []round.Number{4, 5, 6}, f.listCertifiableRounds(rotated, f.second))
			require.Equal(t, test.stolenRounds, f.listCertifiableRounds(rotated, f.stolen))
			require.Empty(t, f.listCertifiableRounds(rotated, f.signCommittee(99)))
			require.True(t, base.IsActing(f.first.Hash, 1), "nodes that join later must not learn the thief's list")
		}
	})
}

// The voters missed the commit of round 6, and took the thief's proof in its place.
func TestChosenBaseOverridesAForgedLastRange(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		f := newTheftFixture(t)
		for id, history := range f.members.checkpoints.committeeHistories {
			f.members.checkpoints.committeeHistories[id] = history.Clip(1, 5).Append(round.CommitteeRange{Committee: f.stolen.Hash, First: 6, Last: 8})
		}
		rotated, _ := f.rotateKeys(6, true)
		require.Equal(t, []round.Number{4, 5, 6}, f.listCertifiableRounds(rotated, f.second))
		require.Empty(t, f.listCertifiableRounds(rotated, f.stolen))
	})
}

func confirmAll(string) bool { return true }

func TestRotationRefusesIfMostVotersLackTheCommitteeOfARetainedRound(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		f := newTheftFixture(t)
		histories, id := f.members.checkpoints.committeeHistories, f.Records[4].NodeID
		histories[id] = histories[id].Clip(4, 8)
		u := f.newUpdater(Update{RotatesRegistryKey: true, Confirm: confirmAll, LastDiscardedCertificate: 2})
		require.ErrorContains(t, u.confirmUnknownCommittees(f.members), "rounds 1 to 3")
		u.LastDiscardedCertificate = 3
		require.NoError(t, u.confirmUnknownCommittees(f.members))
		u.Confirm = nil
		require.ErrorIs(t, u.confirmUnknownCommittees(f.members), ErrNotConfirmed)

		f.members.oldestRounds = map[identity.NodeID]round.Number{id: 4}
		require.ErrorIs(t, u.confirmUnknownCommittees(f.members), ErrNotConfirmed, "saved certificates outlive their rounds")

		clear(histories)
		require.ErrorContains(t, u.confirmUnknownCommittees(f.members), "rounds 1 to 8")
	})
}

func TestRotationRefusesIfTheHistoriesEndBeforeACommittedCommittee(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		f := newTheftFixture(t)
		histories := f.members.checkpoints.committeeHistories
		proven := &checkpoint.Checkpoint{Contents: checkpoint.Contents{Round: f.headers[8].ID}}
		proven.SetCommittees(histories[f.Records[4].NodeID])
		f.members.checkpoints.proof = &checkpoint.Proof{Checkpoint: proven}
		for id := range histories {
			histories[id] = proven.Committees.Ranges.Clip(1, 2)
		}
		u := f.newUpdater(Update{RotatesRegistryKey: true, Confirm: confirmAll})
		require.ErrorContains(t, u.confirmUnknownCommittees(f.members), "rounds 4 to 6 is")
	})
}

// forgetExpiredRounds makes rounds 1 to 3 expire, and leaves their committee only to informedCount voters.
func (f *theftFixture) forgetExpiredRounds(informedCount int) {
	f.members.oldestRounds = map[identity.NodeID]round.Number{}
	histories := f.members.checkpoints.committeeHistories
	complete := histories[f.Records[4].NodeID]
	for index, record := range f.Records {
		if histories[record.NodeID], f.members.oldestRounds[record.NodeID] = complete, 4; index >= informedCount {
			histories[record.NodeID] = complete.Clip(4, 8)
		}
	}
}

func TestOlderNodesKeepTheCertificatesOfRoundsBeforeMostVotersJoined(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		f := newTheftFixture(t)
		f.forgetExpiredRounds(2)
		rotated, _ := f.rotateKeys(8, false)
		require.Equal(t, []round.Number{1, 2, 3}, f.listCertifiableRounds(rotated, f.first))
		u := f.newUpdater(Update{RotatesPublisherKey: true, RotatesRegistryKey: true, KeepsLocalRegistry: true, Confirm: confirmAll})
		require.ErrorContains(t, u.confirmUnknownCommittees(f.members), "rounds 1 to 3", "both nodes may be a thief's")
	})
}

func TestSecondRotationRefusesToInvalidateTheCertificatesOfExpiredRounds(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		f := newTheftFixture(t)
		f.forgetExpiredRounds(1)
		for _, isRegistryKeyFirst := range []bool{false, true} {
			first := f.newUpdater(Update{RotatesRegistryKey: isRegistryKeyFirst, RotatesPublisherKey: !isRegistryKeyFirst})
			newKey := identity.GetPublicKey(f.Nodes[0].PrivateKey)
			first.Change = network.Change{NewestRound: 8, PublisherKey: newKey, HasBase: true, BaseHeader: f.headers[8].Encode()}
			if isRegistryKeyFirst {
				first.Change = network.Change{NewestRound: 8, RegistryKey: newKey}
			}
			require.Equal(t, isRegistryKeyFirst, first.confirmUnknownCommittees(f.members) != nil, "no later list can add those rounds")
			require.NoError(t, first.setCommittees(f.members))
			second := f.newUpdater(Update{RotatesRegistryKey: !isRegistryKeyFirst, RotatesPublisherKey: isRegistryKeyFirst, Confirm: confirmAll})
			var err error
			second.Network, err = f.File.SignUpdate(f.RegistryKey, first.Change)
			require.NoError(t, err)
			require.ErrorContains(t, second.confirmUnknownCommittees(f.members), "--discard-certificates-through 3")
		}
	})
}

func TestStoredListWithoutRangesStillAppliesToAllRounds(t *testing.T) {
	f := newTheftFixture(t)
	rotated, err := f.File.SignUpdate(f.RegistryKey, network.Change{
		PublisherKey: identity.GetPublicKey(f.Nodes[0].PrivateKey), RegistryKey: identity.GetPublicKey(f.Nodes[1].PrivateKey),
		HasBase: true, BaseHeader: f.headers[3].Encode(), VerifiedCommittees: []round.Hash{f.first.Hash},
	})
	require.NoError(t, err)
	require.Equal(t, []round.Number{1, 2, 3}, f.listCertifiableRounds(rotated, f.first))
	require.Empty(t, f.listCertifiableRounds(rotated, f.stolen))
}

// Members that the thief has removed have no records, so the scan does not reach them.
func TestThiefWhoRemovedTheVotersGetsNoEarlierRound(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		f := newTheftFixture(t)
		histories := f.members.checkpoints.committeeHistories
		for _, record := range f.Records[1:] {
			delete(histories, record.NodeID)
		}
		var warning string
		u := f.newUpdater(Update{RotatesRegistryKey: true, KeepsLocalRegistry: true, Confirm: func(text string) bool { warning = text; return false }})
		require.ErrorIs(t, u.confirmUnknownCommittees(f.members), ErrNotConfirmed, "the thief's own voter is the only one left")
		require.Contains(t, warning, "Only 1 of the 5 voters")

		clear(histories)
		require.NoError(t, u.setCommittees(f.members))
		require.NotContains(t, u.Change.VerifiedCommittees, f.stolen.Hash)
	})
}
