package round

import (
	"fmt"
	"sort"
)

// MinClockVersion separates the configuration versions that are Unix times in microseconds from the
// consecutive ones of releases up to 0.5.0, which two branches of the updates may share.
const MinClockVersion = 1 << 50

// ErrOtherBranch reports input that names an update of another branch, and has no key of this one.
var ErrOtherBranch = fmt.Errorf("%w or belongs to a discarded update", ErrRevokedKey)

// GetConfigurationVersion returns the version of the last configuration update, or 0 without one.
func (p Parameters) GetConfigurationVersion() uint64 {
	if count := len(p.EarlierConfigurations); count > 0 {
		return p.EarlierConfigurations[count-1].NextVersion
	}
	return 0
}

// CountUpdatesUpTo returns the number of updates whose version is at most version.
func (p Parameters) CountUpdatesUpTo(version uint64) int {
	return sort.Search(len(p.EarlierConfigurations), func(index int) bool { return p.EarlierConfigurations[index].NextVersion > version })
}

// HasVersion reports whether version is 0, or that of one of p's updates.
func (p Parameters) HasVersion(version uint64) bool {
	count := p.CountUpdatesUpTo(version)
	return version == 0 || count > 0 && p.EarlierConfigurations[count-1].NextVersion == version
}

// GetConfiguration returns the configuration that verifies what was signed under version, or an error
// that wraps ErrUnverifiable.
//
// A version between those of two updates belongs to a discarded branch. The preceding configuration verifies
// its rounds, which stay readable and precede all later terms, unless that branch has rotated the publisher key.
func (p Parameters) GetConfiguration(version uint64) (Configuration, error) {
	switch current := p.GetConfigurationVersion(); {
	case version > current:
		return Configuration{}, fmt.Errorf("%w: version is %d, and %d is known", ErrNewerConfiguration, version, current)
	case version == current:
		return Configuration{PublisherKey: p.PublisherKey, MaxRows: p.MaxRows, RetentionRounds: p.RetentionRounds}, nil
	}
	configuration := p.EarlierConfigurations[p.CountUpdatesUpTo(version)]
	switch {
	case p.HasVersion(version):
	case version < MinClockVersion:
		return Configuration{}, ErrOtherBranch
	default:
		configuration.MaxRows = RowCountLimit
	}
	return configuration, nil
}

// GetTermConfiguration is GetConfiguration for what was signed in term.
func (p Parameters) GetTermConfiguration(term Term) (Configuration, error) {
	configuration, err := p.GetConfiguration(term.Configuration)
	if err == nil && !p.DescendsFromRecovery(term) {
		return Configuration{}, ErrOtherBranch
	}
	return configuration, err
}

// ClassifySignatureError returns err, the failure of a signature under version, unless an update
// of another branch may have named the signer's key. An honest peer can send such a signature.
func (p Parameters) ClassifySignatureError(version uint64, err error) error {
	if p.HasVersion(version) {
		return err
	}
	return fmt.Errorf("signature under configuration %d %w", version, ErrOtherBranch)
}
