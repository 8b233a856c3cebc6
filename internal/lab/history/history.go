package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// History is a whole history in memory. After Sort, Nodes[i].Index is i and
// every list of records with a time is in the order of At.
type History struct {
	Run           Run
	Nodes         []Node
	Releases      []Release
	Terms         []Term
	Certificates  []Certificate
	Checkpoints   []Transition
	Submissions   []Submission
	Disclosures   []Disclosure
	Faults        []Fault
	SkippedEvents []scenario.SkippedEvent
	Processes     []Process
	Statuses      []Status
	Verdicts      []Verdict
	Reads         []Read
	Recoveries    []Recovery
	Listings      []Listing
	Commits       []Commit
	Decodables    []Transition
	OwnCommits    []Transition
	Samplings     []Transition
	Seals         []Seal
	Acceptances   []Acceptance
	Inventories   []Inventory
	Equivocations []Equivocation
	Bans          []Ban
	Traffic       []Traffic
	Usage         []Usage
	Backfills     []Backfill
	LinkChanges   []LinkChange
	LinkSamples   []LinkSample
	HostLoads     []HostLoad
	Hosts         []Host
}

// Record is one line of a history file. Exactly one field is set.
type Record struct {
	Run          *Run                   `json:"run,omitempty"`
	Node         *Node                  `json:"node,omitempty"`
	Release      *Release               `json:"release,omitempty"`
	Term         *Term                  `json:"term,omitempty"`
	Certificate  *Certificate           `json:"certificate,omitempty"`
	Checkpoint   *Transition            `json:"checkpoint,omitempty"`
	Submission   *Submission            `json:"submission,omitempty"`
	Disclosure   *Disclosure            `json:"disclosure,omitempty"`
	Fault        *Fault                 `json:"fault,omitempty"`
	SkippedEvent *scenario.SkippedEvent `json:"skipped_event,omitempty"`
	Process      *Process               `json:"process,omitempty"`
	Status       *Status                `json:"status,omitempty"`
	Verdict      *Verdict               `json:"verdict,omitempty"`
	Read         *Read                  `json:"read,omitempty"`
	Recovery     *Recovery              `json:"recovery,omitempty"`
	Listing      *Listing               `json:"listing,omitempty"`
	Commit       *Commit                `json:"commit,omitempty"`
	Decodable    *Transition            `json:"decodable,omitempty"`
	OwnCommit    *Transition            `json:"own_commit,omitempty"`
	Sampling     *Transition            `json:"sampling,omitempty"`
	Seal         *Seal                  `json:"seal,omitempty"`
	Inventory    *Inventory             `json:"inventory,omitempty"`
	Acceptance   *Acceptance            `json:"acceptance,omitempty"`
	Equivocation *Equivocation          `json:"equivocation,omitempty"`
	Ban          *Ban                   `json:"ban,omitempty"`
	Traffic      *Traffic               `json:"traffic,omitempty"`
	Usage        *Usage                 `json:"usage,omitempty"`
	Backfill     *Backfill              `json:"backfill,omitempty"`
	LinkChange   *LinkChange            `json:"link_change,omitempty"`
	LinkSample   *LinkSample            `json:"link_sample,omitempty"`
	HostLoad     *HostLoad              `json:"host_load,omitempty"`
	Host         *Host                  `json:"host,omitempty"`
}

// list connects a list of a History to its field of a Record.
type list interface {
	addFrom(*Record)
	writeAll(write func(Record))
	sortByKey()
	checkNodes(nodeCount int) error
}

type typedList[T any] struct {
	values   *[]T
	getField func(*Record) **T
	// describe returns the sort key of a value, and the node that it refers to or 0.
	describe func(*T) (key Time, node int)
}

func newList[T any](values *[]T, getField func(*Record) **T, describe func(*T) (Time, int)) list {
	return typedList[T]{values, getField, describe}
}

func (l typedList[T]) addFrom(record *Record) {
	if value := *l.getField(record); value != nil {
		*l.values = append(*l.values, *value)
	}
}

func (l typedList[T]) writeAll(write func(Record)) {
	for index := range *l.values {
		var record Record
		*l.getField(&record) = &(*l.values)[index]
		write(record)
	}
}

