package registrar

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// chooseVersionWithOffset signs with a clock that is offset ahead of those of the nodes.
func chooseVersionWithOffset(t *testing.T, offset time.Duration, kind versionKind) uint64 {
	signer := &Registrar{
		Progress: t.Output(), Clock: func() time.Time { return time.Now().AddDate(30, 0, 0).Add(offset) },
		clockOffsets: []time.Duration{-offset, -offset, time.Hour}, hasRound: true,
	}
	version, err := signer.chooseVersion(t.Context(), 0, kind)
	require.NoError(t, err)
	return version
}

func TestRecoveryOutranksEarlierUpdatesDespiteToleratedClockErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		offsets := []time.Duration{-maxClockOffset, 0, maxClockOffset}
		for _, lostKind := range []versionKind{ordinaryVersion, recoveryVersion, launchVersion} {
			for _, lostOffset := range offsets {
				for _, offset := range offsets {
					lost := chooseVersionWithOffset(t, lostOffset, lostKind)
					time.Sleep(time.Second)
					require.Greater(t, chooseVersionWithOffset(t, offset, launchVersion), lost)
				}
			}
		}
	})
}

func TestOneOfTwoNodesAndTheSignerDateNoUpdateInTheFuture(t *testing.T) {
	signer := &Registrar{
		Clock: func() time.Time { return time.Now().Add(maxClockOffset) }, clockOffsets: []time.Duration{0, -maxClockOffset}, hasRound: true,
	}
	version, err := signer.chooseVersion(t.Context(), 0, ordinaryVersion)
	require.NoError(t, err)
	require.LessOrEqual(t, version, uint64(time.Now().UnixMicro()))
}

func TestRecoveryOutranksChangesThatFollowAnUpdateInTheFuture(t *testing.T) {
	signer, restoredVersion := &Registrar{hasRound: true}, uint64(time.Now().Add(time.Hour).UnixMicro())
	lostVersion := restoredVersion
	for range 1000 {
		var err error
		lostVersion, err = signer.chooseVersion(t.Context(), lostVersion, ordinaryVersion)
		require.NoError(t, err)
	}
	for _, kind := range []versionKind{recoveryVersion, launchVersion} {
		version, err := signer.chooseVersion(t.Context(), restoredVersion, kind)
		require.NoError(t, err)
		require.Greater(t, version, lostVersion)
	}
}

func TestVotersOverruleBootstrapNodesThatReportWrongClocks(t *testing.T) {
	for _, signerOffset := range []time.Duration{0, time.Hour} {
		memnet.Test(t, func(t *testing.T) {
			n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 128, 128, 128)
			p := &voterPoll{members: scanMocks(t, n), Registrar: &Registrar{
				Clock: func() time.Time { return time.Now().Add(signerOffset) }, clockOffsets: []time.Duration{time.Hour, -time.Hour, 0}, hasRound: true,
			}}
			p.consultVoterClocks(t.Context())
			_, err := p.chooseVersion(t.Context(), 0, ordinaryVersion)
			require.Equal(t, signerOffset != 0, err != nil, "chooseVersion returned %v", err)
		})
	}
}

func TestRecoveryHasANewTermTag(t *testing.T) {
	generated := generateNetwork(t, 1)
	file := generated.File
	for index, change := range []network.Change{{LaunchNonce: "first"}, {}, {HasBase: true, Committee: []byte{1}}, {LaunchNonce: "second"}} {
		next, err := signTaggedUpdate(file, generated.RegistryKey, round.MinClockVersion+uint64(index), change)
		require.NoError(t, err)
		require.NotEmpty(t, next.Recoveries)
		require.Equal(t, change.IsRecovery(), next.NewTermNonce(0) != file.NewTermNonce(0))
		file = next
	}
}

func TestUpdateWithoutAKnownLaunchRanksBelowAnEarlierLaunch(t *testing.T) {
	signer := &Registrar{Network: &network.File{}}
	launch, err := signer.chooseVersion(t.Context(), 0, launchVersion)
	require.NoError(t, err)
	for _, kind := range []versionKind{ordinaryVersion, recoveryVersion} {
		version, err := signer.chooseVersion(t.Context(), 0, kind)
		require.NoError(t, err)
		require.Less(t, version, launch)
	}
}

// A launch of release 0.6.0 signs no registry, so the offline one conflicts with none.
func TestRegistryThatWasSignedWithoutTheLastLaunchIsNotSent(t *testing.T) {
	generated := generateNetwork(t, 1)
	launched, err := generated.File.SignUpdateAt(generated.RegistryKey, round.MinClockVersion, network.Change{LaunchNonce: "nonce"})
	require.NoError(t, err)
	next, err := membership.SignRegistry(generated.RegistryKey, launched.NetworkID, generated.Registry.GetHead().Version+1, generated.Registry.ListMembers()[1:])
	require.NoError(t, err)
	signer := &Registrar{Network: launched}
	unsent := localRegistry{Registry: generated.Registry}.withSuccessor(next)
	err = signer.sendStoredRegistry(t.Context(), unsent, &voterPoll{Registrar: signer, registry: generated.Registry})
	require.ErrorContains(t, err, "signed without the last launch")
}
