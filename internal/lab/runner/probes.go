package runner

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/traffic"
)

const (
	// immediateProbeInterval is the share, one in this many, of acceptances that are
	// probed at once. Probing all would load the host during confirmation.
	immediateProbeInterval = 16
	// jsonReadInterval is the share, one in this many, of reads that ask for JSON.
	jsonReadInterval = 4
	// recentRoundCount is the number of verdicts that are read again after a start and at the end.
	recentRoundCount = 4
	// maxOpenCount bounds the verdicts and the columns that a node's probes revisit.
	maxOpenCount = 32
	// maxSweepCount bounds the reads after a bit flip.
	maxSweepCount = 256
)

type columnID struct {
	round.ID
	column int
}

// probeState is what the HTTP probes of one node carry from one visit to the next.
type probeState struct {
	// mutex makes one node's probes take turns.
	mutex  sync.Mutex
	random *rand.Rand
	// openRounds were not accepted, and openColumns not served, when last asked.
	openRounds  []round.Number
	openColumns map[columnID]bool
}

// prober is one visit to a serving node.
type prober struct {
	*node
	ctx context.Context
	api traffic.API
}

// visit calls probe if the node is honest and serving.
func (n *node) visit(ctx context.Context, probe func(prober)) {
	n.probes.mutex.Lock()
	defer n.probes.mutex.Unlock()
	if api, _, isServing := n.getInterfaces(); isServing && n.Behavior == scenario.BehaviorHonest {
		probe(prober{n, ctx, api})
	}
}

// runProbes visits the node once per round, in the interval's third quarter.
func (n *node) runProbes(schedule schedule) {
	plan := n.run.plan
	random := plan.NewRandom("probe time", n.Index)
	phase := plan.Interval/2 + time.Duration(random.Int64N(int64(plan.Interval/4)))
	for index := 0; ; {
		at := n.run.getTime(time.Duration(index)*plan.Interval + phase)
		select {
		case <-schedule.timeline.Done():
			return
		case number := <-n.acceptedRounds:
			if random.IntN(immediateProbeInterval) == 0 {
				n.visit(schedule.requests, func(p prober) { p.probeAcceptance(number) })
			}
		case <-time.After(at.Sub(history.Now())):
			if history.Now().Sub(at) < plan.Interval {
				n.visit(schedule.requests, func(p prober) { p.probeRound(index) })
			}
			index++
		}
	}
}

func (p prober) probeAcceptance(number round.Number) {
	if verdict := p.getVerdict(number); len(verdict.CustodyColumns) > 0 {
		p.readColumn(columnID{round.ID{Number: number, Hash: verdict.HeaderHash}, verdict.CustodyColumns[p.probes.random.IntN(len(verdict.CustodyColumns))]})
	}
}

// probeRound reads the status, the verdicts that are new or open, and random
// columns. In the two intervals after a dishonest release it reads all columns of that round.
func (p prober) probeRound(index int) {
	plan := p.run.plan
	p.getStatus()
	numbers := slices.Clone(p.probes.openRounds[max(0, len(p.probes.openRounds)-recentRoundCount):])
	if index < len(plan.Rounds) {
		numbers = append(numbers, plan.Rounds[index].Number)
	}
	for _, number := range numbers {
		p.getVerdict(number)
	}
	p.readRandomColumns(plan.Checks.ReadsPerNode)
	for _, planned := range plan.Rounds[min(max(0, index-2), len(plan.Rounds)):min(index+1, len(plan.Rounds))] {
		if planned.Behavior != scenario.ReleaseHonest {
			p.readAllColumns(planned.Number)
		}
	}
}

// probeAfterStart checks the first replies of a process.
func (n *node) probeAfterStart(ctx context.Context) {
	n.visit(ctx, func(p prober) {
		p.readRandomColumns(2)
		p.getStatus()
		p.getRecentVerdicts()
		p.readRandomColumns(recentRoundCount)
	})
}

// probeStoredColumns reads as much as it may of what the node stores.
func (n *node) probeStoredColumns(ctx context.Context) {
	n.visit(ctx, func(p prober) {
		oldest, count := n.run.getReadableRounds()
		for _, offset := range p.probes.random.Perm(count)[:min(count, maxSweepCount/max(1, n.getAdvertised().Len()))] {
			p.readAllColumns(oldest + uint64(offset))
		}
	})
}