func (l typedList[T]) sortByKey() {
	slices.SortStableFunc(*l.values, func(a, b T) int {
		first, _ := l.describe(&a)
		second, _ := l.describe(&b)
		return cmp.Compare(first, second)
	})
}

func (l typedList[T]) checkNodes(nodeCount int) error {
	for index := range *l.values {
		if _, node := l.describe(&(*l.values)[index]); node < 0 || node >= nodeCount {
			encoded, _ := json.Marshal((*l.values)[index]) // The value was decoded from JSON.
			return fmt.Errorf("record %s refers to node %d, expected 0 to %d", encoded, node, nodeCount-1)
		}
	}
	return nil
}

func (h *History) getLists() []list {
	return []list{
		newList(&h.Nodes, func(r *Record) **Node { return &r.Node }, func(v *Node) (Time, int) { return Time(v.Index), v.Index }),
		newList(&h.Releases, func(r *Record) **Release { return &r.Release }, func(v *Release) (Time, int) { return v.At, v.Node }),
		newList(&h.Terms, func(r *Record) **Term { return &r.Term }, func(v *Term) (Time, int) { return v.At, v.Node }),
		newList(&h.Certificates, func(r *Record) **Certificate { return &r.Certificate }, func(v *Certificate) (Time, int) { return v.At, v.Node }),
		newList(&h.Checkpoints, func(r *Record) **Transition { return &r.Checkpoint }, (*Transition).getKey),
		newList(&h.Submissions, func(r *Record) **Submission { return &r.Submission }, func(v *Submission) (Time, int) { return v.At, v.Node }),
		newList(&h.Disclosures, func(r *Record) **Disclosure { return &r.Disclosure }, func(v *Disclosure) (Time, int) { return v.At, 0 }),
		newList(&h.Faults, func(r *Record) **Fault { return &r.Fault }, func(v *Fault) (Time, int) { return v.At, v.Node }),
		newList(&h.SkippedEvents, func(r *Record) **scenario.SkippedEvent { return &r.SkippedEvent }, func(v *scenario.SkippedEvent) (Time, int) {
			return Time(v.Index), 0
		}),
		newList(&h.Processes, func(r *Record) **Process { return &r.Process }, func(v *Process) (Time, int) { return v.At, v.Node }),
		newList(&h.Statuses, func(r *Record) **Status { return &r.Status }, func(v *Status) (Time, int) { return v.At, v.Node }),
		newList(&h.Verdicts, func(r *Record) **Verdict { return &r.Verdict }, func(v *Verdict) (Time, int) { return v.At, v.Node }),
		newList(&h.Reads, func(r *Record) **Read { return &r.Read }, func(v *Read) (Time, int) { return v.At, v.Node }),
		newList(&h.Recoveries, func(r *Record) **Recovery { return &r.Recovery }, func(v *Recovery) (Time, int) { return v.At, 0 }),
		newList(&h.Listings, func(r *Record) **Listing { return &r.Listing }, (*Listing).getKey),
		newList(&h.Commits, func(r *Record) **Commit { return &r.Commit }, (*Commit).getKey),
		newList(&h.Decodables, func(r *Record) **Transition { return &r.Decodable }, (*Transition).getKey),
		newList(&h.OwnCommits, func(r *Record) **Transition { return &r.OwnCommit }, (*Transition).getKey),
		newList(&h.Samplings, func(r *Record) **Transition { return &r.Sampling }, (*Transition).getKey),
		newList(&h.Seals, func(r *Record) **Seal { return &r.Seal }, (*Seal).getKey),
		newList(&h.Inventories, func(r *Record) **Inventory { return &r.Inventory }, (*Inventory).getKey),
		newList(&h.Acceptances, func(r *Record) **Acceptance { return &r.Acceptance }, (*Acceptance).getKey),
		newList(&h.Equivocations, func(r *Record) **Equivocation { return &r.Equivocation }, func(v *Equivocation) (Time, int) { return v.At, v.Node }),
		newList(&h.Bans, func(r *Record) **Ban { return &r.Ban }, func(v *Ban) (Time, int) {
			if v.Peer >= len(h.Nodes) {
				return v.At, v.Peer
			}
			return v.At, v.Node
		}),
		newList(&h.Traffic, func(r *Record) **Traffic { return &r.Traffic }, func(v *Traffic) (Time, int) { return Time(v.Node), v.Node }),
		newList(&h.Usage, func(r *Record) **Usage { return &r.Usage }, func(v *Usage) (Time, int) { return v.At, v.Node }),
		newList(&h.Backfills, func(r *Record) **Backfill { return &r.Backfill }, func(v *Backfill) (Time, int) { return v.At, v.Node }),
		newList(&h.LinkChanges, func(r *Record) **LinkChange { return &r.LinkChange }, func(v *LinkChange) (Time, int) { return v.At, v.Node }),
		newList(&h.LinkSamples, func(r *Record) **LinkSample { return &r.LinkSample }, func(v *LinkSample) (Time, int) { return v.At, v.Node }),
		newList(&h.HostLoads, func(r *Record) **HostLoad { return &r.HostLoad }, func(v *HostLoad) (Time, int) { return Time(v.Round), 0 }),
		newList(&h.Hosts, func(r *Record) **Host { return &r.Host }, func(v *Host) (Time, int) { return Time(v.Index), 0 }),
	}
}

