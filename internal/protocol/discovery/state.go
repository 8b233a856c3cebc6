package discovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/budget"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// The keys of the component's state in the store.
const (
	advertisementKey = "advertisement"
	registryKey      = "registry"
	directoryKey     = "directory"
	parametersKey    = "parameters"
	updatesKey       = "configuration-updates"
)

const (
	advertisementVersion = 1
	writeRetryDelay      = 5 * time.Second
)

// storedAdvertisement is the JSON value under advertisementKey. The schedule and
// the record are one value, so that a crash cannot separate them.
type storedAdvertisement struct {
	Version int
	NodeID  identity.NodeID
	membership.Advertisement
	EncodedRecord []byte
	// StateID is the ID from store.Store.WriteStateWithID. Earlier releases stored none.
	StateID string `json:",omitempty"`
}

func writeAdvertisement(s store.Store, id identity.NodeID, advertisement membership.Advertisement) error {
	return s.WriteStateWithID(advertisementKey, func(stateID string) ([]byte, error) {
		return json.Marshal(storedAdvertisement{
			Version: advertisementVersion, NodeID: id, Advertisement: advertisement, EncodedRecord: advertisement.Record.Encode(), StateID: stateID,
		})
	})
}

func decodeAdvertisement(s store.Store, id identity.NodeID, encoded []byte) (advertisement membership.Advertisement, err error) {
	var stored storedAdvertisement
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return advertisement, err
	}
	switch {
	case stored.Version != advertisementVersion:
		return advertisement, fmt.Errorf("format version is %d, expected %d", stored.Version, advertisementVersion)
	case stored.NodeID != id:
		return advertisement, fmt.Errorf("the store belongs to node %s, but the identity key is that of node %s", stored.NodeID, id)
	case len(stored.EncodedRecord) > 0:
		stored.Record, err = membership.DecodeRecord(stored.EncodedRecord)
	}
	origin, idError := s.GetStateOrigin(advertisementKey, stored.StateID)
	stored.IsRecovering = stored.IsRecovering || origin == store.OriginCopied
	return stored.Advertisement, errors.Join(err, idError, stored.Schedule.History.Validate())
}

// readState returns nil for a missing or damaged value, which peers will supply.
func readState(s store.Store, key string) ([]byte, error) {
	value, err := s.ReadState(key)
	if store.IsMissingOrDamaged(err) {
		return nil, nil
	}
	return value, err
}

// LoadInitialState reads a machine's initial state from s. It applies the
// configured offer and the registry's stake and makes the result durable, so
// that the custody count is right from the machine's first event. It also applies
// the stored configuration updates to config.
func LoadInitialState(config *core.Config, s store.Store) (core.InitialState, error) {
	if err := validateOffer(config.OfferedGroupCount); err != nil {
		return core.InitialState{}, err
	}
	initial := core.InitialState{Directory: membership.NewDirectory(nil)}
	initial.OldestRound, initial.NewestRound = s.GetBounds()
	var err error
	if !config.IsDirectorySupplied {
		if initial.Registry, err = loadConfiguration(config, s); err != nil {
			return initial, err
		}
		initial.NewestRound = findNewestValidRound(config.Network, s)
		if err := loadDirectory(config, s, &initial); err != nil {
			return initial, fmt.Errorf("load directory: %w", err)
		}
	}
	initial.Advertisement, err = loadAdvertisement(config, s, initial)
	if err != nil {
		return initial, fmt.Errorf("load custody advertisement: %w", err)
	}
	initial.Custody = initial.Advertisement.Schedule.History
	return initial, nil
}

// loadRegistry returns the newer of the stored registry and the file. isRepair is set if config discards stored updates.
// It ignores a registry of a discarded update, which a wrong clock may have dated after the network's, and which would replace that.
func loadRegistry(config *core.Config, s store.Store, isRepair bool) (*membership.Registry, error) {
	encoded, err := readState(s, registryKey)
	if err != nil {
		return nil, err
	}
	// A registry counts as missing if its key was replaced, or is named by an update that the store has lost.
	stored, _ := config.Network.ApplyRegistryUpdate(nil, encoded)
	if isRepair && config.Network.MayBeLostRegistry(stored.GetHead().Version) {
		stored = nil
		_ = s.WriteReservedState(registryKey, nil) // After a failure, the network's registry replaces it.
	}
	if stored != nil { // This reserves the space for the registry of a handover, which must succeed on a full disk.
		_ = s.WriteReservedState(registryKey, encoded)
	}
	supplied, err := config.Network.ReadRegistry()
	if errors.Is(err, membership.ErrInvalidRegistry) { // Its key may be that of an update which the node has yet to learn.
		return stored, nil
	}
	if err != nil || !supplied.GetHead().Supersedes(stored.GetHead()) || config.Network.MayBeLostRegistry(supplied.GetHead().Version) {
		return stored, err
	}
	// The file may be gone at the next start. While it exists it stands in for a
	// failed write, so a full disk need not stop the node.
	_ = s.WriteReservedState(registryKey, supplied.EncodeUpdate(nil))
	return supplied, nil
}

func loadDirectory(config *core.Config, s store.Store, initial *core.InitialState) (err error) {
	initial.StoredSegments, err = readSegments(config.NetworkID, s)
	records := slices.Concat(initial.StoredSegments...)
	if err == nil && len(records) == 0 {
		records, err = config.Network.ReadPreloadedRecords()
	}
	initial.Directory = membership.NewCurrentDirectory(records, config.Parameters)
	if initial.Registry != nil { // Without a registry, the records still lead to peers that have one.
		initial.Directory = initial.Directory.WithRegistry(initial.Registry)
	}
	return err
}

