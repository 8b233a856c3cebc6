package node

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// maxSuspectCount bounds the suspects that a checkpoint counts, and again the others.
	maxSuspectCount = 2048
	// A check reads one row, about 130 kB, of this many suspects.
	memberReadCount, fullCustodyReadCount = 1, 32
	// suspectRetryPeriod separates two reads of one suspect.
	suspectRetryPeriod = 5 * time.Minute
)

// suspect is a round that backfill cannot complete. That proves no loss: the publisher may have
// withheld the round, or 64 other columns may exist. So a read of one row decides.
type suspect struct {
	// isCounted is set if a committed checkpoint counts the round.
	isCounted, isRead bool
	// lost is the variant that the last read found absent, or zero.
	lost round.ID
	// readAt is the uptime of the next read.
	readAt time.Duration
}

// lossMonitor finds the acknowledged or accepted rounds that the network cannot supply.
type lossMonitor struct {
	node     *Node
	suspects map[round.Number]*suspect
}

// monitorLoss keeps observations.loss current until ctx ends.
func (n *Node) monitorLoss(ctx context.Context) {
	m := lossMonitor{node: n, suspects: map[round.Number]*suspect{}}
	n.runHealthCheck(ctx, func() {
		var due []round.Number
		if n.Inspect(ctx, func(machine *protocol.Machine) { due = m.updateSuspects(machine) }) != nil {
			return // The node is stopping.
		}
		n.observed.loss.Store(m.getLoss())
		var reads sync.WaitGroup
		for _, number := range due {
			s := m.suspects[number]
			if s == nil {
				continue
			}
			reads.Go(func() {
				if lost, err := m.findLostVariant(ctx, number, s.isCounted); err == nil {
					s.isRead, s.lost = true, lost
				}
			})
		}
		reads.Wait()
		n.observed.loss.Store(m.getLoss())
	})
}

// updateSuspects runs on the event loop, and returns the suspects to read now.
func (m lossMonitor) updateSuspects(machine *protocol.Machine) (due []round.Number) {
	isCounted := func(number round.Number) bool {
		return machine.Proof != nil && machine.Proof.Checkpoint.CountsRound(number)
	}
	maps.DeleteFunc(m.suspects, func(number round.Number, _ *suspect) bool {
		return !machine.Backfill.NeedsDownload(number)
	})
	if !machine.Peers.HasResponsiveMember() || !machine.Headers.IsCaughtUp() {
		return nil
	}
	suspectCounts := map[bool]int{}
	for number, s := range m.suspects {
		s.isCounted = isCounted(number)
		suspectCounts[s.isCounted]++
	}
	for number := range machine.Backfill.IterateUnobtainableRounds() {
		if s := m.suspects[number]; s != nil && s.readAt <= machine.Now {
			due = append(due, number)
		} else if counts := isCounted(number); s == nil && suspectCounts[counts] < maxSuspectCount {
			m.suspects[number] = &suspect{isCounted: counts, readAt: machine.Now + 2*machine.Config.GetVerdictTimeout()}
			suspectCounts[counts]++
		}
	}
	slices.SortStableFunc(due, func(a, b round.Number) int {
		return cmp.Compare(m.suspects[a].readAt,
			m.suspects[b].readAt)
	})
	readCount := fullCustodyReadCount
	if m.node.IsMemberSized() {
		readCount = memberReadCount
	}
	due = due[:min(len(due), readCount)]
	for _, number := range due {
		m.suspects[number].readAt = machine.Now + suspectRetryPeriod
	}
	return due
}

// dropAbortedSuspects forgets each loss whose variant is no longer promised, as after a key rotation.
func (m lossMonitor) dropAbortedSuspects() {
	maps.DeleteFunc(m.suspects, func(number round.Number, s *suspect) bool {
		if s.lost.Number == 0 {
			return false
		}
		promised, err := m.listPromisedVariants(number, s.isCounted)
		return err == nil && !slices.Contains(promised, s.lost)
	})
}

// listPromisedVariants returns the variants that the network must supply. An ID without a hash stands
// for a counted round whose header is not stored, and is returned with an error of the store too.
func (m lossMonitor) listPromisedVariants(number round.Number, isCounted bool) (promised []round.ID, err error) {
	source, parameters := m.node.Store, m.node.GetNetwork().Parameters
	rounds, err := source.ListRounds(number, number)
	if len(rounds) == 0 && isCounted {
		promised = append(promised, round.ID{Number: number})
	}
	for _, stored := range rounds {
		for _, variant := range stored.Variants {
			if (isCounted || variant.IsSettled()) && variant.RowCount > 0 &&
				store.GetVariantState(source, parameters, number, variant) == store.VariantRequired {
				promised = append(promised, round.ID{Number: number, Hash: variant.Hash})
			}
		}
	}
	return promised, err
}

// findLostVariant returns a promised variant that is absent, or zero. It returns an error if the read
// proves nothing, as during an outage of this node's link.
func (m lossMonitor) findLostVariant(ctx context.Context, number round.Number, isCounted bool) (round.ID, error) {
	promised, _ := m.listPromisedVariants(number, isCounted) // Peers supply the header of an unreadable round.
	for _, id := range promised {
		switch err := m.node.Reader.ConfirmAbsence(ctx, func() error { return m.readFirstRow(ctx, id) }); {
		case errors.Is(err, reader.ErrAbsent):
			return id, nil
		case errors.Is(err, reader.ErrUnavailable):
			return round.ID{}, err
		}
	}
	return round.ID{}, nil
}

func (m lossMonitor) readFirstRow(ctx context.Context, id round.ID) error {
	header, err := m.node.Reader.ReadHeader(ctx, id)
	if err == nil {
		_, err = m.node.Reader.ReadPayload(ctx, header, round.Extent{Length: min(header.PayloadBytes(), round.RowPayloadBytes)})
	}
	return err
}

// getLoss checks each loss again, because the operator may have given its round up since its read began.
func (m lossMonitor) getLoss() *health.Loss {
	m.dropAbortedSuspects()
	var loss health.Loss
	for number, s := range m.suspects {
		if s.lost.Number > 0 {
			loss.Rounds = append(loss.Rounds, number)
		} else if s.isCounted && !s.isRead {
			loss.UnreadCount++
		}
	}
	slices.Sort(loss.Rounds)
	return &loss
}
