// Package rebuild recovers missing columns of stored rounds.
//
// A node that stores 64 columns of a round rebuilds the others by itself. When
// no such node responds, the work is split by stripe: a few custodians of each
// missing column ask the members that rendezvous hashing names for the stripes,
// each of which gathers 64 chunks of its one stripe and rebuilds the rest. The
// remaining custodians then download the column from the first ones.
package rebuild

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/download"
	"github.com/cobalt-relay/colonnade/internal/protocol/serving"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// maxRecentHeaders is the number of activated headers kept, since the store may
// not have them yet.
const maxRecentHeaders = 4

// ErrTooFewColumns reports that fewer than 64 stored columns were readable.
var ErrTooFewColumns = errors.New("too few columns to rebuild")

// Status counts the work done since the start.
type Status struct {
	// RebuiltRoundCount counts rounds rebuilt from this node's store.
	RebuiltRoundCount int
	// RebuiltStripeCount counts stripes gathered and rebuilt for custodians.
	RebuiltStripeCount int
}

// StoredRebuild is a request to rebuild a round from this node's store.
type StoredRebuild struct {
	Header *round.Header
	// GetMissing returns the columns that are still needed when the work starts.
	GetMissing func() round.ColumnSet
	// OnFinished receives whole columns, each as its chunks in row order.
	OnFinished func(columns [][]commitment.VerifiedChunk, err error)
}

// Rebuilder is the rebuild component.
type Rebuilder struct {
	context    *core.Context
	scheduler  *upload.Scheduler
	downloader *download.Downloader
	status     Status
	// queue[0] is running. It is ordered by arrival, newer rounds overtaking older.
	queue         []StoredRebuild
	recentHeaders []*round.Header
	ranking       ranking
	sessions      []*session
	// sessionCount is the number of sessions started within the last interval.
	sessionCount int
}

// NewRebuilder returns an idle rebuilder.
func NewRebuilder(context *core.Context, scheduler *upload.Scheduler, downloader *download.Downloader) *Rebuilder {
	return &Rebuilder{context: context, scheduler: scheduler, downloader: downloader}
}

// GetStatus returns the work done since the start.
func (r *Rebuilder) GetStatus() Status { return r.status }

// HandleEvent implements core.Component.
func (r *Rebuilder) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.RoundActivated:
		r.recentHeaders = append(r.recentHeaders[max(0, len(r.recentHeaders)+1-maxRecentHeaders):], event.Header)
	case core.MessageReceived:
		if request, ok := event.Message.(*wire.StripeRequest); ok {
			r.handleStripeRequest(event.Peer, request)
		}
	}
}

// RebuildStored queues a rebuild. Rounds are rebuilt one at a time, with their
// stripes in parallel. Callers bound what they queue.
func (r *Rebuilder) RebuildStored(request StoredRebuild) {
	index := len(r.queue)
	for index > 1 && r.queue[index-1].Header.Number < request.Header.Number {
		index--
	}
	if r.queue = slices.Insert(r.queue, index, request); len(r.queue) == 1 {
		r.startStoredRebuild()
	}
}

func (r *Rebuilder) startStoredRebuild() {
	request := r.queue[0]
	finish := func(columns [][]commitment.VerifiedChunk, err error) {
		if r.queue = slices.Delete(r.queue, 0, 1); len(r.queue) > 0 {
			r.startStoredRebuild()
		}
		request.OnFinished(columns, err)
	}
	job := &readJob{id: request.Header.ID}
	r.context.StartJob(job, func() {
		r.reportDamage(job)
		missing := request.GetMissing().Subtract(job.indexes)
		switch {
		case missing.IsEmpty():
			finish(nil, nil)
		case len(job.columns) < round.DataColumnCount:
			finish(nil, fmt.Errorf("%w: round %d has %d", ErrTooFewColumns, request.Header.Number, len(job.columns)))
		default:
			r.rebuildStripes(request.Header, job.columns, missing, finish)
		}
	})
}

func (r *Rebuilder) rebuildStripes(header *round.Header, known []commitment.VerifiedChunk, missing round.ColumnSet,
	onFinished func([][]commitment.VerifiedChunk, error),
) {
	jobs := make([]*core.RebuildJob, r.context.Config.CountStripes(header.RowCount()))
	runningCount := len(jobs)
	collectStripes := func() {
		if runningCount--; runningCount > 0 {
			return
		}
		columns := make([][]commitment.VerifiedChunk, missing.Len())
		for _, job := range jobs {
			if job.Err != nil {
				onFinished(nil, job.Err)
				return
			}
			for index, chunk := range job.Rebuilt {
				columns[index] = append(columns[index], chunk)
			}
		}
		r.status.RebuiltRoundCount++
		onFinished(columns, nil)
	}
	for stripe := range jobs {
		jobs[stripe] = &core.RebuildJob{Header: header, Missing: missing}
		for _, column := range known {
			jobs[stripe].Known = append(jobs[stripe].Known, column.Slice(r.context.Config.GetStripeRows(stripe, header.RowCount())))
		}
		r.context.StartJob(jobs[stripe], collectStripes)
	}
}

func (r *Rebuilder) reportDamage(job *readJob) {
	if job.err != nil {
		r.context.Notify(serving.RepairNeeded{Number: job.id.Number, Err: job.err})
	}
}

// readJob reads a round's header and up to 64 of its stored columns.
type readJob struct {
	id round.ID

	header  *round.Header
	columns []commitment.VerifiedChunk
	indexes round.ColumnSet
	// err is the last error other than store.ErrNotFound.
	err error
}

func (*readJob) GetQueue() core.Queue { return core.QueueRead }

func (j *readJob) Run(resources core.Resources) {
	var err error
	if j.header, err = resources.Store.ReadHeader(j.id); err != nil {
		j.recordError(err)
		return
	}
	for column := 0; column < round.ColumnCount && len(j.columns) < round.DataColumnCount && j.header.RowCount() > 0; column++ {
		if chunk, err := resources.Store.ReadColumn(j.id, column); err != nil {
			j.recordError(err)
		} else {
			j.columns = append(j.columns, chunk)
			j.indexes.Add(column)
		}
	}
}

func (j *readJob) recordError(err error) {
	if !errors.Is(err, store.ErrNotFound) {
		j.err = err
	}
}
