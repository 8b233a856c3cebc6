package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// The store is listed every maxSurveyPeriod, or after 1/flushDivisor of a short retention window.
const maxSurveyPeriod = 5 * time.Minute

func (a *Archiver) getSurveyPeriod() time.Duration {
	return min(maxSurveyPeriod, a.GetStatus().Retention/flushDivisor)
}

// surveyStoreIfDue compares the inventory with the store. After a failure, a complete inventory stays usable.
func (a *Archiver) surveyStoreIfDue(ctx context.Context) error {
	a.updateFloor()
	isEmpty := a.inventory.lacksStartRecord && len(a.inventory.segments) == 0
	if a.inventory.isComplete && !isEmpty {
		if time.Since(a.inventory.surveyedAt) < a.getSurveyPeriod() {
			return nil
		}
		if err := a.repeatSurvey(ctx); !errors.Is(err, errInventoryChanged) {
			return err
		}
		a.options.Logger.Warn("objects have vanished from the store, so all of it is listed again")
	}
	return a.runFirstSurvey(ctx)
}

// updateFloor takes the floor from the newest known checkpoint.
func (a *Archiver) updateFloor() {
	if known := a.options.Network.GetProof().GetCheckpoint(); known != nil && a.floor > 0 {
		a.floor = max(a.floor, known.GetFloor(), known.FirstRound)
	}
	if len(a.inventory.foundCertificates) > 0 { // The expiry of such a round leaves no gap.
		a.updateStored()
	}
}

func (a *Archiver) runFirstSurvey(ctx context.Context) error {
	source, startedAt := a.options.Network, time.Now()
	a.inventory = inventory{segments: map[segmentName]*storedSegment{}}
	committed, err := source.ReadCheckpoint(ctx)
	if err != nil {
		return err
	}
	floor, err := source.FindFloor(ctx, committed)
	if err != nil {
		return err
	}
	h, err := a.archive.extendHistory(nil)
	if err != nil {
		return err
	} else if committed.Round.Number > h.getLastKeptRound(committed.Term.Configuration, network.AllVersions) {
		return errNoLaunchCheckpoint
	}
	isFirst := a.floor == 0
	a.floor, a.inventory.history, a.inventory.ownRound = max(floor, committed.FirstRound), h, endlessRound
	if err := a.listStore(ctx); err != nil {
		return err
	}
	if err := a.recoverContinuedRounds(ctx); err != nil {
		return err
	}
	if err := a.findFromRound(committed.Round.Number); err != nil {
		return err
	}
	if err := a.adoptNewestSegment(ctx); err != nil {
		return err
	}
	a.checkFlawedSegments(ctx)
	a.checkRetainedSegments(ctx)
	if err := a.recordStart(ctx); err != nil {
		return err
	}
	if a.inventory.isComplete = true; isFirst {
		a.options.Logger.Info("archiving", "namespaces", a.options.Namespaces, "next_round", a.listHoles()[0].first, "oldest_round", floor, "committed_round", committed.Round.Number)
	}
	return a.finishSurvey(ctx, startedAt)
}

// recoverContinuedRounds counts the segments again that a launch seems to give up, if they have rounds of a gap and the chain has kept them.
func (a *Archiver) recoverContinuedRounds(ctx context.Context) error {
	for i := &a.inventory; ; a.updateStored() {
		holes, first := a.listHoles(), a.floor
		for name := range i.segments {
			if next := max(name.first, i.getRange(name).last+1); next <= name.last && containsRound(holes, next) {
				first = min(first, next)
			}
		}
		if first == a.floor {
			return nil
		}
		isChanged, err := a.archive.findContinuations(ctx, first)
		if err != nil || !isChanged {
			return err
		}
		if i.history, err = a.archive.extendHistory(nil); err != nil {
			return err
		}
	}
}

// repeatSurvey fails with errInventoryChanged if objects have vanished. The store may then be another one, as after a mount.
func (a *Archiver) repeatSurvey(ctx context.Context) (err error) {
	startedAt := time.Now()
	if a.inventory.history, err = a.archive.extendHistory(nil); err != nil {
		return err
	}
	if err := a.listStore(ctx); err != nil {
		return err
	}
	if name, newest, err := a.findCheckedSegment(ctx, func(roundRange) bool { return true }); err != nil {
		return err
	} else if err := a.checkNamespaces(name, newest); err != nil {
		return err
	}
	a.checkRetainedSegments(ctx)
	return a.finishSurvey(ctx, startedAt)
}

