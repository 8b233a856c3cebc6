package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	recordDirectory = "records"
	recordSuffix    = ".record"
)

// recordKind says what a record states about its rounds.
type recordKind string

const (
	// kindOmitted rounds are missing on purpose: the operator has accepted their loss.
	kindOmitted recordKind = "omitted"
	// kindUnexplained rounds were missing and expired when an archiver first saw an archive without a start record.
	kindUnexplained recordKind = "unexplained"
	// kindFlawed names a segment that was damaged or lacked an entry. Each start checks it again, even after it has expired.
	kindFlawed recordKind = "flawed"
	// kindRemovedPrefix is followed by a namespace that the archive keeps only up to the record's last round.
	kindRemovedPrefix = "removed-"
)

// record is a statement of the archiver, all of which is in its key. Like a segment, it says nothing about
// the rounds that replace its own after a base or a launch. The start record has the first round 0.
type record struct {
	roundRange
	version uint64
	kind    recordKind
}

func (r record) String() string {
	return fmt.Sprintf("%s/%020d-%d-%d-%s%s", recordDirectory, r.last, r.first, r.version, r.kind, recordSuffix)
}

func parseRecord(key string) (r record, ok bool) {
	_, err := fmt.Sscanf(strings.TrimSuffix(key, recordSuffix), recordDirectory+"/%d-%d-%d-%s", &r.last, &r.first, &r.version, &r.kind)
	return r, err == nil && r.String() == key && r.last < math.MaxInt64
}

func (r record) isStart() bool {
	return r.first == 0 && (r.kind == kindOmitted || r.kind == kindUnexplained)
}

func (r record) getKeptRange(h *history) roundRange {
	return roundRange{r.first, h.getEndRound(segmentName{r.first, r.last, r.version})}
}

// listRecordedRanges returns the rounds of the records of one kind that no base or launch has replaced.
func listRecordedRanges(h *history, records []record, kind recordKind) (ranges []roundRange) {
	for _, r := range records {
		if r.kind == kind {
			ranges = append(ranges, r.getKeptRange(h))
		}
	}
	return ranges
}

func (a *Archive) listRecords(ctx context.Context) (records []record, _ error) {
	for object, err := range a.store.ListObjects(ctx, recordDirectory, "") {
		if err != nil {
			return nil, err
		} else if r, ok := parseRecord(object.Key); ok {
			records = append(records, r)
		}
	}
	return slices.Clip(dropLaterStarts(records)), nil
}

// dropLaterStarts keeps only the lowest start. A later one is that of an archiver which took the archive for empty.
func dropLaterStarts(records []record) []record {
	lowest := endlessRound
	for _, r := range records {
		if r.isStart() {
			lowest = min(lowest, r.last)
		}
	}
	return slices.DeleteFunc(records, func(r record) bool { return r.isStart() && r.last > lowest })
}

// explainAbsence turns an ErrMissing into an omission if the archive lacks round number on purpose. It returns any other failure unchanged.
func (a *Archive) explainAbsence(ctx context.Context, number round.Number, failure error) error {
	if !errors.Is(failure, ErrMissing) || isOmission(failure) {
		return failure
	}
	records, err := a.records.Get(ctx, struct{}{}, a.listRecords)
	if err != nil {
		return err
	}
	h, err := a.extendHistory(nil)
	if err == nil && containsRound(listRecordedRanges(h, records, kindOmitted), number) {
		return omissionError{failure}
	} else if err == nil && slices.ContainsFunc(records, func(r record) bool { return r.isStart() && number <= r.getKeptRange(h).last }) {
		return fmt.Errorf("%w; check the archive's location, or pass a later --from-round", failure)
	}
	return cmp.Or(err, failure)
}
