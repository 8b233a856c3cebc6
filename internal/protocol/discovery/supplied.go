package discovery

import (
	"errors"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// This file serves drivers that know the whole membership, as the simulator does.

// LoadSuppliedState is LoadInitialState for Config.IsDirectorySupplied.
func LoadSuppliedState(config *core.Config, s store.Store, registry *membership.Registry, directory *membership.Directory) (initial core.InitialState, err error) {
	initial.Registry, initial.Directory = registry, directory
	initial.OldestRound, initial.NewestRound = s.GetBounds()
	initial.Advertisement, err = loadAdvertisement(config, s, initial)
	initial.Custody = initial.Advertisement.Schedule.History
	return initial, err
}

// PreloadMembership stores registry and directory, which may be nil, unless s has a registry.
func PreloadMembership(config *core.Config, s store.Store, registry *membership.Registry, directory *membership.Directory) error {
	stored, err := readState(s, registryKey)
	if err != nil || stored != nil {
		return err
	}
	if directory != nil {
		err = s.WriteState(directoryKey, membership.EncodeSnapshot(config.NetworkID, directory.ListRecords()))
	}
	return errors.Join(err, s.WriteState(registryKey, registry.EncodeUpdate(nil)))
}

// GetOwnRecord returns this node's newest durable record, or nil.
func (s *Service) GetOwnRecord() *membership.Record { return s.advertiser.durable.Record }
