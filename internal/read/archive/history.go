package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strconv"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// history is a configuration with all its earlier versions.
type history struct {
	current  *network.File
	versions map[uint64]*network.File
	// bases has the last decided round of each version with a base or a launch. A launch names no hash.
	bases map[uint64]round.ID
	// branches has the launches from which a later one did not continue. They are not in bases.
	branches []branch
	// launchEnds has the newest round that each launch without a base knew.
	launchEnds    map[uint64]round.Number
	continuations continuations
	// linked has the hash of each segment that a walk has proven under current as a key.
	linked sync.Map
}

// branch is the versions from an abandoned launch up to endVersion, exclusive. Their rounds after lastSharedRound are discarded.
type branch struct {
	firstVersion, endVersion uint64
	lastSharedRound          round.Number
}

func newHistory(current *network.File, continued continuations) (h *history, err error) {
	file := current.WithoutUpdates()
	h = &history{current: current, versions: map[uint64]*network.File{0: file}, bases: map[uint64]round.ID{}, launchEnds: map[uint64]round.Number{}, continuations: continued}
	var launches []*network.File
	known := continuations{}
	maps.Copy(known, continued)
	for _, update := range current.ListUpdatesAfter(0) {
		if file, err = file.ApplyUpdates(update); err != nil {
			return nil, err
		}
		version := file.GetConfigurationVersion()
		if h.versions[version] = file; file.LaunchVersion == version {
			launches = append(launches, file)
		}
		if file.Base.Version != version {
			continue
		}
		// A base may precede the first checkpoint after a launch.
		if decided, err := checkpoint.DecodeContents(file.Base.Checkpoint); err == nil {
			known.addCommitted(decided.ContinueUnder(file).Continuations)
		}
		h.bases[version] = round.ID{}
		if base := checkpoint.GetBase(file); base != nil {
			h.bases[version] = base.Round
		} else if file.Base.Header != nil {
			h.bases[version] = file.Base.Header.ID
		}
	}
	h.addLaunches(launches, known)
	return h, nil
}

// addLaunches follows the current chain back through launches, which are in ascending order. One that
// it passes by was interrupted, or its chain was lost, so it gives up no round of the earlier versions.
func (h *history) addLaunches(launches []*network.File, known continuations) {
	var successorVersion, parentVersion uint64
	for _, launch := range slices.Backward(launches) {
		version := launch.LaunchVersion
		if successorVersion > 0 && version > parentVersion {
			h.branches = append(h.branches, branch{version, successorVersion, launch.LaunchRound})
			continue
		}
		continued := known[version]
		if successorVersion, parentVersion = version, max(launch.LaunchParentVersion, continued.parentVersion); launch.Base.Version != version {
			h.bases[version] = round.ID{Number: max(launch.LaunchRound, continued.lastRound)}
			h.launchEnds[version] = max(launch.LaunchRound, launch.EarlierConfigurations[len(launch.EarlierConfigurations)-1].EndRound)
		}
	}
}

// getBaseVersion returns the last update that may have discarded rounds.
func getBaseVersion(file *network.File) uint64 { return max(file.Base.Version, file.LaunchVersion) }

// getLastKeptRound returns the highest round of version that no base up to lastVersion has discarded.
func (h *history) getLastKeptRound(version, lastVersion uint64) round.Number {
	last := round.Number(math.MaxInt64)
	for baseVersion, base := range h.bases {
		if version < baseVersion && baseVersion <= lastVersion {
			last = min(last, base.Number)
		}
	}
	for _, abandoned := range h.branches {
		if abandoned.firstVersion <= version && version < abandoned.endVersion && abandoned.endVersion <= lastVersion {
			last = min(last, abandoned.lastSharedRound)
		}
	}
	return last
}

// getEndRound returns the last round of a segment that is not discarded. It is below name.first if all are.
func (h *history) getEndRound(name segmentName) round.Number {
	return min(name.last, h.getLastKeptRound(name.version, network.AllVersions))
}

func (h *history) isBase(id round.ID) bool {
	for _, base := range h.bases {
		if base == id {
			return true
		}
	}
	return false
}

// readHistory returns the newest known configuration, which has the version of name. If the network has not
// supplied that version, the archive's updates must extend the known ones.
func (a *Archive) readHistory(ctx context.Context, name segmentName) (*history, error) {
	known, err := a.extendHistory(nil)
	if err != nil || known.versions[name.version] != nil {
		return known, err
	}
	var updates []byte
	for key := getUpdatesKey(name.version); name.version > known.current.GetConfigurationVersion() && len(updates) < maxUpdatesBytes; {
		block, err := a.store.ReadRange(ctx, key, int64(len(updates)), blockBytes)
		if err != nil {
			return nil, err
		}
		if updates = append(updates, block...); len(block) < blockBytes {
			break
		}
	}
	if known, err = a.extendHistory(slices.Clip(updates)); err != nil {
		return nil, newInvalidError(name, err)
	} else if known.versions[name.version] == nil {
		return nil, newInvalidError(name, fmt.Errorf("the network has no configuration %d", name.version))
	}
	return known, nil
}

// readNewestUpdates extends the history by the archive's last updates, which may give up rounds of its earlier segments.
// It is for a reader without the network, whose updates take precedence.
func (a *Archive) readNewestUpdates(ctx context.Context) error {
	_, err := a.updateSearches.Get(ctx, struct{}{}, func(ctx context.Context) (struct{}, error) {
		var newest uint64
		for object, err := range a.store.ListObjects(ctx, updatesDirectory, getUpdatesKey(a.getNetwork().GetConfigurationVersion())) {
			if err != nil {
				return struct{}{}, err
			} else if version, _ := strconv.ParseUint(path.Base(object.Key), 10, 64); getUpdatesKey(version) == object.Key {
				newest = max(newest, version)
			}
		}
		_, err := a.readHistory(ctx, segmentName{version: newest})
		if errors.Is(err, ErrInvalid) { // They may be of a branch that the network has left.
			err = nil
		}
		return struct{}{}, err
	})
	return err
}

// extendHistory applies updates to the known configuration. The network's updates take precedence over those from earlier calls.
func (a *Archive) extendHistory(updates []byte) (*history, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	own := a.getNetwork()
	file := own
	if a.history != nil && (own == a.ownFile || a.history.current.Contains(own)) {
		file = a.history.current
	}
	file, err := file.ApplyUpdates(updates)
	if err != nil {
		return nil, err
	}
	if a.history == nil || a.history.current != file || !maps.Equal(a.history.continuations, a.continuations) {
		extended, err := newHistory(file, a.continuations)
		if err != nil {
			return nil, err
		}
		a.history = extended
	}
	a.ownFile = own
	return a.history, nil
}
