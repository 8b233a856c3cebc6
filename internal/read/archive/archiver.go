package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/archive/objects"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

const (
	// DefaultFlushInterval is the default of Options.FlushInterval.
	DefaultFlushInterval = 5 * time.Minute
	// A flush is also due after 1/flushDivisor of the retention window, and at these sizes of the pending rounds.
	flushDivisor                    = 16
	flushDataBytes, flushIndexBytes = 256 << 20, 4 << 20
	maxRetryDelay                   = 30 * time.Second
)

var (
	// ErrGap reports rounds or entries that expired before they were archived.
	ErrGap = errors.New("data has expired before it was archived")
	// ErrOtherNamespaces reports an archive whose newest segment has other namespaces than Options.Namespaces.
	ErrOtherNamespaces = errors.New("the archive has other namespaces")

	errRestart = errors.New("the archive's end must be found again")
)

// Options configure an Archiver.
type Options struct {
	Network *reader.Reader
	Store   objects.Store
	Logger  *slog.Logger
	// Namespaces must pass round.CheckNamespace. They must be those of the archive, unless ChangesNamespaces is set.
	Namespaces        []string
	ChangesNamespaces bool
	// FromRound, if positive, makes the archiver ignore all earlier rounds, and the entries that start in them.
	FromRound round.Number
	// FlushInterval is the longest time for which a committed round waits for more. Zero means DefaultFlushInterval.
	FlushInterval time.Duration
	// StopsAtEnd makes Run return once the newest checkpoint's rounds are stored, or with the first failure.
	StopsAtEnd bool
}

// Archiver follows the network, and appends segments to an archive.
type Archiver struct {
	options Options
	archive *Archive
	// lister reads only headers. pending has those from round next on.
	lister  listing.Lister
	pending []*round.Header
	next    round.Number
	// tip is the last stored round before next, or zero.
	tip round.ID
	// holeEnd, if positive, is the last round before further stored segments.
	holeEnd round.Number
	// baseVersion is the result of getBaseVersion as of findEnd.
	baseVersion uint64
	// expiredStartCount counts the attempts to start an empty archive whose first round expired meanwhile.
	expiredStartCount int
	// storedVersion is the configuration whose updates this process has stored last.
	storedVersion uint64
	flushedAt     time.Time

	mutex  sync.Mutex
	status Status
}

// NewArchiver performs no I/O.
func NewArchiver(options Options) *Archiver {
	options.Namespaces = slices.Compact(slices.Sorted(slices.Values(options.Namespaces)))
	retention := options.Network.GetNetwork().GetRetention()
	options.FlushInterval = min(cmp.Or(options.FlushInterval, DefaultFlushInterval), retention/flushDivisor)
	return &Archiver{options: options, status: Status{Retention: retention, CompleteAt: time.Now()}}
}

// Run archives until ctx ends or a failure is permanent. It may be killed at any point, and may be called once.
func (a *Archiver) Run(ctx context.Context) error {
	lock, err := a.options.Store.Lock()
	if err != nil {
		return fmt.Errorf("open the archive: %w", err)
	}
	defer lock.Close()
	ctx, cancel := context.WithCancel(ctx)
	var monitor sync.WaitGroup
	defer monitor.Wait()
	defer cancel()
	monitor.Go(func() { a.warnOfLag(ctx) })
	for retryDelay := listing.PollPeriod; ; {
		delay := listing.PollPeriod
		switch err := a.archiveRounds(ctx); {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, errRestart):
			a.next, delay = 0, 0
		case a.options.StopsAtEnd || isPermanent(err):
			return err
		case err == nil:
			retryDelay = delay
		default:
			a.updateStatus(func(status *Status) { status.FailureCount++ })
			a.options.Logger.Warn("cannot archive, and will retry", "next_round", a.next, "error", err)
			delay, retryDelay = retryDelay, min(2*retryDelay, maxRetryDelay, a.options.FlushInterval+listing.PollPeriod)
		}
		if delay > 0 && !sleep.For(ctx, delay) {
			return context.Cause(ctx)
		}
	}
}

