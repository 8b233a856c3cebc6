package simulator

import (
	"fmt"
	"math/rand/v2"
	"syscall"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// freeDiskBytes is the free space of a disk that is not full.
const freeDiskBytes = 1 << 50

func (s *simulation) applyFault(fault scenario.Fault) error {
	now := convertTime(s.engine.Now())
	for _, index := range fault.Nodes {
		node := s.nodes[index]
		if err := node.applyFault(fault); err != nil {
			return fmt.Errorf("%s on %s: %w", fault.Action, node.planned.Name, err)
		}
		node.isDisturbed = true
		s.history.Faults = append(s.history.Faults, history.NewFault(fault, index, now, now))
	}
	return nil
}

func (n *nodeState) applyFault(fault scenario.Fault) error {
	switch fault.Action {
	case scenario.ActionKill, scenario.ActionPowerLoss:
		n.Kill()
	case scenario.ActionStop:
		n.Shutdown()
	case scenario.ActionStart:
		n.startProcess()
	case scenario.ActionPause, scenario.ActionResume:
		n.Host.SetPaused(fault.Action == scenario.ActionPause)
	case scenario.ActionPartition:
		n.Host.SetPartition(fault.Nodes[0] + 1)
	case scenario.ActionHeal:
		n.Host.SetPartition(0)
	case scenario.ActionChangeAddress:
		n.ChangeAddress()
	case scenario.ActionSetClock:
		n.ClockOffset = fault.ClockError
	case scenario.ActionOfferGroups, scenario.ActionConfigureGroups, scenario.ActionSetStake:
		n.changeCustody(fault)
	default:
		return n.applyDiskFault(fault)
	}
	return nil
}

// changeCustody gives the machine the required count as the operator's offer,
// since a machine with a shared directory has no registry to read its stake from.
func (n *nodeState) changeCustody(fault scenario.Fault) {
	if fault.Action == scenario.ActionSetStake {
		n.stakeCount = fault.GroupCount
	} else {
		n.offeredCount = fault.GroupCount
	}
	requiredCount := max(n.offeredCount, n.stakeCount)
	if fault.Action != scenario.ActionOfferGroups {
		n.GroupCount = requiredCount
	}
	n.Inject(discovery.CustodyOffered{GroupCount: requiredCount})
}

func (n *nodeState) applyDiskFault(fault scenario.Fault) error {
	switch fault.Action {
	case scenario.ActionWipeDisk:
		n.Store = storetest.NewMemory()
	case scenario.ActionSnapshotDisk:
		n.diskSnapshot = n.Store.Clone()
	case scenario.ActionRestoreDisk:
		n.Store = n.diskSnapshot.Clone()
	case scenario.ActionFlipBits:
		return n.damageColumns(fault.BitCount, n.simulation.plan.NewRandom("bit flip", len(n.simulation.history.Faults)))
	case scenario.ActionFillDisk, scenario.ActionFreeDisk:
		n.isDiskFull = fault.Action == scenario.ActionFillDisk
	case scenario.ActionSlowDisk:
		n.DiskDelay = fault.Delay
	default:
		return fmt.Errorf("the simulator has no action %q", fault.Action)
	}
	n.Store.SetWriteError(nil)
	n.Store.SetFreeBytes(freeDiskBytes)
	if n.isDiskFull {
		n.Store.SetWriteError(syscall.ENOSPC)
		n.Store.SetFreeBytes(0)
	}
	return nil
}

// damageColumns damages count stored columns, drawn with replacement.
func (n *nodeState) damageColumns(count int, random *rand.Rand) error {
	rounds, err := n.Store.ListRounds(n.Store.GetBounds())
	if err != nil || len(rounds) == 0 {
		return err
	}
	for range count {
		stored := rounds[random.IntN(len(rounds))]
		if columns := stored.Variants[0].Columns.List(); len(columns) > 0 {
			n.Store.DamageColumn(round.ID{Number: stored.Number, Hash: stored.Variants[0].Hash}, columns[random.IntN(len(columns))])
		}
	}
	return nil
}
