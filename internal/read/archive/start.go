package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func (a *Archiver) storeRecord(ctx context.Context, rounds roundRange, kind recordKind) error {
	return a.addRecord(ctx, record{rounds, a.options.Network.GetNetwork().GetConfigurationVersion(), kind})
}

func (a *Archiver) addRecord(ctx context.Context, r record) error {
	if slices.Contains(a.inventory.records, r) {
		return nil
	}
	err := a.storeObject(ctx, r.String(), []byte(r.String()+"\n"))
	if err == nil {
		a.inventory.records = append(a.inventory.records, r)
		a.updateStored()
	}
	return err
}

// isFromRoundRecord reports whether r shows that an archiver has applied Options.FromRound.
func (a *Archiver) isFromRoundRecord(r record) bool {
	return r.kind == kindOmitted && r.last+1 == a.options.FromRound
}

// findFromRound sets inventory.fromRound. A service keeps its flags, so FromRound concerns only the chain to which it was first applied.
func (a *Archiver) findFromRound(committedRound round.Number) error {
	i := &a.inventory
	i.fromRound = a.options.FromRound
	for _, r := range i.records {
		if a.isFromRoundRecord(r) {
			i.fromRound = min(i.fromRound, i.history.getLastKeptRound(r.version, network.AllVersions)+1)
		}
	}
	switch {
	case i.fromRound > committedRound+1:
		return fmt.Errorf("the archive is to start at round %d, but the last committed round is %d", i.fromRound, committedRound)
	case i.fromRound > 0 && i.fromRound < a.floor && len(i.segments)+len(i.records) == 0 && a.firstRound == 0:
		return &GapError{First: i.fromRound, Last: a.floor - 1, Count: 1}
	}
	return nil
}

// recordStart stores the records that the first survey calls for.
func (a *Archiver) recordStart(ctx context.Context) error {
	i := &a.inventory
	i.lowestRound = endlessRound
	for name := range i.segments {
		i.lowestRound = min(i.lowestRound, name.first)
	}
	if !slices.ContainsFunc(i.records, record.isStart) {
		if err := a.recordUnexplainedGaps(ctx); err != nil {
			return err
		}
	}
	if err := a.recordFromRound(ctx); err != nil {
		return err
	}
	switch index := slices.IndexFunc(i.records, record.isStart); {
	case index >= 0:
		a.firstRound = i.records[index].last + 1
		a.warnOfUnconfirmedStart()
	case a.firstRound > 0: // The store has lost its objects, so the rounds since then are a gap.
		if len(i.stored) > 0 {
			a.firstRound = min(a.firstRound, i.stored[0].first)
		}
		return a.storeRecord(ctx, roundRange{0, a.firstRound - 1}, kindUnexplained)
	default:
		i.lacksStartRecord = true
	}
	a.updateStored()
	return a.settleStart(ctx)
}

// recordUnexplainedGaps lets an archive without a start record continue despite its expired gaps. Release 0.6.0 did not record which it had accepted.
func (a *Archiver) recordUnexplainedGaps(ctx context.Context) error {
	stored := a.inventory.stored
	for index := 1; index < len(stored); index++ {
		gap := roundRange{stored[index-1].last + 1, stored[index].first - 1}
		if gap.last >= a.floor || gap.last < a.inventory.fromRound || a.firstRound > 0 && gap.last >= a.firstRound {
			continue
		}
		a.options.Logger.Warn("the archive lacks expired rounds, which read as unavailable until their loss is accepted", "first_round", gap.first, "last_round", gap.last)
		if err := a.storeRecord(ctx, gap, kindUnexplained); err != nil {
			return err
		}
	}
	return nil
}

// recordFromRound accepts the holes before inventory.fromRound. It records only them, and only once, so that a segment which is lost later is not taken for omitted.
func (a *Archiver) recordFromRound(ctx context.Context) error {
	i := &a.inventory
	if i.fromRound == 0 || slices.ContainsFunc(i.records, a.isFromRoundRecord) {
		return nil
	}
	accepted := roundRange{0, i.fromRound - 1}
	if slices.ContainsFunc(i.records, record.isStart) {
		accepted.first = 1
	}
	complete := removeRounds(i.stored, i.lostStarts)
	for _, hole := range subtractRanges(accepted, complete, listRecordedRanges(i.history, i.records, kindOmitted)) {
		if err := a.storeRecord(ctx, hole, kindOmitted); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(i.records, a.isFromRoundRecord) {
		return nil
	}
	return a.storeRecord(ctx, roundRange{i.fromRound, i.fromRound - 1}, kindOmitted)
}

// settleStart stores the start record, if that is missing, once no retained round precedes the first stored one.
// It confirms no omission, because an empty location may be a mount point without its volume, or a wrong prefix.
func (a *Archiver) settleStart(ctx context.Context) error {
	i := &a.inventory
	if !i.lacksStartRecord || len(i.stored) == 0 || i.stored[0].first > a.floor {
		return nil
	}
	if isOlder, err := a.findOlderArchive(ctx); err != nil {
		return err
	} else if isOlder {
		i.isComplete = false
		return errInventoryChanged
	}
	first := i.stored[0].first
	err := a.storeRecord(ctx, roundRange{0, first - 1}, kindUnexplained)
	if err == nil {
		a.firstRound, i.lacksStartRecord = first, false
		a.warnOfUnconfirmedStart()
	}
	return err
}

func (a *Archiver) warnOfUnconfirmedStart() {
	i := &a.inventory
	if a.firstRound > 1 && !containsRound(listRecordedRanges(i.history, i.records, kindOmitted), a.firstRound-1) {
		a.options.Logger.Warn("the archive lacks the rounds before first_round, which read as unavailable; check that its volume is mounted, "+
			"or pass first_round as --from-round once to have them read as expired", "first_round", a.firstRound)
	}
}

// findOlderArchive reports whether the store has a start record or earlier rounds by now, as after a mount. A start record would deny those.
func (a *Archiver) findOlderArchive(ctx context.Context) (bool, error) {
	records, err := a.archive.listRecords(ctx)
	if err != nil || slices.ContainsFunc(records, record.isStart) {
		return true, err
	}
	for oldest, err := range a.archive.iterateSegments(ctx, 0) {
		return oldest.first < a.inventory.lowestRound, err
	}
	return false, nil
}