func (a *Archiver) finishSurvey(ctx context.Context, startedAt time.Time) error {
	a.inventory.storedVersions = map[uint64]bool{}
	if err := a.recordFlawedSegments(ctx); err != nil {
		return err
	}
	a.findMissingCertificates(ctx)
	a.advanceStart()
	for name := range a.inventory.segments {
		if err := a.storeUpdates(ctx, a.inventory.history, name.version); err != nil {
			return err
		}
	}
	for version := range a.inventory.storedVersions {
		expected, key := a.inventory.history.versions[version].EncodeUpdates(), getUpdatesKey(version)
		if stored, err := a.options.Store.ReadRange(ctx, key, 0, len(expected)+1); err != nil {
			return err
		} else if !bytes.Equal(stored, expected) {
			return fmt.Errorf("the object %s differs from the network's updates; delete it, so that it is stored again", key)
		}
	}
	a.inventory.surveyedAt = startedAt
	return nil
}

// listStore adds the records, and the segments that reach the inventory's start. A list may be late, so only a read shows that an object has vanished.
func (a *Archiver) listStore(ctx context.Context) error {
	i := &a.inventory
	records, err := a.archive.listRecords(ctx)
	if err != nil {
		return err
	}
	segments := map[segmentName]*storedSegment{}
	for listed, err := range a.archive.iterateSegments(ctx, max(1, i.start)-1) {
		if err != nil {
			return err
		}
		if segments[listed.segmentName] = i.segments[listed.segmentName]; segments[listed.segmentName] == nil || segments[listed.segmentName].revision != listed.revision {
			segments[listed.segmentName] = &storedSegment{revision: listed.revision}
		}
	}
	var unlistedKeys []string
	for _, r := range i.records {
		if !slices.Contains(records, r) {
			records, unlistedKeys = append(records, r), append(unlistedKeys, r.String())
		}
	}
	for name, stored := range i.segments {
		if segments[name] == nil && stored.damage == nil {
			segments[name], unlistedKeys = stored, append(unlistedKeys, name.String())
		}
	}
	for _, key := range unlistedKeys {
		if _, err := a.options.Store.ReadRange(ctx, key, 0, 1); errors.Is(err, fs.ErrNotExist) {
			return errInventoryChanged
		} else if err != nil {
			return err
		}
	}
	i.records, i.segments = dropLaterStarts(records), segments
	a.updateStored()
	return nil
}

// adoptNewestSegment refuses an archive of another network or with other namespaces, or else records the namespaces that are removed.
func (a *Archiver) adoptNewestSegment(ctx context.Context) error {
	isAny := func(roundRange) bool { return true }
	listed, _ := a.inventory.findSegment(isAny)
	name, newest, err := a.findCheckedSegment(ctx, isAny)
	if err != nil {
		return err
	} else if stored := a.inventory.segments[listed]; stored != nil && errors.Is(stored.damage, ErrInvalid) && listed.last >= a.inventory.fromRound {
		return stored.damage
	}
	if a.inventory.ownRound = 1; newest == nil {
		return nil
	}
	if err := a.checkNamespaces(name, newest); err != nil {
		return err
	}
	last := newest.summary.tip.Number
	a.inventory.ownRound = last + 1
	for _, namespace := range newest.summary.namespaces {
		if !slices.Contains(a.listNamespaces(name.first), namespace) && round.CheckNamespace(namespace) == nil {
			if err := a.storeRecord(ctx, roundRange{1, last}, recordKind(kindRemovedPrefix+namespace)); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkNamespaces takes the newest segment, which may be nil.
func (a *Archiver) checkNamespaces(name segmentName, newest *storedSegment) error {
	if newest == nil || a.options.ChangesNamespaces || slices.Equal(newest.summary.namespaces, a.options.Namespaces) ||
		slices.Equal(newest.summary.namespaces, a.listNamespaces(name.first)) {
		return nil
	}
	return fmt.Errorf("%w: %q, and not %q", ErrOtherNamespaces, newest.summary.namespaces, a.options.Namespaces)
}
