package registrar

import (
	"io"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/certificate"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/longtest"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/reader"
	"github.com/cobalt-relay/colonnade/internal/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// newTestUpdater returns an updater whose directory is empty.
func newTestUpdater(t *testing.T, base round.ID, unprovenCommittees string) *updater {
	return &updater{
		Registrar: &Registrar{Network: &network.File{Path: filepath.Join(t.TempDir(), network.FileName)}},
		Update:    Update{Base: base, UnprovenCommittees: unprovenCommittees},
	}
}

// selectProvenCommittees returns the selection of KeepCommittees, and requires the same from the default mode
// in a directory that has recorded signed.
func selectProvenCommittees(t *testing.T, base round.ID, members *memberScan, signed ...round.Hash) []round.Hash {
	t.Helper()
	kept, err := newTestUpdater(t, base, KeepCommittees).selectGenuineCommittees(t.Context(), members)
	require.NoError(t, err)
	u := newTestUpdater(t, base, "")
	for _, hash := range signed {
		require.NoError(t, u.recordSignedCommittee(&membership.Committee{Hash: hash}))
	}
	proven, err := u.selectGenuineCommittees(t.Context(), members)
	require.NoError(t, err, "the default mode refuses although the base or the directory proves every committee")
	require.Equal(t, kept, proven)
	return kept
}

func TestRotatedKeysCannotCertifyAnOldRoundWithANewCommittee(t *testing.T) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, round.ColumnCount, round.ColumnCount)
	voter := n.Nodes[0]
	signCommittee := func(version uint64) *membership.Committee {
		registry, err := membership.SignRegistry(n.RegistryKey, n.File.NetworkID, version, []membership.Member{{NodeID: voter.NodeID}})
		require.NoError(t, err)
		return registry.GetCommittee()
	}
	certifyHeader := func(header *round.Header, committee *membership.Committee) []byte {
		formed := certificate.Certificate{
			Header: header, Committee: committee, Receipts: []certificate.Receipt{certificate.SignReceipt(voter.PrivateKey, header, round.AllColumns())},
		}
		return formed.Encode()
	}
	var genuine [][]byte
	var signed []round.Hash
	for index, roundCount := range []int{7, 1, 20, 3} {
		committee := signCommittee(uint64(2 + index))
		signed = append(signed, committee.Hash)
		for range roundCount {
			genuine = append(genuine, certifyHeader(n.ReleaseInTerm(n.GetNewestRound(), round.Term{Counter: committee.Version, Committee: committee.Hash}), committee))
		}
	}
	committees := selectProvenCommittees(t, round.ID{}, scanMocks(t, n), signed...)
	require.Equal(t, committees, selectProvenCommittees(t, n.GetNewestRound(), scanMocks(t, n)))
	rotated, err := n.File.SignUpdate(n.RegistryKey, network.Change{
		PublisherKey: identity.GetPublicKey(voter.PrivateKey), RegistryKey: identity.GetPublicKey(n.Nodes[1].PrivateKey),
		HasBase: true, BaseHeader: n.ReleaseInTerm(n.GetNewestRound(), round.Term{Counter: 9}).Encode(), GenuineCommittees: committees,
	})
	require.NoError(t, err)
	for _, encoded := range genuine {
		_, err := certificate.Verify(rotated, encoded)
		require.NoError(t, err)
	}

	committee := signCommittee(99)
	forged, err := round.HeaderFields{NetworkID: n.File.NetworkID, Term: round.Term{Counter: 1, Committee: committee.Hash}}.Sign(n.PublisherKey)
	require.NoError(t, err)
	_, err = certificate.Verify(rotated, certifyHeader(forged, committee))
	require.ErrorIs(t, err, round.ErrRevokedKey)
}

