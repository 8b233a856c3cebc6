package membership_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

var consentKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func TestEveryConsentSurvivesItsEncodings(t *testing.T) {
	members := []membership.Member{{Stake: membership.MaxStake}}
	for count := custody.MinGroupCount; count <= round.ColumnCount; count++ {
		members = append(members, membership.Member{NodeID: identity.NodeID{byte(count)}, Stake: membership.MaxLimitedStake, MaxGroupCount: count})
	}
	first, err := membership.SignRegistry(consentKey, round.Hash{}, 1, members)
	require.NoError(t, err)
	members[1].MaxGroupCount++
	second, err := membership.SignRegistry(consentKey, round.Hash{}, 2, members)
	require.NoError(t, err)
	for _, base := range []*membership.Registry{nil, first} {
		decoded, err := membership.ApplyRegistryUpdate(round.Hash{}, identity.GetPublicKey(consentKey), base, second.EncodeUpdate(base))
		require.NoError(t, err)
		require.Equal(t, members, decoded.ListMembers())
	}
	for _, invalid := range []membership.Member{{MaxGroupCount: 7}, {MaxGroupCount: 129}, {MaxGroupCount: 8, Stake: membership.MaxLimitedStake + 1}} {
		_, err := membership.SignRegistry(consentKey, round.Hash{}, 1, []membership.Member{invalid})
		require.ErrorIs(t, err, membership.ErrInvalidRegistry)
	}
}

func TestDirectoryAndSampleLimitEveryRound(t *testing.T) {
	history := custody.NewHistory(round.ColumnCount).Lower(10, 20).Lower(20, 12)
	var members []membership.Member
	var records []*membership.Record
	for index := range membership.MaxUnpagedMemberCount + 1 {
		key := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint32(make([]byte, 28), uint32(index)))
		members = append(members, membership.Member{NodeID: identity.GetNodeID(key), MaxGroupCount: 16})
		if index < 32 {
			record, err := membership.NewRecord(identity.GetPublicKey(key), nil, 0, history).Sign(round.Hash{}, key, nil)
			require.NoError(t, err)
			records = append(records, record)
		}
	}
	registry, err := membership.SignRegistry(consentKey, round.Hash{}, 1, members)
	require.NoError(t, err)
	unlimited := membership.NewDirectory(records)
	sample, err := membership.VerifySample(round.Parameters{}, identity.GetPublicKey(consentKey), membership.SampleSeed{}, registry.EncodeSample(membership.SampleSeed{}, unlimited))
	require.NoError(t, err)
	for _, directory := range []*membership.Directory{
		unlimited.WithRegistry(registry), membership.NewDirectory(nil).WithRegistry(registry).WithRecords(records), sample.Directory,
	} {
		require.NotEmpty(t, directory.ListRecords())
		for _, record := range directory.ListRecords() {
			signed := unlimited.GetRecord(record.NodeID)
			require.Equal(t, custody.NewHistory(16).Lower(20, 12), record.Custody)
			require.Equal(t, signed.Encode(), record.Encode())
			require.False(t, signed.Supersedes(record))
		}
	}
}

// The thief of a publisher key can countersign any member's record, also after the rotation.
func TestRevokedCountersignatureGivesNoCustodyBeyondTheConsent(t *testing.T) {
	var members []membership.Member
	var records []*membership.Record
	for index := range membership.MaxUnpagedMemberCount + 1 {
		key := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint32(make([]byte, 28), uint32(index)))
		members = append(members, membership.Member{NodeID: identity.GetNodeID(key), MaxGroupCount: 16})
		if index < 32 {
			record, err := membership.NewRecord(identity.GetPublicKey(key), nil, 0, custody.NewHistory(round.ColumnCount)).Sign(round.Hash{}, key, consentKey)
			require.NoError(t, err)
			records = append(records, record)
		}
	}
	registry, err := membership.SignRegistry(consentKey, round.Hash{}, 1, members)
	require.NoError(t, err)
	publisherKey := identity.GetPublicKey(consentKey)
	current, rotated := round.Parameters{PublisherKey: publisherKey}, round.Parameters{PublisherKey: records[0].PublicKey}
	rotated.EarlierConfigurations = []round.Configuration{{PublisherKey: publisherKey, NextVersion: 1, IsRevoked: true}}
	before := membership.NewCurrentDirectory(records, current).WithRegistry(registry)
	require.Len(t, before.ListPublishers(), len(records))
	require.True(t, before.ListPublishers()[0].IsFullCustody())
	sample, err := membership.VerifySample(rotated, identity.GetPublicKey(consentKey), membership.SampleSeed{}, registry.EncodeSample(membership.SampleSeed{}, before))
	require.NoError(t, err)
	for _, directory := range []*membership.Directory{
		before.WithCurrentRecords(records, rotated), membership.NewCurrentDirectory(records, rotated).WithRegistry(registry), sample.Directory,
	} {
		require.NotEmpty(t, directory.ListRecords())
		for _, record := range directory.ListRecords() {
			require.Equal(t, 16, record.Columns.Len())
			require.False(t, record.CanVote())
		}
	}
}
