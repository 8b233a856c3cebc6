package download

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// Priority orders fetches. Within one priority the newest round goes first.
type Priority int

// The priorities, highest first.
const (
	// PriorityUrgent does not pause for an active round.
	PriorityUrgent Priority = iota
	// PriorityPrompt goes before all background work.
	PriorityPrompt
	// PriorityRetry is for old rounds that have failed. Their retries can occupy
	// every source, so they go after PriorityPrompt.
	PriorityRetry
	// PriorityBackground may share a range request with adjacent rounds.
	PriorityBackground
)

// Fetch is one attempt to obtain columns of one round. Each column is tried at
// a few sources; retries and their backoff are the caller's. No callback runs
// inside Downloader.Start or after Downloader.Cancel.
type Fetch struct {
	// Header has at least one row.
	Header  *round.Header
	Columns round.ColumnSet
	// Rows is a run of whole stripes. The zero value means every row.
	Rows     round.RowRange
	Priority Priority
	// MaxColumnCount, if not 0, ends the fetch when it has that many columns, and
	// no more than that are downloaded.
	MaxColumnCount int
	// Announcer, if connected, is asked first.
	Announcer identity.NodeID
	// Rebuilder, if not nil, is the only source, and is sent a StripeRequest.
	// Rows is then one stripe.
	Rebuilder *membership.Record
	// IsRetry widens the search by connecting to a further custodian.
	IsRetry bool

	// OnColumn receives the verified chunks of a column, one per stripe.
	OnColumn func(column int, chunks []commitment.VerifiedChunk)
	// OnColumnFailed, if not nil, reports that a column has no source left.
	OnColumnFailed func()
	// OnFinished reports that every column was obtained or has failed.
	OnFinished func()

	// IsSourceBackfilling is set once a full-custody node other than the
	// publisher, or Rebuilder, has answered that it is obtaining the data.
	IsSourceBackfilling bool

	// transfers holds the unfinished columns, the least tried first.
	transfers        []*transfer
	startedCount     int
	obtainedCount    int
	isDone           bool
	mayDialPublisher bool
}

// transfer is the download of one column of a Fetch.
type transfer struct {
	fetch  *Fetch
	column int
	// isStarted is set from the request until the data is verified or refused.
	isStarted bool
	isDone    bool
	source    identity.NodeID
	chunks    []round.Chunk
	nextRow   int

	// coverDirectory is set once the search includes the column's cover members.
	coverDirectory         *membership.Directory
	tried                  []identity.NodeID
	memberCount, fullCount int
	isDialing              bool
	dialDeadline           time.Duration
}
