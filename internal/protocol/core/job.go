package core

import (
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// Queue names a worker pool of the driver. Each pool starts its jobs in order,
// and no pool waits for another.
type Queue int

// The worker pools.
const (
	// QueueVerify verifies chunks of active rounds: Config.CoreCount workers.
	QueueVerify Queue = iota
	// QueueCommit writes active rounds and small state: one worker.
	QueueCommit
	// QueueRead reads the store for peers: ReadWorkerCount workers.
	QueueRead
	// QueueRebuild recovers stripes: Config.CoreCount-1 workers, at least one.
	QueueRebuild
	// QueueBackground verifies, writes and scans for backfill: one worker.
	QueueBackground
	// QueueEncode encodes the publisher's rows: Config.CoreCount workers, at least two.
	QueueEncode
	// QueueScrub reads whole rounds, which can take a minute on a slow disk: one worker.
	QueueScrub
	// QueueVote writes the state of a voter, whose three fsyncs would otherwise delay its verdict: one worker.
	QueueVote
	// QueueCount is the number of pools.
	QueueCount
)

// ReadWorkerCount is the size of the QueueRead pool.
const ReadWorkerCount = 4

// CountWorkers returns the size of the pool on a node with coreCount cores.
func (q Queue) CountWorkers(coreCount int) int {
	switch q {
	case QueueVerify:
		return max(1, coreCount)
	case QueueRebuild:
		return max(1, coreCount-1)
	case QueueEncode:
		return max(2, coreCount)
	case QueueRead:
		return ReadWorkerCount
	default:
		return 1
	}
}

// Resources are what a Job may use.
type Resources struct {
	Store store.Store
	Codec commitment.Codec
}

// Job describes disk or CPU work. Run reads the job's input fields and writes
// its result fields; it touches no other state of the machine.
type Job interface {
	GetQueue() Queue
	Run(Resources)
}

// SignatureJob is a Job whose cost is its Ed25519 verifications. The simulator charges for them.
type SignatureJob interface {
	Job
	CountSignatures() int
}

// Operations counts the Ed25519 signatures that a job verifies in aggregates, the attestation
// tags that it verifies, and the keys of such tags that it derives.
type Operations struct {
	AggregatedSignatures, Tags, TagKeys int
}

// CryptographicJob is a Job whose cost is its Operations. The simulator charges for them.
type CryptographicJob interface {
	Job
	CountOperations() Operations
}

// VerifyJob verifies chunks of one round in a batch.
type VerifyJob struct {
	Queue  Queue
	Header *round.Header
	Chunks []round.Chunk
	// Verified has one entry per chunk: the zero value for a mismatch.
	Verified []commitment.VerifiedChunk
}

// GetQueue implements Job.
func (j *VerifyJob) GetQueue() Queue { return j.Queue }

// Run implements Job.
func (j *VerifyJob) Run(r Resources) { j.Verified = r.Codec.VerifyEach(j.Header, j.Chunks) }

// RebuildJob recovers and verifies the missing chunks of one stripe.
type RebuildJob struct {
	Header  *round.Header
	Known   []commitment.VerifiedChunk
	Missing round.ColumnSet
	Rebuilt []commitment.VerifiedChunk
	Err     error
}

// GetQueue implements Job.
func (*RebuildJob) GetQueue() Queue { return QueueRebuild }

// Run implements Job.
func (j *RebuildJob) Run(r Resources) {
	j.Rebuilt, j.Err = r.Codec.Rebuild(j.Header, j.Known, j.Missing)
}

type commitJob struct {
	queue   Queue
	batches []store.Batch
	prepare func(store.Store, []store.Batch) error
	err     error
}

func (j *commitJob) GetQueue() Queue { return j.queue }

func (j *commitJob) Run(r Resources) {
	if j.prepare != nil {
		j.err = j.prepare(r.Store, j.batches)
	}
	if j.err == nil {
		j.err = r.Store.Commit(j.batches...)
	}
}

// functionJob is a Job whose results are the variables that run captures.
type functionJob struct {
	queue Queue
	run   func(Resources)
}

func (j functionJob) GetQueue() Queue         { return j.queue }
func (j functionJob) Run(resources Resources) { j.run(resources) }

// RunFunction is StartJob for a function, which must touch no state of the machine.
func (c *Context) RunFunction(queue Queue, run func(Resources), onFinished func()) {
	c.StartJob(functionJob{queue, run}, onFinished)
}

// StartTask is RunFunction for a function that returns an error.
func (c *Context) StartTask(queue Queue, run func(Resources) error, onFinished func(error)) {
	var err error
	c.RunFunction(queue, func(resources Resources) { err = run(resources) }, func() { onFinished(err) })
}

// WriteState stores the result of encodeValue under key. Like the function of
// RunFunction, encodeValue must touch no state of the machine.
func (c *Context) WriteState(queue Queue, key string, encodeValue StateEncoder, onFinished func(error)) {
	c.StartTask(queue, func(resources Resources) error {
		value, err := encodeValue()
		if err != nil {
			return err
		}
		return resources.Store.WriteState(key, value)
	}, onFinished)
}

// StateEncoder returns a value for WriteState.
type StateEncoder func() ([]byte, error)
