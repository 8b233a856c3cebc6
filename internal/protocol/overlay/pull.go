package overlay

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// pullNeighborCount is the number of members that announce a column to a member.
	pullNeighborCount = 8
	// pullFullCount is the number of full-custody nodes that announce a column to a node.
	pullFullCount = 2
)

// pull subscribes to the announcements of a few neighbors per column.
type pull struct{ *Overlay }

func (pull) getNeighborTarget() int { return pullNeighborCount }

func (p pull) maintain() {
	if p.isActivePublisher() {
		return
	}
	var memberCounts, fullCounts [round.ColumnCount]int
	for _, entry := range p.upstream.ordered {
		for column := range entry.announcedColumns.All() {
			if entry.peer.Record.IsFullCustody() {
				fullCounts[column]++
			} else {
				memberCounts[column]++
			}
		}
	}
	memberTarget, fullTarget := pullNeighborCount, pullFullCount
	if p.isFullCustody() {
		// Full-custody nodes get chunks from each other first, to spare members' uplinks.
		memberTarget, fullTarget = pullFullCount, len(p.getSources().full)
	} else if p.reliesOnFullSource() {
		memberTarget = constrainedNeighborTarget
	}
	for column := range p.columns.All() {
		p.addAnnouncers(column, p.getSources().custodians[column], memberTarget-memberCounts[column])
		p.addAnnouncers(column, p.getSources().full, fullTarget-fullCounts[column])
	}
}

func (p pull) addAnnouncers(column int, peers []*core.Peer, count int) {
	if count <= 0 {
		return
	}
	candidates := slices.DeleteFunc(listResponsive(peers), func(peer *core.Peer) bool {
		entry := p.upstream.subscriptions[peer]
		return entry != nil && entry.announcedColumns.Has(column) || p.isSpared(peer.Record)
	})
	for _, index := range p.context.Random.Perm(len(candidates))[:min(count, len(candidates))] {
		p.editSubscription(candidates[index]).announcedColumns.Add(column)
	}
}