func loadAdvertisement(config *core.Config, s store.Store, initial core.InitialState) (membership.Advertisement, error) {
	var stored membership.Advertisement
	encoded, err := readState(s, advertisementKey)
	if encoded != nil {
		stored, err = decodeAdvertisement(s, config.NodeID, encoded)
	}
	if err != nil {
		return stored, err
	}
	next := restoreRecord(config, stored, initial.Directory.GetRecord(config.NodeID).GetUnlimited())
	next.IsRecovering = next.IsRecovering || encoded == nil && !config.IsDirectorySupplied
	// A rise that does not fit is left to the advertiser, which reports it.
	fitsDisk := func(groupCount int) bool {
		return groupCount <= next.Schedule.History.GetCurrentCount() || checkSpace(config, s, initial.NewestRound, groupCount, false) == nil
	}
	// A node without a record has yet to learn from its peers how many rounds are retained.
	knowsRounds := next.Record != nil || config.IsDirectorySupplied || config.OfferedGroupCount <= custody.MinGroupCount
	if offered := config.OfferedGroupCount; offered != next.ConfiguredCount && knowsRounds &&
		!lacksConsent(config, initial.Registry, next.Schedule.History, offered) && fitsDisk(offered) &&
		budget.CheckOffer(config, next.Schedule.History.GetCurrentCount(), offered) == nil {
		next, _ = applyOfferedCount(config, initial.Registry, next, offered)
	}
	stakeCount := getStakeGroupCount(config, initial.Registry)
	if !fitsDisk(stakeCount) {
		stakeCount = max(custody.MinGroupCount, next.Schedule.RequiredCount)
	}
	next = applyRequiredCount(next, stakeCount)
	if isSameAdvertisement(next, stored) {
		return stored, nil
	}
	// On a full disk the node must still start and serve what it has advertised.
	if err = writeAdvertisement(s, config.NodeID, next); err != nil && encoded != nil {
		return stored, nil //nolint:nilerr // The advertiser repeats the write and reports its error.
	}
	return next, err
}

func validateOffer(groupCount int) error {
	if groupCount < 0 || groupCount > round.ColumnCount {
		return fmt.Errorf("%w: group_count is %d, expected 0 to %d", ErrInvalidGroupCount, groupCount, round.ColumnCount)
	}
	return nil
}

func getStakeGroupCount(config *core.Config, registry *membership.Registry) int {
	stake, isMember := registry.GetStake(config.NodeID)
	switch {
	case config.IsPublisher:
		return round.ColumnCount
	case isMember:
		return custody.GetStakeGroupCount(stake, config.Network.StakePerGroup)
	}
	return custody.MinGroupCount
}

// restoreRecord adopts record, this node's own or nil, if it is newer than a's.
func restoreRecord(config *core.Config, a membership.Advertisement, record *membership.Record) membership.Advertisement {
	if record != nil && record.Supersedes(a.Record) {
		a.Record, a.Schedule = record, a.Schedule.Restore(record.Custody)
		if len(a.HistoryBeforeRise) > 0 {
			a.HistoryBeforeRise = a.HistoryBeforeRise.Merge(record.Custody)
		}
		// A configured count that differs from the one which the offer replaced is the later change.
		isAPIOffer := record.OfferedCount > 0 && record.OfferedCount != record.ConfiguredCount
		if configured := config.OfferedGroupCount; isAPIOffer && configured == 0 || record.OfferedCount > 0 && configured == record.ConfiguredCount {
			a.OfferedCount, a.ConfiguredCount = record.OfferedCount, configured
		}
	}
	return a
}

func applyRequiredCount(a membership.Advertisement, stakeGroupCount int) membership.Advertisement {
	a.Schedule = a.Schedule.Require(max(stakeGroupCount, a.OfferedCount))
	if len(a.HistoryBeforeRise) > 0 { // The registry restores the count from stake.
		a.HistoryBeforeRise = a.HistoryBeforeRise.Raise(stakeGroupCount)
		a.CountBeforeRise = max(stakeGroupCount, min(a.CountBeforeRise, a.Schedule.RequiredCount))
	}
	return a
}

// applyOfferedCount returns a with an offer, which also replaces the configured one. It
// reports whether that starts a rise, which riseCheck ends. The peers alone could restore it after a rollback.
func applyOfferedCount(config *core.Config, registry *membership.Registry, a membership.Advertisement, groupCount int) (_ membership.Advertisement, isRise bool) {
	requiredCount := max(a.Schedule.RequiredCount, a.OfferedCount, getStakeGroupCount(config, registry))
	a.OfferedCount, a.ConfiguredCount = groupCount, config.OfferedGroupCount
	hasPeers := !config.IsDirectorySupplied && registry.HasMember(config.NodeID)
	// An offer that only cancels a pending fall is a rise too.
	if isRise = hasPeers && groupCount > requiredCount && len(a.HistoryBeforeRise) == 0; isRise {
		a.HistoryBeforeRise, a.CountBeforeRise = a.Schedule.History, requiredCount
	}
	return a, isRise
}

func isSameAdvertisement(a, b membership.Advertisement) bool {
	return a.Record == b.Record && a.OfferedCount == b.OfferedCount && a.ConfiguredCount == b.ConfiguredCount && a.Schedule.Equal(b.Schedule) &&
		a.IsRecovering == b.IsRecovering && slices.Equal(a.HistoryBeforeRise, b.HistoryBeforeRise) && a.CountBeforeRise == b.CountBeforeRise
}
