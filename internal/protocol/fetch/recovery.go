package fetch

import (
	"cmp"
	"errors"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// DamageFound is a notice that a request could not read a stored column.
type DamageFound struct {
	core.EventMarker
	Number round.Number
	Err    error
}

// addColumns lets the request fetch columns, after it has looked in the store.
func (r *Request) addColumns(columns round.ColumnSet) {
	columns = columns.Subtract(r.considered)
	r.considered, r.unstarted = r.considered.Union(columns), r.unstarted.Union(columns)
	if r.Mode == ModeExact {
		r.startQueries()
		return
	}
	context := r.engine.context
	id, rows, limit := r.Header.ID, r.Rows, round.DataColumnCount-r.Obtained.Len()
	var stored []commitment.VerifiedChunk
	var damage error
	read := func(resources core.Resources) {
		stored, damage = readColumns(resources.Store, id, columns, limit)
		for index, column := range stored {
			stored[index] = column.CopyRows(rows)
		}
	}
	context.RunFunction(core.QueueRead, read, r.awaitJobs(1, func() {
		if damage != nil {
			context.Notify(DamageFound{Number: id.Number, Err: damage})
		}
		for _, column := range stored {
			var chunks []commitment.VerifiedChunk
			for row := r.Rows.First; row < r.Rows.End(); row = r.getChunkRows(row).End() {
				chunks = append(chunks, column.Slice(r.getChunkRows(row)))
			}
			r.addObtained(chunks)
		}
	}))
}

// getChunkRows returns the requested rows from first to the end of its stripe.
func (r *Request) getChunkRows(first int) round.RowRange {
	stripeRows := r.engine.context.Config.StripeRows
	return round.RowRange{First: first, Count: min(r.Rows.End()-first, stripeRows-first%stripeRows)}
}

// awaitJobs suspends the request, and returns the callback for each of jobCount jobs.
// The last one calls takeResults and resumes the request.
func (r *Request) awaitJobs(jobCount int, takeResults func()) func() {
	r.state = stateWorking
	return func() {
		jobCount--
		if jobCount > 0 || r.state == stateClosed {
			return
		}
		takeResults()
		if r.state == stateWorking {
			r.state = stateFetching
			r.advance()
		}
	}
}

// startQueries starts the columns that are needed for themselves, and enough others
// to expect 64. Data columns come first for a read, since they need no decoding.
func (r *Request) startQueries() {
	if r.Mode != ModeRebuild {
		for column := range r.unstarted.Intersect(r.Columns).All() {
			r.startQuery(column)
		}
	}
	for !r.unstarted.IsEmpty() && r.running.Subtract(r.failing).Len()+r.Obtained.Len() < round.DataColumnCount {
		preferred := r.unstarted.Subtract(r.Columns)
		if r.Mode == ModeDecode {
			preferred = preferred.Intersect(round.DataColumns())
		}
		choices := cmp.Or(preferred, r.unstarted).List()
		r.startQuery(choices[r.engine.context.Random.IntN(len(choices))])
	}
}

// rebuildColumns recovers the missing columns, with one job per stripe.
func (r *Request) rebuildColumns() {
	r.stopQueries(round.AllColumns())
	missing, known := r.Columns.Subtract(r.Obtained), r.Obtained.List()
	stripes := make([]core.RebuildJob, len(r.Chunks[known[0]]))
	onFinished := r.awaitJobs(len(stripes), func() {
		r.engine.status.RebuiltStripeCount += len(stripes)
		columns := make([][]commitment.VerifiedChunk, missing.Len())
		for _, stripe := range stripes {
			r.Err = cmp.Or(r.Err, stripe.Err)
			for index, chunk := range stripe.Rebuilt {
				columns[index] = append(columns[index], chunk)
			}
		}
		for index := 0; index < len(columns) && r.Err == nil; index++ {
			r.addObtained(columns[index])
		}
	})
	for stripe := range stripes {
		stripes[stripe] = core.RebuildJob{Header: r.Header, Missing: missing}
		for _, column := range known {
			stripes[stripe].Known = append(stripes[stripe].Known, r.Chunks[column][stripe])
		}
		r.engine.context.StartJob(&stripes[stripe], onFinished)
	}
}

// readColumns reads up to limit of the columns in indexes. source is nil for a client.
// damage is the last error other than store.ErrNotFound.
func readColumns(source store.Store, id round.ID, indexes round.ColumnSet, limit int) (columns []commitment.VerifiedChunk, damage error) {
	for index := range indexes.All() {
		if source == nil || len(columns) >= limit {
			break
		}
		if column, err := source.ReadColumn(id, index); err == nil {
			columns = append(columns, column)
		} else if !errors.Is(err, store.ErrNotFound) {
			damage = err
		}
	}
	return columns, damage
}