func TestChosenBaseLeavesOutTheCommitteeOfAThief(t *testing.T) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, round.ColumnCount, round.ColumnCount)
	earlier, last, stolen := round.Hash{1}, round.Hash{2}, round.Hash{3}
	n.ReleaseInTerm(n.GetNewestRound(), round.Term{Counter: 1, Committee: earlier})
	base := n.ReleaseInTerm(n.GetNewestRound(), round.Term{Counter: 2, Committee: last})
	n.ReleaseInTerm(round.ID{}, round.Term{Counter: 3, Committee: stolen})
	n.ReleaseInTerm(base.ID, round.Term{Counter: 3, Committee: stolen})
	s := scanMocks(t, n)
	s.acting = &membership.Committee{Hash: stolen}
	committees := selectProvenCommittees(t, base.ID, s)
	require.Subset(t, committees, []round.Hash{earlier, last})
	require.NotContains(t, committees, stolen)
}

// One committee of the thief is that of an ancestor, and another is acting.
func TestRotationWithoutABaseListsNoCommitteeOfAThief(t *testing.T) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, round.ColumnCount, round.ColumnCount)
	signed, ancestor, acting := round.Hash{1}, round.Hash{2}, round.Hash{3}
	for index, committee := range []round.Hash{n.GetFirstTerm().Committee, ancestor, signed} {
		n.ReleaseInTerm(n.GetNewestRound(), round.Term{Counter: uint64(1 + index), Committee: committee})
	}
	s := scanMocks(t, n)
	s.acting = &membership.Committee{Hash: acting}
	u := newTestUpdater(t, round.ID{}, "")
	require.NoError(t, u.recordSignedCommittee(&membership.Committee{Hash: signed}))
	_, err := u.selectGenuineCommittees(t.Context(), s)
	require.ErrorContains(t, err, ancestor.String())
	require.ErrorContains(t, err, acting.String())

	u.UnprovenCommittees = RevokeCommittees
	committees, err := u.selectGenuineCommittees(t.Context(), s)
	require.NoError(t, err)
	require.ElementsMatch(t, []round.Hash{n.GetFirstTerm().Committee, signed}, committees)
}

func TestCommitteeThatAnEarlierRotationListedStaysGenuine(t *testing.T) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, round.ColumnCount, round.ColumnCount)
	listed := round.Hash{1}
	n.ReleaseInTerm(round.ID{}, round.Term{Counter: 1, Committee: listed})
	u, s := newTestUpdater(t, round.ID{}, ""), scanMocks(t, n)
	u.Network.Parameters, u.Network.RegistryKey = n.File.Parameters, n.File.RegistryKey
	var err error
	u.Network, err = u.Network.SignUpdate(n.RegistryKey, network.Change{GenuineCommittees: []round.Hash{listed}})
	require.NoError(t, err)
	_, err = u.selectGenuineCommittees(t.Context(), s)
	require.ErrorContains(t, err, listed.String(), "a thief of the current key may have signed that update")

	u.Network, err = u.Network.SignUpdate(n.RegistryKey, network.Change{RegistryKey: identity.GetPublicKey(n.Nodes[0].PrivateKey)})
	require.NoError(t, err)
	committees, err := u.selectGenuineCommittees(t.Context(), s)
	require.NoError(t, err)
	require.Contains(t, committees, listed)
}

func TestUnrecordedCommitteeCountsOnlyIfItsQuorumsNeedTheRegistrysVoters(t *testing.T) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, slices.Repeat([]int{round.ColumnCount}, 8)...)
	n.ReleaseInTerm(round.ID{}, n.GetFirstTerm())
	s, seats := scanMocks(t, n), n.Registry.GetCommittee().Seats
	foreign := []identity.NodeID{{1}, {2}, {3}, {4}, {5}}
	for _, test := range []struct {
		sharedCount, foreignCount int
		isGenuine                 bool
	}{{8, 1, true}, {6, 0, true}, {8, 5, false}, {3, 0, false}, {1, 0, false}, {0, 5, false}} {
		s.acting = &membership.Committee{Hash: round.Hash{1}, Seats: slices.Concat(seats[:test.sharedCount], foreign[:test.foreignCount])}
		committees, err := newTestUpdater(t, round.ID{}, RevokeCommittees).selectGenuineCommittees(t.Context(), s)
		require.NoError(t, err)
		require.Equal(t, test.isGenuine, slices.Contains(committees, s.acting.Hash), "%+v", test)
	}
}

