package rebuild

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// candidateProbe pings a request's connected candidates together, so that those
// which are dead or cut off do not each cost a WorkTime in turn.
type candidateProbe struct {
	context   *core.Context
	startedAt time.Duration
	isPinged  map[*core.Peer]bool
}

// scheduleProbe leaves time for the replies before the first hedge. Stripes that finish sooner cost no ping.
func (r *Rebuilder) scheduleProbe(request *Request, stripes [][]*membership.Record) *candidateProbe {
	probe := &candidateProbe{context: r.context, startedAt: r.context.Now, isPinged: map[*core.Peer]bool{}}
	r.context.After(minWorkTime/2, func() {
		for stripe, part := range request.parts {
			if part.IsRunning() {
				probe.pingCandidates(stripes[stripe])
			}
		}
	})
	return probe
}

func (p *candidateProbe) pingCandidates(candidates []*membership.Record) {
	for _, candidate := range candidates[:min(len(candidates), maxStripeTries)] {
		peer := p.context.Peers.Get(candidate.NodeID)
		if peer != nil && !p.isPinged[peer] && peer.HeardAt < p.startedAt && p.context.Load.TrySpendSpare(core.CostPing) {
			p.isPinged[peer] = true
			p.context.Peers.Ping(peer, nil)
		}
	}
}

// sortCandidates puts those that have not answered their ping last.
func (p *candidateProbe) sortCandidates(candidates []*membership.Record) []*membership.Record {
	var preferred, silent []*membership.Record
	for _, candidate := range candidates {
		if peer := p.context.Peers.Get(candidate.NodeID); p.isPinged[peer] && peer.HeardAt < p.startedAt {
			silent = append(silent, candidate)
		} else {
			preferred = append(preferred, candidate)
		}
	}
	return slices.Concat(preferred, silent)
}
