package network

import (
	"crypto/ed25519"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

const clockVersion = round.MinClockVersion

type branchSigner struct {
	t                         *testing.T
	root                      *File
	publisherKey, registryKey ed25519.PrivateKey
}

func newBranchSigner(t *testing.T) branchSigner {
	s := branchSigner{t: t, publisherKey: deriveKey(1), registryKey: deriveKey(2)}
	s.root = &File{RegistryKey: identity.GetPublicKey(s.registryKey)}
	s.root.PublisherKey = identity.GetPublicKey(s.publisherKey)
	require.NoError(t, s.root.applySettings(Settings{
		Scheme: "sha256", MaxRows: 2, StripeRows: 1, Interval: DefaultInterval, Retention: DefaultRetention, StakePerGroup: 1,
	}))
	return s
}

func (s branchSigner) signUpdate(file *File, version uint64, change Change) *File {
	updated, err := file.SignUpdateAt(s.registryKey, version, change)
	require.NoError(s.t, err)
	return updated
}

func TestHighestBranchWinsUnlessTheLowerOneRotatesAKey(t *testing.T) {
	s, otherKey := newBranchSigner(t), identity.GetPublicKey(deriveKey(3))
	common := s.signUpdate(s.root, 1, Change{MaxRows: 3})
	higher := s.signUpdate(common, clockVersion+9, Change{LaunchNonce: "higher"})
	for name, test := range map[string]struct {
		lower                           *File
		nodeSwitches, newClientSwitches bool
	}{
		"prefix":              {common, true, true},
		"limit":               {s.signUpdate(common, clockVersion, Change{MaxRows: 4}), true, true},
		"base":                {s.signUpdate(common, clockVersion, Change{HasBase: true}), true, true},
		"consecutive version": {s.signUpdate(s.root, 1, Change{MaxRows: 4}), true, true},
		"same version":        {s.signUpdate(common, clockVersion+9, Change{}), false, false},
		"publisher key":       {s.signUpdate(common, clockVersion, Change{PublisherKey: otherKey, HasBase: true}), false, true},
		"operator's token":    {s.signUpdate(common, clockVersion, Change{OperatorKey: round.Hash{1}}), false, true},
		"registry key":        {s.signUpdate(common, clockVersion, Change{RegistryKey: otherKey}), false, false},
	} {
		require.Equal(t, test.newClientSwitches, test.lower.IsSupersededBy(higher, 0), name)
		require.False(t, higher.IsSupersededBy(test.lower, 0), name)
		for _, pair := range [][2]*File{{higher, test.lower}, {test.lower, higher}} {
			if selected, err := pair[0].SelectBranch(pair[1]); test.nodeSwitches {
				require.Same(t, higher, selected, name)
			} else {
				require.ErrorIs(t, err, ErrConflictingUpdate, name)
			}
		}
	}
}

func TestLostUpdateOfAWrongClockUndoesNoRecovery(t *testing.T) {
	s := newBranchSigner(t)
	lost := s.signUpdate(s.root, clockVersion+100, Change{MaxRows: 4})
	for _, recovery := range []Change{{LaunchNonce: "launch"}, {HasBase: true, Committee: []byte{1}}} {
		recovered := s.signUpdate(s.root, clockVersion+1, recovery)
		require.False(t, recovered.IsSupersededBy(lost, 0))
		_, err := recovered.SelectBranch(lost)
		require.ErrorIs(t, err, ErrConflictingUpdate)
		_, err = lost.SelectBranch(s.signUpdate(recovered, clockVersion+200, Change{}))
		require.ErrorIs(t, err, ErrConflictingUpdate, "the terms of the lost update would outrank those of the recovery")
		require.True(t, lost.IsSupersededBy(s.signUpdate(recovered, clockVersion+200, recovery), AllVersions))
	}
}

// A lost branch of an earlier release may be longer than that of the launch which followed it.
func TestConsecutiveVersionsDecideNoConflict(t *testing.T) {
	s := newBranchSigner(t)
	lost := s.signUpdate(s.signUpdate(s.root, 1, Change{}), 2, Change{})
	_, err := s.signUpdate(s.root, 1, Change{LaunchNonce: "launch"}).SelectBranch(lost)
	require.ErrorIs(t, err, ErrConflictingUpdate)
}

func TestHeadersOfADiscardedBranchVerifyOnlyWithTheSameKey(t *testing.T) {
	s, lostKey := newBranchSigner(t), deriveKey(3)
	file := s.signUpdate(s.root, clockVersion+9, Change{})
	verifyHeader := func(file *File, key ed25519.PrivateKey, version uint64) error {
		header, err := round.HeaderFields{Term: round.Term{Configuration: version, Counter: 1}}.Sign(key)
		require.NoError(t, err)
		_, err = file.VerifyHeader(header.Encode())
		return err
	}
	require.NoError(t, verifyHeader(file, s.publisherKey, clockVersion))
	require.ErrorIs(t, verifyHeader(file, lostKey, clockVersion), round.ErrOtherBranch)
	require.ErrorIs(t, verifyHeader(file, s.publisherKey, 1), round.ErrOtherBranch, "a consecutive version orders no term")
	require.ErrorIs(t, verifyHeader(file, lostKey, clockVersion+9), round.ErrInvalidHeader)
	require.ErrorIs(t, verifyHeader(file, s.publisherKey, clockVersion+10), round.ErrNewerConfiguration)

	rotated := s.signUpdate(file, clockVersion+20, Change{PublisherKey: identity.GetPublicKey(deriveKey(4)), HasBase: true})
	for _, version := range []uint64{0, clockVersion, clockVersion + 9, clockVersion + 19} {
		require.ErrorIs(t, verifyHeader(rotated, s.publisherKey, version), round.ErrRevokedKey)
	}
}

// verifyHeaderOf verifies with file a header of the last configuration of signerFile.
func (s branchSigner) verifyHeaderOf(file, signerFile *File) error {
	term := round.Term{Configuration: signerFile.GetConfigurationVersion(), Counter: 1, Nonce: signerFile.NewTermNonce(math.MaxUint64)}
	require.True(s.t, term.IsSealing())
	header, err := round.HeaderFields{Term: term}.Sign(s.publisherKey)
	require.NoError(s.t, err)
	_, err = file.VerifyHeader(header.Encode())
	return err
}

func TestTermOfALostUpdateNeverOutranksThoseOfARecovery(t *testing.T) {
	s := newBranchSigner(t)
	verifyHeader := s.verifyHeaderOf
	launched := s.signUpdate(s.root, clockVersion, Change{LaunchNonce: "first", TermTag: 1})
	for _, recovery := range []Change{{LaunchNonce: "second", TermTag: 2}, {HasBase: true, Committee: []byte{1}, TermTag: 2}} {
		recovered := s.signUpdate(launched, clockVersion+10, recovery)
		updated := s.signUpdate(recovered, clockVersion+30, Change{})
		for _, lostVersion := range []uint64{clockVersion + 10, clockVersion + 20, clockVersion + 30} {
			require.ErrorIs(t, verifyHeader(updated, s.signUpdate(launched, lostVersion, Change{})), round.ErrOtherBranch)
		}
		earlier, unconfirmed := s.signUpdate(launched, clockVersion+5, Change{}), s.signUpdate(recovered, clockVersion+20, Change{})
		for _, signerFile := range []*File{launched, earlier, recovered, unconfirmed, updated} {
			require.NoError(t, verifyHeader(updated, signerFile))
		}
	}
}

// The rounds between the two launches were acknowledged after those of each lost branch, although their version is lower.
func TestSecondLaunchRevivesNoBranchThatTheFirstHasGivenUp(t *testing.T) {
	s := newBranchSigner(t)
	for _, backup := range []*File{s.root, s.signUpdate(s.root, clockVersion, Change{LaunchNonce: "initial", TermTag: 1})} {
		first := s.signUpdate(backup, clockVersion+10, Change{LaunchNonce: "first", TermTag: 2})
		second := s.signUpdate(first, clockVersion+200, Change{LaunchNonce: "second", TermTag: 3})
		lostLaunch := s.signUpdate(backup, clockVersion+100, Change{LaunchNonce: "lost", TermTag: 4})
		for _, lost := range []*File{
			s.signUpdate(backup, clockVersion+100, Change{}), lostLaunch, s.signUpdate(lostLaunch, clockVersion+101, Change{LaunchNonce: "lost", TermTag: 5}),
		} {
			require.ErrorIs(t, s.verifyHeaderOf(second, lost), round.ErrOtherBranch)
			require.False(t, lost.IsSupersededBy(second, AllVersions), "the node could not verify its own vote")
		}
	}
}

func TestRoundsOfALaunchThatASecondRestoreHasLostStayValid(t *testing.T) {
	s := newBranchSigner(t)
	backup := s.signUpdate(s.root, clockVersion, Change{LaunchNonce: "initial", TermTag: 1})
	lost := s.signUpdate(s.signUpdate(backup, clockVersion+10, Change{LaunchNonce: "lost", TermTag: 2}), clockVersion+11, Change{})
	later := s.signUpdate(backup, clockVersion+20, Change{LaunchNonce: "later", TermTag: 3})
	require.NoError(t, s.verifyHeaderOf(later, lost))
	require.True(t, lost.IsSupersededBy(later, AllVersions))
}

// All clocks were ahead at two consecutive lost launches. The tag of the first has the last four bits of the surviving launch's.
func TestSecondLaunchRevivesNoLostLaunchWithACollidingParentTag(t *testing.T) {
	s := newBranchSigner(t)
	first := s.signUpdate(s.root, clockVersion+10, Change{LaunchNonce: "first", TermTag: 0x12})
	second := s.signUpdate(first, clockVersion+200, Change{LaunchNonce: "second", TermTag: 3})
	lost := s.signUpdate(s.signUpdate(s.root, clockVersion+100, Change{LaunchNonce: "lost", TermTag: 0x22}), clockVersion+101, Change{LaunchNonce: "lost", TermTag: 4})
	err := s.verifyHeaderOf(second, lost)
	knownbug.ExpectFailure(t, "L706", func(t testing.TB) { require.ErrorIs(t, err, round.ErrOtherBranch) })
}
