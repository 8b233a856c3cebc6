package seal_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
)

// newRecords returns the records of a publisher, fullCount full-custody nodes and memberCount members.
func newRecords(fullCount, memberCount int) []*membership.Record {
	records := make([]*membership.Record, 1+fullCount+memberCount)
	for index := range records {
		history := custody.NewHistory(custody.MinGroupCount)
		if index <= fullCount {
			history = custody.NewHistory(round.ColumnCount)
		}
		records[index] = membership.NewRecord(binary.BigEndian.AppendUint32(make([]byte, 28), uint32(index)), nil, 0, history)
	}
	records[0].IsPublisher = true
	return records
}

func countSigners(directory *membership.Directory, signers []*membership.Record) seal.Outcome {
	return seal.CountSigners(directory, 1, func(record *membership.Record) bool {
		return slices.Contains(signers, record)
	})
}

func TestColumnIsHeldExactlyIfEverySurvivingHalfHasASigner(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for fullCount := range 8 {
		records := newRecords(fullCount, 200)
		directory := membership.NewDirectory(records)
		signers := slices.DeleteFunc(slices.Clone(records), func(*membership.Record) bool {
			return random.IntN(2) == 0
		})
		// The worst half consists of nodes that did not sign.
		survivesAnyHalf := func(custodians []*membership.Record) bool {
			others := slices.DeleteFunc(slices.Clone(custodians), func(record *membership.Record) bool {
				return slices.Contains(signers, record)
			})
			return len(others) < (len(custodians)+1)/2
		}
		outcome := countSigners(directory, signers)
		for column := range round.ColumnCount {
			ordinary := directory.ListCustodians(column)
			isCounted := survivesAnyHalf(slices.Concat(ordinary, records[:1+fullCount]))
			expected := isCounted && survivesAnyHalf(ordinary)
			require.Equal(t, isCounted && !expected, outcome.Reduced.Has(column))
			require.Equal(t, expected, outcome.Held.Has(column), "column %d, fullCount %d", column, fullCount)
		}
	}
}

func TestMajorityOfFullCustodyNodesGivesOnlyReducedDurability(t *testing.T) {
	records := newRecords(40, 200)
	require.True(t, countSigners(membership.NewDirectory(records), records[:41]).IsDurabilityReduced())
	small := membership.NewDirectory(records[:44])
	outcome := countSigners(small, records[:21])
	require.True(t, outcome.CanSeal())
	require.True(t, outcome.IsDurabilityReduced())
	require.False(t, countSigners(small, records[:20]).CanSeal())
}

func TestSignerCountsOnlyForAttestedColumnsThatItAdvertisesForTheRound(t *testing.T) {
	lowered := membership.NewRecord(identity.GetPublicKey(memberKey), nil, 0, custody.NewHistory(100).Lower(5, 8))
	directory := membership.NewDirectory([]*membership.Record{lowered})
	for _, number := range []round.Number{4, 5} {
		tally := seal.NewTally(directory, number)
		tally.AddSigner(lowered, round.DataColumns())
		require.Equal(t, lowered.GetColumns(number).Intersect(round.DataColumns()), tally.GetOutcome().Held)
	}
}

func TestBareMajorityDoesNotSealWhileARecordIsMissing(t *testing.T) {
	records := newRecords(0, 250)
	tally := seal.NewTally(membership.NewDirectory(records), 1)
	for ; !tally.GetOutcome().CanSeal(); records = records[1:] {
		tally.AddSigner(records[0], round.AllColumns())
	}
	require.False(t, tally.WithUnknownCustodians(1).GetOutcome().CanSeal())
	require.True(t, tally.GetOutcome().CanSeal())
	for _, record := range records {
		tally.AddSigner(record, round.AllColumns())
	}
	require.True(t, tally.WithUnknownCustodians(2).GetOutcome().CanSeal())
}

func TestFifthOfTheMembersStopsNoSealWithAnyOffer(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for _, memberCount := range []int{50, 100, 300, 1000, 6000} {
		for _, groupCount := range []int{32, round.ColumnCount - 1, round.ColumnCount} {
			records := newRecords(memberCount/150, memberCount)
			honestCount := len(records) - memberCount/5
			var members []membership.Member
			for _, record := range records {
				members = append(members, membership.Member{NodeID: record.NodeID, MaxGroupCount: record.Columns.Len()})
			}
			registry, err := membership.SignRegistry(key, round.Hash{}, 1, members)
			require.NoError(t, err)
			for index := honestCount; index < len(records); index++ {
				records[index] = membership.NewRecord(records[index].PublicKey, nil, 0, custody.NewHistory(groupCount))
			}
			outcome := countSigners(membership.NewDirectory(records).WithRegistry(registry), records[:honestCount])
			require.True(t, outcome.CanSeal(), "%d members, offers of %d", memberCount, groupCount)
			require.False(t, outcome.IsDurabilityReduced(), "%d members, offers of %d", memberCount, groupCount)
		}
	}
}

func TestSignedTallyEqualsOneWithEverySignerAdded(t *testing.T) {
	random, records := rand.New(rand.NewPCG(1, 2)), newRecords(3, 200)
	for index, record := range records {
		if history := custody.NewHistory(8 + 4*random.IntN(3)); index > 3 {
			records[index] = membership.NewRecord(record.PublicKey, nil, 0, history.Lower(5, 8+4*random.IntN(3)))
		}
	}
	directory := membership.NewDirectory(records[2:])
	for _, number := range []round.Number{4, 5} {
		added, signed := seal.NewTally(directory, number), seal.NewSignedTally(directory, number)
		for _, record := range directory.ListRecords() {
			added.AddSigner(record, round.AllColumns())
		}
		require.Equal(t, added, signed)
		signed.RemoveSigners(directory, func(*membership.Record) bool { return true })
		require.Equal(t, seal.NewTally(directory, number), signed)
		for _, record := range directory.ListRecords() {
			signed.RemoveCustodian(record)
		}
		require.Empty(t, signed.GetOutcome().Covered.List())
	}
}

func TestSealWaitsForHonestOffers(t *testing.T) {
	// The full-custody nodes alone are over half of most columns' custodians, and have not stored the round.
	const fullCount = 40
	records := newRecords(fullCount, 500)
	var members []membership.Member
	for _, record := range records {
		members = append(members, membership.Member{NodeID: record.NodeID, MaxGroupCount: record.Columns.Len()})
	}
	registry, err := membership.SignRegistry(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), round.Hash{}, 1, members)
	require.NoError(t, err)
	for _, directory := range []*membership.Directory{membership.NewDirectory(records), membership.NewDirectory(records).WithRegistry(registry)} {
		require.False(t, countSigners(directory, slices.Concat(records[:1], records[1+fullCount:])).CanSeal())
	}
}