// Neither a base nor committees.txt proves the ancestors' committees, whose last rounds have no certificate.
func TestUnrecordedAncestorCommitteeCountsOnlyWithTheRegistrysVoters(t *testing.T) {
	t.Parallel()
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, slices.Repeat([]int{round.ColumnCount}, 3)...)
	releaseRounds := func(version uint64, voterCount int) round.Hash {
		stakes := Stakes{}
		for _, voter := range n.Nodes[:voterCount] {
			stakes[voter.NodeID] = 0
		}
		registry, err := membership.SignRegistry(n.RegistryKey, n.File.NetworkID, version, stakes.listMembers())
		require.NoError(t, err)
		term := round.Term{Counter: version, Committee: registry.GetCommittee().Hash}
		formed := certificate.Certificate{Header: n.ReleaseInTerm(n.GetNewestRound(), term), Committee: registry.GetCommittee()}
		for _, voter := range n.Nodes[:voterCount] {
			formed.Receipts = append(formed.Receipts, certificate.SignReceipt(voter.PrivateKey, formed.Header, round.AllColumns()))
		}
		for _, node := range n.Mocks {
			node.Certificates.Store(formed.Header.Hash, formed.Encode())
		}
		n.ReleaseInTerm(formed.Header.ID, term)
		return term.Committee
	}
	genuine, term := releaseRounds(2, 3), n.GetFirstTerm()
	releaseRounds(3, 1) // One voter alone forms a quorum of this committee.
	term.Counter = 4
	n.ReleaseInTerm(n.GetNewestRound(), term)
	committees, err := newTestUpdater(t, round.ID{}, RevokeCommittees).selectGenuineCommittees(t.Context(), scanMocks(t, n))
	require.NoError(t, err)
	require.ElementsMatch(t, []round.Hash{genuine, term.Committee}, committees)
}

// scanWithNewerRegistry returns a scan whose registry has the voters of n in another committee.
func scanWithNewerRegistry(t *testing.T, n *readertest.Network) *memberScan {
	registry, err := membership.SignRegistry(n.RegistryKey, n.File.NetworkID, 2, n.Registry.ListMembers())
	require.NoError(t, err)
	s := scanMocks(t, n)
	s.registry = registry
	return s
}

func TestSlowHolderOfACertificateRevokesNoCommittee(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, slices.Repeat([]int{round.ColumnCount}, 3)...)
	n.StoreCertificate(n.ReleaseInTerm(round.ID{}, n.GetFirstTerm())) // Only the first node stores it.
	s := scanWithNewerRegistry(t, n)
	n.Mocks[0].ReplyLatency.Store(int64(6 * time.Second))
	committees, err := newTestUpdater(t, round.ID{}, RevokeCommittees).selectGenuineCommittees(t.Context(), s)
	if err != nil {
		require.ErrorIs(t, err, reader.ErrSlowNodes)
	} else {
		require.Contains(t, committees, n.GetFirstTerm().Committee)
	}
}

// The thief has signed another header for round 1, with a low term and a committee of his own.
func TestForgedVariantOfAnOldRoundAddsNoGenuineCommittee(t *testing.T) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, round.ColumnCount, round.ColumnCount)
	term, stolen := round.Term{Counter: 2, Committee: round.Hash{1}}, round.Hash{2}
	n.ReleaseInTerm(round.ID{}, round.Term{Counter: 1, Committee: stolen})
	base := n.ReleaseInTerm(n.ReleaseInTerm(round.ID{}, term).ID, term)
	for chosenBase, signed := range map[round.ID][]round.Hash{base.ID: nil, {}: {term.Committee}} {
		committees := selectProvenCommittees(t, chosenBase, scanMocks(t, n), signed...)
		require.NotContains(t, committees, stolen)
	}
}