func isPermanent(err error) bool {
	return slices.ContainsFunc([]error{ErrGap, ErrOtherNamespaces, ErrInvalid, listing.ErrDiscarded}, func(cause error) bool { return errors.Is(err, cause) })
}

// archiveRounds reads the new rounds, and stores them if that is due. After a temporary failure it can be called again.
func (a *Archiver) archiveRounds(ctx context.Context) (err error) {
	if err := a.options.Network.ConfirmConfiguration(ctx); err != nil {
		return err
	}
	if a.next == 0 {
		if err := a.findEnd(ctx); err != nil {
			return err
		}
	}
	polledAt := time.Now()
	var flushError error
	a.lister.OnRound = func(header *round.Header, _ []round.Reference) error {
		if a.isFull() {
			if flushError = a.flushRounds(ctx); flushError != nil {
				return flushError
			}
		}
		a.pending = append(a.pending, header)
		return nil
	}
	err = a.lister.ListRounds(ctx)
	if known := a.options.Network.GetProof().GetCheckpoint(); known != nil {
		a.updateStatus(func(status *Status) { status.CommittedRound = known.Round.Number })
	}
	// Rounds before one that fails are stored at once.
	if flushError == nil && (err != nil || a.options.StopsAtEnd || time.Since(a.flushedAt) >= a.options.FlushInterval) {
		err = cmp.Or(a.flushRounds(ctx), err)
	}
	if err == nil && len(a.pending) == 0 {
		a.updateStatus(func(status *Status) { status.CompleteAt = polledAt })
	}
	a.lister.IsPolling = a.lister.IsPolling || err == nil
	return a.classifyError(err)
}

func (a *Archiver) classifyError(err error) error {
	switch {
	case getBaseVersion(a.options.Network.GetNetwork()) != a.baseVersion:
		return errRestart
	case !errors.Is(err, reader.ErrExpired):
		return err
	case a.tip.Number == 0 && a.options.FromRound == 0:
		a.options.Logger.Warn("the archive is still empty and starts later, because its first round has expired", "round", a.next, "error", err)
		a.expiredStartCount++
		return errRestart
	default:
		return fmt.Errorf("%w: the archive needs round %d next: %w", ErrGap, a.next, err)
	}
}

func (a *Archiver) isFull() bool {
	var dataBytes, indexBytes int
	for _, header := range a.pending {
		dataBytes, indexBytes = dataBytes+header.DataBytes, indexBytes+header.IndexBytes
	}
	isHoleFilled := a.holeEnd > 0 && len(a.pending) > 0 && a.pending[len(a.pending)-1].Number >= a.holeEnd
	return len(a.pending) >= maxSegmentRounds || dataBytes >= flushDataBytes || indexBytes >= flushIndexBytes || isHoleFilled
}

