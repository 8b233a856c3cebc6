package core

import (
	"math/rand/v2"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// Clock is the time of an event.
type Clock struct {
	// Now is monotonic, from an arbitrary origin. All timers use it.
	Now time.Duration
	// Slew is how much Now has gained on the machine's unadjusted clock. It never falls.
	Slew time.Duration
	// Wall is the local clock, which may be wrong and may jump.
	Wall time.Time
	// Lag is how long the machine's earliest timer has been due, or 0.
	Lag time.Duration
	// SocketLag is the longest wait in the socket of the packets read since the previous step.
	SocketLag time.Duration
	// AreTimersDeferred leaves the due timers to a later step, apart from those without a delay.
	AreTimersDeferred bool
}

// Component is one part of the protocol.
type Component interface {
	HandleEvent(Event)
}

// Context is the state that components share and their only way to act.
//
// Every component may read an exported field. Only the package in its owner tag may change it or what it refers
// to, and a test in internal/testing/importrules checks that. Core changes its fields in Step, or in a method that
// any component may call, such as ObserveHeader.
type Context struct {
	Clock `owner:"core"`
	// Config is replaced by SetNetwork and SetPublisherKey.
	Config *Config    `owner:"core"`
	Random *rand.Rand `owner:"core"`
	Peers  *PeerTable `owner:"core"`
	Load   *Load      `owner:"core"`
	// Link has the estimates that package link sets.
	Link *Link `owner:"core"`
	// Directory is replaced by each DirectoryChanged event before components see it.
	Directory *membership.Directory `owner:"core"`
	// IsTrafficLimited is set while the node saves traffic. It then makes no spot checks and, while
	// hubs can replace it, feeds no leaves and declines reservations. It answers every request.
	IsTrafficLimited bool `owner:"core"`
	// NewestRound is the highest round number of a verified or stored header.
	NewestRound round.Number `owner:"core"`
	// NewestHeader is the verified or stored header with the highest term, and the
	// highest number in it, or nil. Rounds above it are superseded.
	NewestHeader *round.Header `owner:"core"`
	// NewestRoundSeenAt is when the newest header arrived.
	NewestRoundSeenAt time.Duration `owner:"core"`

	// MemberCount is the size of the registry, or 0 if that is not known.
	MemberCount int `owner:"discovery"`
	// Custody is this node's advertisement. CustodyChanged reports a change.
	Custody custody.History `owner:"discovery"`
	// CustodyState says how far the node can rely on Custody.
	CustodyState CustodyState `owner:"discovery"`
	// RecoveredGroupCount is Custody's highest count at the last CustodyRecovered, also after a restart.
	RecoveredGroupCount int `owner:"discovery"`

	// Proof is the newest proof of a checkpoint that this node has, or nil. CheckpointLearned
	// reports a newer one. An ordinary member's may be several rounds old.
	Proof *checkpoint.Proof `owner:"certification"`
	// PrepareCommit, if not nil, runs first in the job of each Commit, which fails with its error.
	PrepareCommit func(store.Store, []store.Batch) error `owner:"certification"`
	// ActiveRounds holds the rounds that package confirmation is fetching, each from its RoundActivated.
	ActiveRounds map[round.ID]bool `owner:"rounds"`
	// FullRoundTime is how long most members' links need for a round of Config.MaxRows
	// rows, by their records, or 0.
	FullRoundTime time.Duration `owner:"overlay"`
	// SamplingTime is, on a publisher, how long most members have lately needed for a round, or 0. It is at most
	// one interval, or 10 s while they lack CPU time. Retries grow with it, because they would add to an overload.
	SamplingTime time.Duration `owner:"backpressure"`
	// IsVoteIntact is set while the voter is not recovering from a lost disk.
	IsVoteIntact bool `owner:"election"`
	// OnControlSent, if not nil, is called by Send. The first upload scheduler sets it.
	OnControlSent func(wire.Control) `owner:"upload"`
	// IsPublisherStalled is set while submissions make no progress. The publisher
	// then keeps its term only until a standby asks for one.
	IsPublisherStalled bool `owner:"publishing"`
	// RoundLatency is how long this publisher's last complete round took to be sealed and
	// certified, up to two verdict timeouts, or 0. A silence of that order is overload, not a fault.
	RoundLatency time.Duration `owner:"publishing"`
	// IsReleaseDelayed is set while a round is due, and waits for the network to complete earlier ones.
	IsReleaseDelayed bool `owner:"publishing"`

	// isChainDiscarded is set from the revocation of every round until the next header.
	isChainDiscarded bool

	phase                   roundPhase
	highestTerm             round.Term
	components              []Component
	actions                 []Action
	notices                 []Event
	timers, immediateTimers timerQueue
	jobCallbacks            map[uint64]func()
	lastID                  uint64
}

// NewContext returns a context without components.
func NewContext(config *Config, initial InitialState) *Context {
	c := &Context{
		Config:       config,
		Random:       rand.New(rand.NewChaCha8(config.Seed)),
		Link:         newLink(config),
		Directory:    initial.Directory,
		Custody:      initial.Custody,
		MemberCount:  len(initial.Registry.ListMembers()),
		NewestRound:  initial.NewestRound,
		ActiveRounds: map[round.ID]bool{},
		jobCallbacks: map[uint64]func(){},
	}
	c.Peers, c.Load = newPeerTable(c), &Load{clock: &c.Clock}
	return c
}

// AddComponents appends components. They see each event in the order added.
func (c *Context) AddComponents(components ...Component) {
	c.components = append(c.components, components...)
}

// Step handles one event, then the timers that are due and all notices, and
// returns the resulting actions. The slice is valid until the next Step.
func (c *Context) Step(clock Clock, event Event) []Action {
	c.Clock = clock
	if deadline, ok := c.GetDeadline(); ok && deadline <= c.Now {
		c.Load.recordLag()
	}
	if clock.SocketLag > 0 {
		c.Load.recordSocketLag()
	}
	clear(c.actions)
	c.actions = c.actions[:0]
	switch event := event.(type) {
	case TimerExpired:
	case TrafficLimitChanged:
		c.IsTrafficLimited = event.IsLimited
	case JobFinished:
		if callback := c.jobCallbacks[event.ID]; callback != nil {
			delete(c.jobCallbacks, event.ID)
			callback()
		}
	default:
		c.dispatchEvent(event)
	}
	c.deliverNotices()
	for !clock.AreTimersDeferred && c.timers.runNextDue(c.Now) || c.immediateTimers.runNextDue(c.Now) {
		c.deliverNotices()
	}
	c.AreTimersDeferred = false
	return c.actions
}

func (c *Context) deliverNotices() {
	for index := 0; index < len(c.notices); index++ {
		if call, isCall := c.notices[index].(deferredCall); isCall {
			call()
		} else {
			c.dispatchEvent(c.notices[index])
		}
	}
	clear(c.notices)
	c.notices = c.notices[:0]
}

func (c *Context) dispatchEvent(event Event) {
	if changed, ok := event.(DirectoryChanged); ok {
		c.Directory = changed.Directory
	}
	if !c.Peers.handleEvent(event) {
		return
	}
	for _, component := range c.components {
		component.HandleEvent(event)
	}
}

// Emit appends an action.
func (c *Context) Emit(action Action) { c.actions = append(c.actions, action) }

// Send sends a control message at once. Bulk data goes through the upload scheduler.
func (c *Context) Send(peer identity.NodeID, message wire.Control) {
	c.Emit(Send{Peer: peer, Message: message})
	if c.OnControlSent != nil {
		c.OnControlSent(message)
	}
}

// Notify raises a notice. Components see it after the current handler returns.
func (c *Context) Notify(notice Event) {
	c.notices = append(c.notices, notice)
	c.Emit(Notice{Event: notice})
}

// Defer runs call after the current handler returns, in order with the notices. A component uses it
// to call another that may call back, or that must first see the current event.
func (c *Context) Defer(call func()) { c.notices = append(c.notices, deferredCall(call)) }

// deferredCall is an Event only so that it can share the queue of notices.
type deferredCall func()

func (deferredCall) isEvent() {}

// AllocateID returns a number that is not 0 and unique within this machine.
func (c *Context) AllocateID() uint64 {
	c.lastID++
	return c.lastID
}

// StartJob has the driver run job, and calls onFinished in a later step.
func (c *Context) StartJob(job Job, onFinished func()) {
	id := c.AllocateID()
	c.jobCallbacks[id] = onFinished
	c.Emit(RunJob{ID: id, Job: job})
}

// NewHeaderBatch returns a batch that stores only header. It pins no custody count
// while peers may know a higher one, so the verdict uses the count at its sampling.
func (c *Context) NewHeaderBatch(header *round.Header) store.Batch {
	if !c.CustodyState.IsConfirmed() {
		return store.Batch{Header: header}
	}
	return store.Batch{Header: header, PinnedGroupCount: c.Custody.GetCount(header.Number)}
}

// Commit stores batches and raises BatchCommitted, RoundSampled, RoundSealed and
// RoundAccepted for each one that succeeds, and then CommitFailed unless all do.
// onFinished may be nil. store.GetBatchError applies to its argument.
func (c *Context) Commit(queue Queue, batches []store.Batch, onFinished func(error)) {
	job := &commitJob{queue: queue, batches: batches, prepare: c.PrepareCommit}
	c.StartJob(job, func() {
		for index, batch := range batches {
			if store.GetBatchError(job.err, index) == nil {
				c.Notify(BatchCommitted{Batch: batch})
				c.notifyVerdict(batch)
			}
		}
		if job.err != nil {
			c.Notify(CommitFailed{Err: job.err})
		}
		if onFinished != nil {
			onFinished(job.err)
		}
	})
}

// ObserveHeader records a header whose signature is valid and raises HeaderVerified.
// It ignores one that was revoked after a job had started to verify it.
func (c *Context) ObserveHeader(header *round.Header) {
	if c.Config.IsHeaderRevoked(header) {
		return
	}
	isNewest := c.raiseNewestHeader(header)
	if isNewest {
		c.NewestRoundSeenAt = c.Now
	}
	c.NewestRound = max(c.NewestRound, header.Number)
	c.Notify(HeaderVerified{Header: header})
}

// GetCustodyColumns returns the columns that this node advertises for a round.
func (c *Context) GetCustodyColumns(number round.Number) round.ColumnSet {
	return custody.GetColumns(c.Config.NodeID, c.Custody.GetCount(number))
}