// hideRound makes every node lack header.
func hideRound(n *readertest.Network, header *round.Header) {
	for _, node := range n.Mocks {
		node.Missing.Store(header.ID, nil)
	}
}

// The rounds of the second committee are certified. Only a skip gets past the lost round among them.
func TestAncestrySkipsToRoundsThatAGenuineCommitteeCertified(t *testing.T) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, round.ColumnCount, round.ColumnCount)
	first, stolen, term := round.Hash{1}, round.Hash{2}, n.GetFirstTerm()
	n.ReleaseInTerm(round.ID{}, round.Term{Counter: 1, Committee: stolen})
	n.ReleaseInTerm(round.ID{}, round.Term{Counter: 1, Committee: first})
	for term.Counter = 2; n.GetNewestRound().Number < 300; {
		header := n.ReleaseInTerm(n.GetNewestRound(), term)
		if n.StoreCertificate(header); header.Number == 200 {
			hideRound(n, header)
		}
	}
	committees := selectProvenCommittees(t, n.GetNewestRound(), scanMocks(t, n))
	require.ElementsMatch(t, []round.Hash{first, term.Committee}, committees)
}

// Round 2, which linked the committees, is lost. Only the operator's directory then tells the two headers of round 1 apart.
func TestForgedVariantBeforeALostRoundAddsNoGenuineCommittee(t *testing.T) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, round.ColumnCount, round.ColumnCount)
	first, stolen, term := round.Hash{1}, round.Hash{2}, round.Term{Counter: 2, Committee: round.Hash{3}}
	n.ReleaseInTerm(round.ID{}, round.Term{Counter: 1, Committee: stolen})
	lost := n.ReleaseInTerm(n.ReleaseInTerm(round.ID{}, round.Term{Counter: 1, Committee: first}).ID, term)
	hideRound(n, lost)
	base := n.ReleaseInTerm(lost.ID, term)
	u := newTestUpdater(t, base.ID, "")
	require.NoError(t, u.recordSignedCommittee(&membership.Committee{Hash: first}))
	_, err := u.selectGenuineCommittees(t.Context(), scanMocks(t, n))
	require.ErrorContains(t, err, "["+stolen.String()+"]")

	u.UnprovenCommittees = RevokeCommittees
	committees, err := u.selectGenuineCommittees(t.Context(), scanMocks(t, n))
	require.NoError(t, err)
	require.Contains(t, committees, first)
	require.NotContains(t, committees, stolen)

	// The directory of an earlier release has no record, so only keeping both saves the first committee.
	committees, err = newTestUpdater(t, base.ID, KeepCommittees).selectGenuineCommittees(t.Context(), scanMocks(t, n))
	require.NoError(t, err)
	require.Contains(t, committees, first)
	knownbug.ExpectFailure(t, "S17", func(t testing.TB) { require.NotContains(t, committees, stolen) })
}

// Round 2 is lost, so only the bisection finds the two committees of round 1. committees.txt has neither.
func TestUnrecordedCommitteeBeforeALostRoundCountsWithTheRegistrysVoters(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, slices.Repeat([]int{round.ColumnCount}, 3)...)
	stolen, term := round.Hash{1}, round.Term{Counter: 2, Committee: scanWithNewerRegistry(t, n).registry.GetCommittee().Hash}
	n.ReleaseInTerm(round.ID{}, round.Term{Counter: 1, Committee: stolen})
	first := n.ReleaseInTerm(round.ID{}, n.GetFirstTerm())
	n.StoreCertificate(first)
	lost := n.ReleaseInTerm(first.ID, term)
	hideRound(n, lost)
	newest := n.ReleaseInTerm(lost.ID, term)
	committees, err := newTestUpdater(t, round.ID{}, RevokeCommittees).selectGenuineCommittees(t.Context(), scanWithNewerRegistry(t, n))
	require.NoError(t, err)
	require.ElementsMatch(t, []round.Hash{first.Term.Committee, term.Committee}, committees)

	// A thief who controls these voters can produce the same certificate, and a base must exclude that thief.
	_, err = newTestUpdater(t, newest.ID, "").selectGenuineCommittees(t.Context(), scanWithNewerRegistry(t, n))
	require.ErrorContains(t, err, first.Term.Committee.String())
}

