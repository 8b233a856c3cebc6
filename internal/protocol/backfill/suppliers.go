package backfill

import (
	"math/big"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

// maxRequeryDoublings bounds the backoff of queries to a member that announces without
// delivering. Announcements name no variant, so honest members do that for as long as
// a superseded variant is unobtainable (journal/runs/sweep-findings-acceptance.md).
const maxRequeryDoublings = 4

// supplier is a connected member, while any round waits. Each has its own queue of
// announced rounds, so one that lies or stalls delays no other's.
type supplier struct {
	peer   *core.Peer
	record *membership.Record
	// unqueried holds the first rounds of the pages to ask about, one query at a time.
	unqueried  []round.Number
	isQuerying bool
	// survey is the cause of the running query, or nil.
	survey    *survey
	announced []*announcedPage
	isRemoved bool
	// isTrusted is set if the last task that the member caused obtained a column.
	// Otherwise it gets one task at a time.
	isTrusted bool
	// pause delays its next task, and requery its next query of all pages.
	pause, requery *core.Timer
	// requeryCount counts the requeries since a task that the member caused obtained a column.
	requeryCount int
}

// announcedPage holds a member's announcements in one page that have had no task.
type announcedPage struct {
	first round.Number
	// rounds has bit i set for round first+i.
	rounds  big.Int
	columns round.ColumnSet
}

// updateSuppliers follows the connected members, and sends their next queries.
func (b *Backfiller) updateSuppliers() {
	if b.inventory.countRounds(stateWaiting)+len(b.surveys) == 0 {
		b.suppliers = nil
		return
	}
	known := map[*core.Peer]bool{}
	b.suppliers = slices.DeleteFunc(b.suppliers, func(member *supplier) bool {
		peer := member.peer
		known[peer] = b.context.Peers.IsOpen(peer) && peer.Record != nil && peer.Record.Columns == member.record.Columns
		member.isRemoved = !known[peer]
		return member.isRemoved
	})
	for _, peer := range b.context.Peers.List() {
		if peer.Record != nil && !known[peer] {
			b.suppliers = append(b.suppliers, &supplier{peer: peer, record: peer.Record, unqueried: b.listWaitingPages()})
		}
	}
	for _, member := range b.suppliers {
		for ; len(member.unqueried) > 0 && !member.isQuerying; member.unqueried = member.unqueried[1:] {
			b.sendQuery(member, b.inventory.ensurePage(member.unqueried[0]))
		}
	}
}

func (b *Backfiller) listWaitingPages() (firstRounds []round.Number) {
	for _, p := range b.inventory.pages {
		if p.counts[stateWaiting] > 0 {
			firstRounds = append(firstRounds, p.first)
		}
	}
	return firstRounds
}

// sendQuery asks member about the waiting rounds of a page, if it may hold any of their columns.
func (b *Backfiller) sendQuery(member *supplier, p *page) {
	var union round.ColumnSet
	missing := make([]round.ColumnSet, pageRounds)
	for index, deficit := range p.entries[:] {
		if deficit.awaitsAnnouncement() {
			missing[index], union = deficit.queried, union.Union(deficit.queried)
		}
	}
	if columns := b.engine.GetHeldColumns(member.record, p.first, union); !columns.IsEmpty() {
		member.isQuerying = true
		b.context.Send(member.peer.ID, wire.NewColumnsQuery(p.first, missing, columns))
	}
}

func (b *Backfiller) handleAnnouncement(peer *core.Peer, message *wire.ColumnsAvailable) {
	index := slices.IndexFunc(b.suppliers, func(member *supplier) bool { return member.peer == peer })
	if index < 0 {
		return
	}
	member, columns := b.suppliers[index], round.DecodeColumnSet(message.Columns)
	member.isQuerying = member.isQuerying && !message.IsReply
	b.recordClaim(member, message)
	for number := range message.IterateRounds() {
		if deficit := b.inventory.getEntry(number); !deficit.awaitsAnnouncement() || deficit.queried.Intersect(columns).IsEmpty() {
			continue
		}
		announced := member.findPage(number)
		if announced == nil {
			announced = &announcedPage{first: number - number%pageRounds}
			member.announced = append(member.announced, announced)
		}
		announced.rounds.SetBit(&announced.rounds, int(number%pageRounds), 1)
		announced.columns = announced.columns.Union(columns)
	}
	for _, t := range slices.Clone(b.tasks) {
		b.deliverOffer(member, t.round.Header.Number)
	}
	b.scheduleTasks()
}

func (s *supplier) findPage(number round.Number) *announcedPage {
	for _, announced := range s.announced {
		if announced.first == number-number%pageRounds {
			return announced
		}
	}
	return nil
}

// takeOffers loads each member's announced rounds, newest first. A member without a
// task gets one whatever the budget.
func (b *Backfiller) takeOffers(hasBudget func() bool, addLoad func(*load)) {
	isBusy, isTaken := map[*supplier]bool{}, map[round.Number]bool{}
	for _, t := range b.tasks {
		isBusy[t.supplier] = true
	}
	for _, member := range b.suppliers {
		member.announced = slices.DeleteFunc(member.announced, func(announced *announcedPage) bool { return announced.rounds.Sign() == 0 })
		mayLoad := func() bool { return !member.pause.IsPending() && (!isBusy[member] || member.isTrusted && hasBudget()) }
		for _, announced := range member.announced {
			for bit := announced.rounds.BitLen() - 1; bit >= 0 && mayLoad(); bit-- {
				switch number := announced.first + round.Number(bit); {
				case announced.rounds.Bit(bit) == 0 || isTaken[number]:
				case !b.inventory.getEntry(number).awaitsAnnouncement():
					announced.rounds.SetBit(&announced.rounds, bit, 0)
				default:
					isBusy[member], isTaken[number] = true, true
					addLoad(&load{number: number, priority: fetch.PriorityRepair, supplier: member})
				}
			}
		}
	}
}

func (b *Backfiller) deliverOffers(number round.Number) {
	for _, member := range b.suppliers {
		b.deliverOffer(member, number)
	}
}

// deliverOffer passes member's announcement of a round, if any, to the round's tasks.
// The member is asked again later, in case the download fails.
func (b *Backfiller) deliverOffer(member *supplier, number round.Number) {
	announced, bit := member.findPage(number), int(number%pageRounds)
	if announced == nil || announced.rounds.Bit(bit) == 0 {
		return
	}
	announced.rounds.SetBit(&announced.rounds, bit, 0)
	for _, t := range b.listTasks(number) {
		index := slices.IndexFunc(t.offers, func(earlier offer) bool { return earlier.record.NodeID == member.peer.ID })
		if index < 0 {
			index, t.offers = len(t.offers), append(t.offers, offer{record: member.record})
		}
		// A repeated announcement causes one retry per query, however often it is sent.
		known, retried := &t.offers[index], announced.columns.Subtract(t.offers[index].columns)
		if b.context.Now-known.receivedAt >= b.context.Config.Interval/4 {
			known.receivedAt, retried = b.context.Now, announced.columns
		}
		known.columns = known.columns.Union(announced.columns)
		b.applyPriority(t)
		if t.download != nil {
			t.download.Retry(retried.Intersect(t.download.Columns))
		}
	}
	if !member.requery.IsPending() {
		member.requery = b.context.After((b.context.Config.Interval/3)<<min(member.requeryCount, maxRequeryDoublings), func() {
			member.requeryCount++
			member.unqueried = b.listWaitingPages()
			b.scheduleTasks()
		})
	}
}

// rateSupplier records the outcome of a task that member caused.
func (b *Backfiller) rateSupplier(member *supplier, hasDelivered bool) {
	member.isTrusted = hasDelivered
	if hasDelivered {
		member.requeryCount = 0
	} else {
		member.pause = b.context.After(minBackoff, b.scheduleTasks)
	}
}