// findEnd sets next to the first retained round that the archive lacks after its start, so a deleted segment is written again.
func (a *Archiver) findEnd(ctx context.Context) (err error) {
	source := a.options.Network
	committed, err := source.ReadCheckpoint(ctx)
	if err != nil {
		return err
	}
	floor, err := source.FindFloor(ctx, committed)
	if err != nil {
		return err
	}
	if a.archive, err = Open(a.options.Store, source.GetNetwork, DefaultCacheBytes/4); err != nil {
		return err
	}
	h, err := a.archive.extendHistory(nil)
	if err != nil {
		return err
	}
	a.pending, a.tip, a.baseVersion = nil, round.ID{}, getBaseVersion(h.current)
	if committed.Round.Number > h.getLastKeptRound(committed.Term.Configuration, network.AllVersions) {
		return fmt.Errorf("%w: no checkpoint has been committed since the last launch", reader.ErrUnavailable)
	}
	a.lister = listing.Lister{Source: listing.ReaderSource{Reader: source}, OnSkipped: func(round.Number) {}}
	last, err := a.findLastSegment(ctx, h, max(floor, a.options.FromRound))
	if err != nil {
		return err
	}
	if last == (segmentName{}) {
		// The window moves while the first segment is read, so each further attempt leaves a longer margin.
		margin := round.Number(1)<<min(a.expiredStartCount, 32) - 1
		a.lister.NextRound = cmp.Or(a.options.FromRound, min(max(floor, committed.FirstRound)+margin, committed.Round.Number+1))
	} else if err := a.continueSegment(ctx, last, committed); err != nil {
		return err
	}
	if a.lister.NextRound < floor && a.tip.Number+a.options.FromRound > 0 {
		return fmt.Errorf("%w: the archive needs round %d next, but the retention window starts at round %d", ErrGap, a.lister.NextRound, floor)
	}
	a.next = a.lister.NextRound
	a.options.Logger.Info("archiving", "namespaces", a.options.Namespaces, "next_round", a.next, "oldest_round", floor, "committed_round", committed.Round.Number)
	return nil
}

// findLastSegment returns the end of the first run of segments that reaches round start, or else the archive's last segment,
// or the zero value. It sets holeEnd. With FromRound, it ignores a run that ends before that round or starts after it.
func (a *Archiver) findLastSegment(ctx context.Context, h *history, start round.Number) (last segmentName, _ error) {
	var names []segmentName
	for _, from := range []round.Number{start - 1, a.options.FromRound} {
		for name, err := range a.archive.iterateNames(ctx, from) {
			if err != nil {
				return last, err
			} else if end := h.getEndRound(name); end >= max(name.first, from) {
				names = append(names, name)
			}
		}
		if len(names) > 0 {
			break
		}
	}
	slices.SortFunc(names, func(a, b segmentName) int { return cmp.Compare(a.first, b.first) })
	a.holeEnd = 0
	for _, name := range names {
		end := h.getEndRound(last)
		if last == (segmentName{}) {
			end = cmp.Or(a.options.FromRound, name.first) - 1
		}
		if name.first > end+1 && end+1 >= start {
			a.holeEnd = name.first - 1
			break
		} else if h.getEndRound(name) > end {
			last = name
		}
	}
	return last, nil
}

// continueSegment makes the archiver continue after the kept rounds of a segment, if it is intact and has the same namespaces.
func (a *Archiver) continueSegment(ctx context.Context, name segmentName, committed *checkpoint.Checkpoint) error {
	s, err := a.archive.readSegment(ctx, name)
	if err != nil {
		return err
	}
	if _, err := a.archive.blocks.readSpan(ctx, name, span{s.countBytes() - 1, 1}); err != nil {
		return err
	}
	h, err := a.archive.readHistory(ctx, name)
	if err != nil {
		return err
	}
	v, err := a.archive.readVerdict(ctx, h, s)
	if err != nil {
		return err
	}
	if !slices.Equal(s.namespaces, a.options.Namespaces) && !a.options.ChangesNamespaces {
		return fmt.Errorf("%w: %q, and not %q", ErrOtherNamespaces, s.namespaces, a.options.Namespaces)
	}
	a.tip = v.getRoundBefore(s, v.keptCount)
	if name.version > a.options.Network.GetNetwork().GetConfigurationVersion() || committed.Round.Number < a.tip.Number && committed.Term.Configuration <= name.version {
		return fmt.Errorf("%w: the nodes that answered are at round %d, behind the archive's round %d of configuration %d", reader.ErrUnavailable, committed.Round.Number, a.tip.Number, name.version)
	}
	a.lister.ContinueAfter(a.tip)
	if v.keptCount > 0 {
		a.recordRound(s.rounds[v.keptCount-1].header)
	}
	return nil
}
