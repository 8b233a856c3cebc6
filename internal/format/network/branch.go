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
// Nobody discards the rotation of a key, or its thief could undo it. A lower branch with a rotation
// therefore conflicts with the higher one, until the operator replaces the updates of its nodes.
//
// A wrong clock can give a lost update a higher version than the recovery that followed it. The terms of that version
// would outrank those of the recovery. So two branches also conflict unless their last recovery is above all of the other branch.

// AllVersions is the pinnedVersion of a caller that discards no key rotation.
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
	return len(discarded) == 0 || version >= round.MinClockVersion && isOrdered && !f.RevokesSignerOf(other) &&
		!slices.ContainsFunc(discarded, func(update appliedUpdate) bool { return update.rotatesKey && update.version <= pinnedVersion })
}

// findRecoveryVersion returns the version of the last launch or committee replacement among updates, or 0.
// Those of releases up to 0.5.0 have no time as their version, and do not count.
func findRecoveryVersion(updates []appliedUpdate) uint64 {
	for _, update := range slices.Backward(updates) {
		if update.isRecovery && update.version >= round.MinClockVersion {
			return update.version
		}
	}
	return 0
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
