package network

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// The updates form a tree, because each names its predecessor, and a restored backup or an
// interrupted command can give one update two successors. A File holds one branch.
//
// Everyone follows the branch with the highest last version. A confirmed update is on that
// branch, because a command signs only a version that the voters have reserved; see Reservation.
// A recovery is too, because versions are Unix times, which exceed those that a backup lacks.
//
// Nobody trusts a revoked key again. A lower branch with a rotation therefore conflicts with the higher one, until
// that rotates the same key or the operator replaces the updates of its nodes. For the registry key only the latter helps.
//
// A wrong clock can give a lost update a higher version than the recovery that followed it. The terms of that version
// would outrank those of the recovery. So two branches also conflict unless their last recovery is above all of the other branch,
// and verifies its terms. If both branches have a recovery, nothing that they contain proves which came later. They are
// rivals, and the holders of the lower one switch only once most voters have; see FindDiscardedRecovery.

// AllVersions is the pinnedVersion of a caller that trusts no revoked key again.
const AllVersions = math.MaxUint64

// countCommonUpdates returns the length of the common prefix of two branches.
func (f *File) countCommonUpdates(other *File) int {
	count := min(len(f.updates), len(other.updates))
	for count > 0 && f.updates[count-1].hash != other.updates[count-1].hash {
		count--
	}
	return count
}

// Contains reports whether f has every update of other.
func (f *File) Contains(other *File) bool { return f.countCommonUpdates(other) == len(other.updates) }

// RevokesSignerOf reports whether other has updates that f lacks, of a registry key that f has replaced.
func (f *File) RevokesSignerOf(other *File) bool {
	count := f.countCommonUpdates(other)
	return count < len(other.updates) && !other.updates[count].signingKey.Equal(f.RegistryKey)
}

// IsSupersededBy reports whether a holder of f switches to other. It may discard the rotation of another key
// than the registry's if that has a version above pinnedVersion, as a client without stored rounds can.
func (f *File) IsSupersededBy(other *File, pinnedVersion uint64) bool {
	version := other.GetConfigurationVersion()
	if version <= f.GetConfigurationVersion() {
		return false
	}
	count := f.countCommonUpdates(other)
	discarded, recoveryVersion := f.updates[count:], findRecoveryVersion(other.updates[count:])
	isOrdered := recoveryVersion > f.GetConfigurationVersion() || recoveryVersion == 0 && findRecoveryVersion(discarded) == 0
	isOrdered = isOrdered && other.DescendsFromRecovery(round.Term{Configuration: f.GetConfigurationVersion(), Nonce: f.NewTermNonce(0)})
	return len(discarded) == 0 || version >= round.MinClockVersion && isOrdered && !f.RevokesSignerOf(other) &&
		!slices.ContainsFunc(discarded, func(update appliedUpdate) bool {
			return update.version <= pinnedVersion && !update.isRevocationIn(other.updates[count:])
		})
}

// isRevocationIn reports whether the publisher key and the operator's token that u replaces, if any, are replaced by updates too.
func (u appliedUpdate) isRevocationIn(updates []appliedUpdate) bool {
	return (!u.rotatesPublisherKey || slices.ContainsFunc(updates, func(other appliedUpdate) bool { return other.rotatesPublisherKey })) &&
		(!u.resetsOperatorToken || slices.ContainsFunc(updates, func(other appliedUpdate) bool { return other.resetsOperatorToken }))
}

// isDatedRecovery is false for the recoveries of releases up to 0.5.0, which have no time as their version.
func (u appliedUpdate) isDatedRecovery() bool {
	return u.isRecovery && u.version >= round.MinClockVersion
}

// findRecoveryVersion returns the version of the last launch or committee replacement among updates, or 0.
func findRecoveryVersion(updates []appliedUpdate) uint64 {
	for _, update := range slices.Backward(updates) {
		if update.isDatedRecovery() {
			return update.version
		}
	}
	return 0
}

// FindDiscardedRecovery returns the version of the first launch or committee replacement of f that other lacks, or 0.
// If there is one, IsSupersededBy rests on clocks alone, and the caller needs evidence that the network has left f.
func (f *File) FindDiscardedRecovery(other *File) uint64 {
	for _, update := range f.updates[f.countCommonUpdates(other):] {
		if update.isDatedRecovery() {
			return update.version
		}
	}
	return 0
}

// IsRivalOf reports whether each of f and other has a launch or a committee replacement that the other lacks.
func (f *File) IsRivalOf(other *File) bool {
	return f.FindDiscardedRecovery(other) > 0 && other.FindDiscardedRecovery(f) > 0
}

// MayBeLostRegistry reports whether a registry with version outranks that of f's last recovery, but was signed under none of
// f's updates. A registry's version counts on from that of its configuration.
func (f *File) MayBeLostRegistry(version uint64) bool {
	const maxChangeCount = 1 << 19
	recoveryVersion := findRecoveryVersion(f.updates)
	return recoveryVersion > 0 && version > recoveryVersion && version-f.GetVersionBefore(version) > maxChangeCount
}

// SelectBranch returns the one of f and other to which the holders of both switch, or ErrConflictingUpdate.
func (f *File) SelectBranch(other *File) (*File, error) {
	switch {
	case f.Contains(other) || other.IsSupersededBy(f, AllVersions):
		return f, nil
	case f.IsSupersededBy(other, AllVersions):
		return other, nil
	default:
		return nil, ErrConflictingUpdate
	}
}

// GetShortConfigurationHash returns the first 8 bytes of GetConfigurationHash, or 0 without an update.
func (f *File) GetShortConfigurationHash() uint64 {
	return f.GetShortHashOfVersion(f.GetConfigurationVersion())
}

// GetShortHashOfVersion returns what GetShortConfigurationHash was at version, or 0 if f lacks that version.
func (f *File) GetShortHashOfVersion(version uint64) uint64 {
	if version == 0 || !f.HasVersion(version) {
		return 0
	}
	return binary.BigEndian.Uint64(f.updates[f.CountUpdatesUpTo(version)-1].hash[:])
}

// HasUpdate reports whether a peer whose last update has version and shortHash is on f's branch, and not ahead.
func (f *File) HasUpdate(version, shortHash uint64) bool {
	return f.HasVersion(version) && f.GetShortHashOfVersion(version) == shortHash
}

// GetVersionBefore returns the highest version of f that is below version, or 0.
func (f *File) GetVersionBefore(version uint64) uint64 {
	if count := f.CountUpdatesUpTo(max(version, 1) - 1); count > 0 {
		return f.updates[count-1].version
	}
	return 0
}
