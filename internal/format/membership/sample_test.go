package membership

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// pagedNetwork starts its records with the full-custody nodes.
type pagedNetwork struct {
	key      ed25519.PrivateKey
	registry *Registry
	records  []*Record
}

func newPagedNetwork(t testing.TB) pagedNetwork { return newPagedNetworkWithFullCustody(t, 1) }

func newPagedNetworkWithFullCustody(t testing.TB, fullCustodyCount int) (n pagedNetwork) {
	var members []Member
	for index := range MaxUnpagedMemberCount + 5 {
		seed, groupCount := sha256.Sum256(fmt.Append(nil, index)), custody.MinGroupCount
		if n.key = ed25519.NewKeyFromSeed(seed[:]); index < fullCustodyCount {
			groupCount = round.ColumnCount
		}
		record, err := NewRecord(identity.GetPublicKey(n.key), nil, 1, custody.NewHistory(groupCount)).Sign(round.Hash{}, n.key, nil)
		require.NoError(t, err)
		n.records, members = append(n.records, record), append(members, Member{NodeID: record.NodeID})
	}
	var err error
	n.registry, err = SignRegistry(n.key, round.Hash{}, 1, members)
	require.NoError(t, err)
	return n
}

func (n pagedNetwork) verifySample(seed SampleSeed, encoded []byte) (*Sample, error) {
	return VerifySample(round.Parameters{}, identity.GetPublicKey(n.key), seed, encoded)
}

func TestPagedRegistrySurvivesUpdates(t *testing.T) {
	n := newPagedNetwork(t)
	unpaged, err := SignRegistry(n.key, round.Hash{}, 2, n.registry.ListMembers()[:MaxUnpagedMemberCount])
	require.NoError(t, err)
	require.True(t, n.registry.IsPaged())
	require.False(t, unpaged.IsPaged())
	for _, update := range [][2]*Registry{{nil, n.registry}, {unpaged, n.registry}, {n.registry, unpaged}} {
		applied, err := ApplyRegistryUpdate(round.Hash{}, identity.GetPublicKey(n.key), update[0], update[1].EncodeUpdate(update[0]))
		require.NoError(t, err)
		require.Equal(t, update[1], applied)
	}
	changed := n.registry.EncodeUpdate(nil)
	changed[len(changed)-1]++
	_, err = ApplyRegistryUpdate(round.Hash{}, identity.GetPublicKey(n.key), nil, changed)
	require.ErrorIs(t, err, ErrInvalidRegistry)
}

// Stores of earlier releases can hold such a registry.
func TestLargeRegistryWithoutPagesStillOpens(t *testing.T) {
	n := newPagedNetwork(t)
	stored := n.registry
	stored.head.format = seatedRegistryFormat
	stored.head.Digest = sha256.Sum256(appendMembers(stored.encodeCommitteeList(), stored.members))
	copy(stored.head.signature[:], ed25519.Sign(n.key, stored.head.getSignedMessage(round.Hash{})))
	opened, err := ApplyRegistryUpdate(round.Hash{}, identity.GetPublicKey(n.key), nil, stored.EncodeUpdate(nil))
	require.NoError(t, err)
	require.False(t, opened.IsPaged())
	require.Equal(t, stored.ListMembers(), opened.ListMembers())
}

func TestSampleShowsOmittedRecords(t *testing.T) {
	n := newPagedNetwork(t)
	for recordCount, isRepresentative := range map[int]bool{len(n.records): true, len(n.records) / 2: false} {
		directory := NewDirectory(n.records[:recordCount])
		sample, err := n.verifySample(SampleSeed{1}, n.registry.EncodeSample(SampleSeed{1}, directory))
		require.NoError(t, err)
		require.Equal(t, len(n.records), sample.MemberCount)
		require.Len(t, sample.DrawnPages, DrawnPageCount)
		require.Len(t, sample.Directory.ListFullCustody(), 1)
		require.Equal(t, isRepresentative, sample.IsRepresentative())
		for _, member := range slices.Concat(sample.DrawnPages...) {
			require.Equal(t, directory.GetRecord(member.NodeID).Encode(), sample.Directory.GetRecord(member.NodeID).Encode())
		}
	}
}

func TestChangedSampleIsRejected(t *testing.T) {
	n := newPagedNetwork(t)
	encoded := n.registry.EncodeSample(SampleSeed{1}, NewDirectory(n.records[:40]))
	_, err := n.verifySample(SampleSeed{2}, encoded)
	require.ErrorIs(t, err, ErrInvalidRegistry, "pages that the node chose")
	_, err = VerifySample(round.Parameters{}, n.records[0].PublicKey, SampleSeed{1}, encoded)
	require.ErrorIs(t, err, ErrInvalidRegistry, "another registry key")
	original, err := n.verifySample(SampleSeed{1}, encoded)
	require.NoError(t, err)
	for offset := 0; offset < len(encoded); offset += 97 {
		_, err := n.verifySample(SampleSeed{1}, encoded[:offset:offset])
		if offset < len(encoded)-1000 { // The last page may be that of the full-custody node.
			require.Error(t, err, "truncated to %d bytes", offset)
		}
		changed := slices.Clone(encoded)
		changed[offset] ^= 0x10
		if sample, err := n.verifySample(SampleSeed{1}, changed); err == nil { // A record with an unknown version counts as omitted.
			require.Equal(t, original.DrawnPages, sample.DrawnPages, "offset %d", offset)
			require.Len(t, sample.Directory.ListRecords(), len(original.Directory.ListRecords())-1, "offset %d", offset)
		}
	}
}

// Members choose their IDs, so colluders can fill whole pages. A client's random polls must not favor them.
func TestSampleHasFewRecordsThatItsSourceChose(t *testing.T) {
	n := newPagedNetworkWithFullCustody(t, MaxUnpagedMemberCount)
	directory := NewDirectory(n.records)
	directory.publishers = n.records[:maxSampledPublishers] // EncodeSample then adds their pages.
	sample, err := n.verifySample(SampleSeed{1}, n.registry.EncodeSample(SampleSeed{1}, directory))
	require.NoError(t, err)
	require.Equal(t, len(slices.Concat(sample.DrawnPages...))+maxSampledFullCustody, len(sample.Directory.ListRecords()))
}

func TestSampleRejectsRecordOfAnotherPage(t *testing.T) {
	n := newPagedNetwork(t)
	sample, err := n.verifySample(SampleSeed{1}, n.registry.EncodeSample(SampleSeed{1}, NewDirectory(n.records)))
	require.NoError(t, err)
	substitute := *sample.Directory.GetRecord(sample.DrawnPages[0][0].NodeID)
	substitute.encoded = sample.Directory.GetRecord(sample.DrawnPages[1][0].NodeID).encoded
	_, err = n.verifySample(SampleSeed{1}, n.registry.EncodeSample(SampleSeed{1}, NewDirectory([]*Record{&substitute})))
	require.ErrorIs(t, err, ErrInvalidRecord)
}