// New returns a history with the "run", "node" and "skipped_event" records of plan. All nodes
// are on host 0 until the caller assigns others.
func New(plan *scenario.Plan, mode Mode, proofBytes, hostCount int) *History {
	h := &History{SkippedEvents: slices.Clone(plan.SkippedEvents), Run: Run{
		Version: FormatVersion, Mode: mode, Scenario: plan.Name, Seed: plan.Seed, Scheme: plan.Scheme, Dissemination: string(plan.Design),
		Scale: plan.Scale, RowCount: plan.RowCount, StripeRows: plan.StripeRows, ProofBytes: proofBytes, Interval: plan.Interval,
		RetentionRounds: plan.RetentionRounds, StakePerGroup: plan.StakePerGroup, PreloadedRounds: plan.PreloadedRounds,
		LiveRoundCount: len(plan.Rounds), HostCount: hostCount, AreRatesConfigured: plan.AreRatesConfigured,
	}}
	for _, node := range plan.Nodes {
		h.Nodes = append(h.Nodes, Node{
			Index: node.Index, Name: node.Name, Class: node.Class, Role: node.Role, Behavior: node.Behavior, HasSeat: plan.Network.Registry.GetCommittee().HasSeat(node.ID),
			NodeID: node.ID, OfferedGroupCount: node.OfferedGroupCount, Stake: node.Stake, GroupCount: node.GroupCount, IsAbsent: node.IsAbsent,
			IsUnregistered:      node.IsUnregistered,
			UplinkBitsPerSecond: node.Link.UplinkBitsPerSecond, DownlinkBitsPerSecond: node.Link.DownlinkBitsPerSecond, NAT: node.Link.NAT,
		})
	}
	return h
}

// AddRecords appends records to their lists. Call Sort afterwards.
func (h *History) AddRecords(records ...*Record) {
	for _, list := range h.getLists() {
		for _, record := range records {
			list.addFrom(record)
		}
	}
}

// Sort puts every list in order.
func (h *History) Sort() {
	for _, list := range h.getLists() {
		list.sortByKey()
	}
}

// NewRelease returns the record of one variant of a planned round.
func NewRelease(planned scenario.Round, variant int, headerHash [32]byte, at Time) Release {
	release := Release{At: at, Round: planned.Number, Variant: variant, HeaderHash: headerHash, Behavior: planned.Behavior, Recipients: planned.Recipients}
	if planned.Behavior == scenario.ReleaseWithhold || planned.Behavior.IsStarving() {
		release.Columns = planned.Columns.List()
	}
	if planned.RevealAfter > 0 {
		release.RevealAt = at.Add(planned.RevealAfter)
	}
	return release
}

// NewFault returns the record of a planned fault on one of its nodes.
func NewFault(planned scenario.Fault, signal scenario.Signal, node int, at, end Time) Fault {
	return Fault{
		At: at, End: end, Node: node, Action: planned.Action, Cause: planned.Cause, Trigger: signal, Side: planned.Side,
		GroupCount: planned.GroupCount, Delay: planned.Delay, ClockError: planned.ClockError,
	}
}
