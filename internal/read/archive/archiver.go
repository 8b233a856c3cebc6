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

	// errInventoryChanged is no failure. The holes must be computed again.
	errInventoryChanged = errors.New("the store or the floor is not as expected")
)

// GapError is the ErrGap of Count runs of rounds, which lie from round First to round Last.
type GapError struct {
	First, Last round.Number
	Count       int
	// LastEntryRound is the last round of the entries that start in them, and that later segments therefore lack. It may be 0.
	LastEntryRound round.Number
}

func (e *GapError) Error() string {
	text := fmt.Sprintf("%v: the archive lacks rounds %d to %d, or entries that start in them", ErrGap, e.First, e.Last)
	if e.Count > 1 {
		text += fmt.Sprintf(", in %d gaps", e.Count)
	}
	if e.LastEntryRound > e.Last {
		text += fmt.Sprintf("; such an entry belongs to the segment of round %d", e.LastEntryRound)
	}
	return text
}

func (e *GapError) Unwrap() error { return ErrGap }

// Options configure an Archiver.
type Options struct {
	Network *reader.Reader
	Store   objects.Store
	Logger  *slog.Logger
	// Namespaces must pass round.CheckNamespace. They must be those of the archive, unless ChangesNamespaces is set.
	Namespaces        []string
	ChangesNamespaces bool
	// FromRound, if positive, makes the archiver omit the earlier rounds that the archive lacks, and the entries
	// that start in them. It does not apply to rounds that replace those after a later base or launch.
	FromRound round.Number
	// FlushInterval is the longest time for which a committed round waits for more. Zero means DefaultFlushInterval.
	FlushInterval time.Duration
	// StopsAtEnd makes Run return once the newest checkpoint's rounds are stored, or else with the first failure.
	StopsAtEnd bool
}

// Archiver follows the network, and stores the retained rounds that an archive lacks.
type Archiver struct {
	options Options
	archive *Archive
	// firstRound is the archive's first round once that is settled. It outlasts a store that loses everything.
	firstRound round.Number
	flushedAt  time.Time
	chainState

	mutex  sync.Mutex
	status Status
}

// chainState is what a base or a launch invalidates.
type chainState struct {
	// baseVersion is the result of getBaseVersion for the network.
	baseVersion uint64
	inventory   inventory
	// floor is the first round that can still be listed.
	floor round.Number
	// lister reads only headers. pending has those from round next on. next is 0 if the lister has no position.
	lister  listing.Lister
	pending []*round.Header
	next    round.Number
	// neighborNamespaces are those of the segments around the hole at next.
	neighborNamespaces []string
	// deferred is a queue of holes that wait for a further attempt, so that the later rounds are stored first.
	deferred []roundRange
	// skipExponent counts failed reads. Each doubles the rounds that are deferred, and a write of n rounds divides them by n.
	skipExponent int
	// confirmations has the last two, the older first. The rounds of the newer may still be pending.
	confirmations [2]confirmation
	// nextConfirmationAt is the earliest time for a further attempt.
	nextConfirmationAt time.Time
}

// NewArchiver performs no I/O.
func NewArchiver(options Options) *Archiver {
	options.Namespaces = slices.Compact(slices.Sorted(slices.Values(options.Namespaces)))
	retention := options.Network.GetNetwork().GetRetention()
	options.FlushInterval = min(cmp.Or(options.FlushInterval, DefaultFlushInterval), retention/flushDivisor)
	return &Archiver{options: options, status: Status{Retention: retention}}
}

// Run archives until ctx ends or a failure is permanent. It may be killed at any point, and may be called once.
func (a *Archiver) Run(ctx context.Context) error {
	lock, err := a.options.Store.Lock(ctx)
	if err != nil {
		return fmt.Errorf("open the archive: %w", err)
	}
	defer lock.Close()
	if a.archive, err = openWithNetwork(a.options.Store, a.options.Network, DefaultCacheBytes/4); err != nil {
		return err
	}
	defer a.archive.Close()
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
		case a.isChainReplaced():
			a.chainState, delay = chainState{baseVersion: getBaseVersion(a.options.Network.GetNetwork())}, 0
			a.updateProgress()
		case errors.Is(err, errInventoryChanged):
			delay = 0
		case a.options.StopsAtEnd && (err != nil || len(a.deferred) == 0) || isPermanent(err):
			return err
		case err == nil:
			retryDelay = delay
		default:
			a.updateStatus(func(status *Status) { status.FailureCount++ })
			a.options.Logger.Warn("cannot archive, and will retry", "next_round", a.next, "error", err)
			if errors.As(err, new(unreadableError)) && errors.Is(err, reader.ErrUnavailable) {
				break // The read has taken a timeout, and the next concerns other rounds.
			}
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

func (a *Archiver) isChainReplaced() bool {
	return getBaseVersion(a.options.Network.GetNetwork()) != a.baseVersion
}

// archiveRounds stores what is due. It reports a gap last, so that all retained rounds are stored first. After a temporary failure it can be called again.
func (a *Archiver) archiveRounds(ctx context.Context) error {
	if err := a.options.Network.ConfirmConfiguration(ctx); err != nil || a.isChainReplaced() {
		return err
	}
	defer a.updateProgress()
	surveyError := a.surveyStoreIfDue(ctx)
	if !a.inventory.isComplete || isPermanent(surveyError) {
		return surveyError
	}
	a.updateProgress()
	fillError := a.fillHoles(ctx)
	if a.options.StopsAtEnd && fillError == nil { // The nodes that answered may have been behind.
		if fillError = a.confirmEnd(ctx); fillError == nil && a.confirmations[1].lastRound >= a.next {
			fillError = a.fillHoles(ctx)
		}
	} else if fillError == nil {
		a.confirmEndIfLagging(ctx)
	}
	if isPermanent(fillError) || !a.inventory.isComplete {
		return cmp.Or(fillError, errInventoryChanged)
	}
	if gap := a.checkGaps(); gap != nil && fillError != nil {
		a.options.Logger.Warn("cannot store all retained rounds before the exit", "error", fillError)
	}
	return cmp.Or(a.checkGaps(), fillError, a.settleStart(ctx), surveyError)
}

// checkGaps fails if rounds or entries have expired that the archive neither has nor excuses.
func (a *Archiver) checkGaps() error {
	gaps := removeRounds(append(a.listHoles(), a.inventory.lostStarts...), []roundRange{{a.floor, endlessRound}})
	if len(gaps) == 0 {
		return nil
	}
	return &GapError{First: gaps[0].first, Last: gaps[len(gaps)-1].last, Count: len(gaps), LastEntryRound: a.inventory.lastLackingRound}
}