// probeAtEnd revisits everything that was open, which should have ended by now.
func (n *node) probeAtEnd(ctx context.Context) {
	n.visit(ctx, func(p prober) {
		p.getStatus()
		p.getRecentVerdicts()
		for _, id := range slices.Collect(maps.Keys(p.probes.openColumns)) {
			p.readColumn(id)
		}
		p.readRandomColumns(n.run.plan.Checks.ReadsPerNode)
		oldest, _ := n.run.getReadableRounds()
		dishonest := slices.DeleteFunc(slices.Clone(n.run.plan.Rounds), func(planned scenario.Round) bool {
			return planned.Behavior == scenario.ReleaseHonest || planned.Number < oldest
		})
		for _, planned := range dishonest[max(0, len(dishonest)-recentRoundCount):] {
			p.readAllColumns(planned.Number)
		}
		p.readRefusedColumns()
	})
}

// readRefusedColumns asks for what the node need not serve: a column that it does
// not advertise, a round that is not released, and one that may have expired.
func (p prober) readRefusedColumns() {
	oldest, count := p.run.getReadableRounds()
	newest, advertised := oldest+uint64(count)-1, p.getAdvertised()
	ids := []columnID{{round.ID{Number: newest + 2}, advertised.List()[0]}}
	if others := round.AllColumns().Subtract(advertised).List(); len(others) > 0 && count > 0 {
		ids = append(ids, columnID{round.ID{Number: newest}, others[p.probes.random.IntN(len(others))]})
	}
	if oldest > 1 && p.Role != scenario.RolePublisher {
		ids = append(ids, columnID{round.ID{Number: 1}, advertised.List()[0]})
	}
	for _, id := range ids {
		read := p.api.ReadColumn(p.ctx, id.ID, id.column)
		p.run.writer.Write(history.Record{Read: &read})
	}
}

func (n *node) getAdvertised() round.ColumnSet {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.advertised
}

func (p prober) getStatus() {
	status := p.api.GetStatus(p.ctx)
	p.run.writer.Write(history.Record{Status: &status})
	var advertised round.ColumnSet
	for _, column := range status.AdvertisedColumns {
		advertised.Add(column & (round.ColumnCount - 1))
	}
	if !advertised.IsEmpty() {
		p.mutex.Lock()
		p.advertised = advertised
		p.mutex.Unlock()
	}
}

func (p prober) getRecentVerdicts() {
	oldest, count := p.run.getReadableRounds()
	numbers := slices.Clone(p.probes.openRounds)
	for offset := max(0, count-recentRoundCount); offset < count; offset++ {
		numbers = append(numbers, oldest+uint64(offset))
	}
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		if number >= oldest {
			p.getVerdict(number)
		}
	}
}

func (p prober) getVerdict(number round.Number) history.Verdict {
	verdict := p.api.GetVerdict(p.ctx, number)
	p.run.writer.Write(history.Record{Verdict: &verdict})
	open := slices.DeleteFunc(p.probes.openRounds, func(other round.Number) bool { return other == number })
	if verdict.Status != "accepted" {
		open = append(open[max(0, len(open)+1-maxOpenCount):], number)
	}
	p.probes.openRounds = open
	return verdict
}

// readRandomColumns reads advertised columns, half of them of the newest round.
func (p prober) readRandomColumns(readCount int) {
	oldest, count := p.run.getReadableRounds()
	columns, random := p.getAdvertised().List(), p.probes.random
	for ; readCount > 0 && count > 0; readCount-- {
		offset := count - 1
		if random.IntN(2) == 0 {
			offset = random.IntN(count)
		}
		p.readColumn(columnID{p.run.selectRound(oldest+uint64(offset), random), columns[random.IntN(len(columns))]})
	}
}

func (p prober) readAllColumns(number round.Number) {
	for column := range p.getAdvertised().All() {
		p.readColumn(columnID{p.run.selectRound(number, p.probes.random), column})
	}
}

func (p prober) readColumn(id columnID) {
	if _, isServing := p.getProcess(); !isServing || !p.run.isReadable(p.node, id.Number) {
		return
	}
	readColumn := p.api.ReadColumn
	if p.probes.random.IntN(jsonReadInterval) == 0 {
		readColumn = p.api.ReadColumnAsJSON
	}
	read := readColumn(p.ctx, id.ID, id.column)
	p.run.writer.Write(history.Record{Read: &read})
	delete(p.probes.openColumns, id)
	if read.Outcome != history.OutcomeOK && len(p.probes.openColumns) < maxOpenCount && p.run.plan.GetRound(id.Number).ColumnLimit >= round.DataColumnCount {
		p.probes.openColumns[id] = true
	}
}

// isReadable reports whether clients may ask target for a round. A publisher
// that withholds the round makes no promise about it.
func (r *run) isReadable(target *node, number round.Number) bool {
	return target.Behavior == scenario.BehaviorHonest &&
		(target.Role != scenario.RolePublisher || r.plan.GetRound(number).Behavior == scenario.ReleaseHonest)
}