func TestRegistryEditRecordsItsCommittee(t *testing.T) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, round.ColumnCount)
	file := *n.File
	file.Path = filepath.Join(t.TempDir(), network.FileName)
	require.NoError(t, identity.WriteKeyFile(file.GetSiblingPath(network.RegistryKeyFileName), n.RegistryKey))
	require.NoError(t, network.WriteRegistry(file.GetSiblingPath(network.RegistryFileName), n.Registry))
	r := &Registrar{Network: &file, IsOffline: true, Progress: io.Discard}
	var expected []string
	for index := range byte(2) {
		_, err := r.EditRegistry(t.Context(), Edit{
			Apply: func(stakes Stakes) error { stakes[identity.NodeID{1, index}] = 0; return nil }, Confirm: func(Change) bool { return true },
		})
		require.NoError(t, err)
		registry, err := file.ReadRegistry()
		require.NoError(t, err)
		expected = append(expected, registry.GetCommittee().Hash.String())
	}
	signed, err := r.readSignedCommittees()
	require.NoError(t, err)
	require.Equal(t, expected, signed)
}

func TestAncestryEndsAtTheRetentionWindow(t *testing.T) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256", Interval: time.Second, Retention: 64 * time.Second}, round.ColumnCount, round.ColumnCount)
	term := round.Term{Counter: 1, Committee: round.Hash{1}}
	var newest *round.Header
	for range 100 {
		if newest = n.ReleaseInTerm(n.GetNewestRound(), term); newest.Number <= 100-64 {
			hideRound(n, newest)
		}
	}
	require.Zero(t, scanMocks(t, n).addAncestorCommittees(t.Context(), newest, committeeHeaders{}))
}

// Each round has its own committee. The ancestry ends at the last missing header, and the bisection covers the rest.
func TestMissingHeadersHideNoGenuineCommittee(t *testing.T) {
	for name, runLengths := range map[string][]int64{ // A negative length is a run of missing headers.
		"pruned start":         {-1, 5, -3, 2},
		"short run in a gap":   {2, -300, 1, -500, 2},
		"huge skip of numbers": {-1, 3, -1 << 60, 70, -100, 1, -200, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, round.ColumnCount)
			var parent round.ID
			var expected []round.Hash
			for _, length := range runLengths {
				if length < 0 {
					parent = round.ID{Number: parent.Number + uint64(-length), Hash: round.Hash{1}}
				}
				for range length {
					expected = append(expected, round.Hash{byte(1 + len(expected))})
					term := round.Term{Counter: uint64(len(expected)), Committee: expected[len(expected)-1]}
					parent = n.ReleaseFields(round.HeaderFields{Parent: parent, Term: term, ReleasedAt: time.Now()}, nil).ID
				}
			}
			// The chain proves no committee before a gap, so the default mode needs the directory's record.
			signer := newTestUpdater(t, parent, "")
			for _, hash := range expected {
				require.NoError(t, signer.recordSignedCommittee(&membership.Committee{Hash: hash}))
			}
			for mode, u := range map[string]*updater{"keep": newTestUpdater(t, parent, KeepCommittees), "default": signer} {
				t.Run(mode, func(t *testing.T) {
					t.Parallel()
					committees, err := u.selectGenuineCommittees(t.Context(), scanMocks(t, n))
					require.NoError(t, err)
					require.Subset(t, committees, expected)
				})
			}
		})
	}
}
