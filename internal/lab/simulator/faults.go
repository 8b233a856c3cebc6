package simulator

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// freeDiskBytes is the free space of a disk that is not full.
const freeDiskBytes = 1 << 50

func (s *simulation) applyFault(fault scenario.Fault) {
	now := convertTime(s.engine.Now())
	_, signal := s.triggers.GetDueTime(fault)
	for _, index := range fault.Nodes {
		node := s.nodes[index]
		record := history.NewFault(fault, signal, index, now, now)
		node.applyFault(fault, &record)
		node.isDisturbed, node.lastFaultAt = true, s.engine.Now()
		if s.faultCount++; fault.Action == scenario.ActionStart {
			node.pendingStart = &record
		} else {
			node.addRecord(&history.Record{Fault: &record})
		}
	}
	if fault.Action == scenario.ActionWipeDisk || fault.Action == scenario.ActionRestoreDisk {
		for _, index := range fault.Nodes {
			s.nodes[index].dropUnreplicatedCustody()
		}
	}
	s.updateReachability()
}

// updateReachability follows each fault. It finds the running nodes that no client can dial.
func (s *simulation) updateReachability() {
	hasRelay := slices.ContainsFunc(s.nodes, func(node *nodeState) bool {
		return node.isReachable() && node.Link.NAT == access.NATNone
	})
	canSpreadRecords := slices.ContainsFunc(s.nodes, func(node *nodeState) bool {
		return node.isHonest() && node.isReachable() && !node.isAddressUnknown
	})
	for _, node := range s.nodes {
		if lacksRelay := !hasRelay && node.Link.NAT != access.NATNone; lacksRelay != node.lacksRelay {
			node.lacksRelay, node.lastFaultAt = lacksRelay, s.engine.Now()
		}
		if node.isAddressUnknown {
			node.isAddressUnknown, node.lastFaultAt = !canSpreadRecords || !node.isReachable(), s.engine.Now()
		}
	}
}

func (n *nodeState) applyFault(fault scenario.Fault, record *history.Fault) {
	if n.IsPublisher {
		n.publisher.applyFault(fault.Action)
	}
	switch fault.Action {
	case scenario.ActionKill, scenario.ActionPowerLoss:
		n.isUp = false
		n.Kill()
	case scenario.ActionStop:
		n.isUp = false
		n.Shutdown()
	case scenario.ActionStart:
		n.startProcess()
	case scenario.ActionPause, scenario.ActionResume:
		n.isPaused = fault.Action == scenario.ActionPause
		n.Host.SetPaused(n.isPaused)
	case scenario.ActionPartition:
		n.isPartitioned = true
		n.Host.SetPartition(fault.Side)
	case scenario.ActionHeal:
		n.isPartitioned = false
		n.Host.SetPartition(0)
	case scenario.ActionSlowLink:
	case scenario.ActionChangeAddress:
		n.isAddressUnknown = true
		n.ChangeAddress()
	case scenario.ActionSetClock:
		n.ClockOffset = fault.ClockError
	case scenario.ActionOfferGroups:
		record.IsUnconfirmed = true
		n.Inject(discovery.CustodyOffered{GroupCount: fault.GroupCount, OnFinished: func(err error) {
			record.End, record.IsUnconfirmed = convertTime(n.Host.Now()), err != nil
			if err != nil && !errors.Is(err, discovery.ErrInsufficientSpace) && !errors.Is(err, syscall.ENOSPC) {
				record.Error = err.Error()
			}
		}})
	case scenario.ActionConfigureGroups:
		n.GroupCount = fault.GroupCount
	case scenario.ActionRegister:
		n.Register()
	case scenario.ActionUnregister:
		n.Unregister()
	case scenario.ActionSetStake:
		n.SetStake(uint64(fault.GroupCount) * n.simulation.plan.StakePerGroup)
	default:
		n.applyDiskFault(fault)
	}
}

// recordStart records the fault that started the node, at the time at which it succeeded.
func (n *nodeState) recordStart() {
	if start := n.pendingStart; start != nil {
		start.At, start.End, n.pendingStart = convertTime(n.Host.Now()), convertTime(n.Host.Now()), nil
		n.addRecord(&history.Record{Fault: start})
	}
}

// retryFailedStarts acts as a service manager. A disk that is both empty and full
// is the only acceptable reason for a failed start.
func (s *simulation) retryFailedStarts() {
	for _, node := range s.nodes {
		if node.isUp && !node.IsRunning() && node.StartError != nil {
			if _, newest := node.Store.GetBounds(); newest > 0 || !errors.Is(node.StartError, syscall.ENOSPC) {
				node.addViolation(0, 0, "did not start: %v", node.StartError)
			}
			node.lastFaultAt, node.joinedRound = s.engine.Now(), 0
			node.startProcess()
		}
	}
}

func (n *nodeState) applyDiskFault(fault scenario.Fault) {
	switch fault.Action {
	case scenario.ActionWipeDisk:
		n.Store, n.joinedRound, n.hasLostDisk = storetest.NewMemory(), 0, true
		n.forgetPinnedCounts()
	case scenario.ActionSnapshotDisk:
		n.diskSnapshot = n.Store.Clone()
	case scenario.ActionRestoreDisk:
		n.Store, n.hasLostDisk = n.diskSnapshot.Clone(), true
		if _, newest := n.Store.GetBounds(); newest == 0 && n.joinedRound > 1 {
			n.joinedRound = 0 // The snapshot is of an empty disk.
		}
		n.forgetPinnedCounts()
	case scenario.ActionFlipBits:
		n.damageColumns(fault.BitCount, n.simulation.plan.NewRandom("bit flip", n.simulation.faultCount))
	case scenario.ActionFillDisk, scenario.ActionFreeDisk:
		n.isDiskFull = fault.Action == scenario.ActionFillDisk
	case scenario.ActionSlowDisk:
		n.DiskDelay = fault.Delay
	default:
		n.addViolation(0, 0, "the simulator has no action %q", fault.Action)
	}
	n.Store.SetWriteError(nil)
	n.Store.SetFreeBytes(freeDiskBytes)
	if n.isDiskFull {
		n.Store.SetWriteError(syscall.ENOSPC)
		n.Store.SetFreeBytes(0)
	}
}

// dropUnreplicatedCustody takes from the clients a record that was lost with a disk in a partition,
// before any running node had learned of it. What the node has promised stays in force.
func (n *nodeState) dropUnreplicatedCustody() {
	var newest *membership.Record
	for _, peer := range n.simulation.nodes {
		if n.isPartitioned && peer.isUp && peer.Machine != nil {
			if record := peer.Machine.Directory.GetRecord(n.ID); record != nil && record.Supersedes(newest) {
				newest = record
			}
		}
	}
	number := n.simulation.newestRound
	if newest != nil && n.Record != nil && !newest.GetColumns(number).Contains(n.Record.GetColumns(number)) {
		n.ReplaceRecord(newest)
	}
}

// forgetPinnedCounts accepts that a node that lost its disk pins its counts anew.
func (n *nodeState) forgetPinnedCounts() {
	for _, trace := range n.traces {
		trace.pinnedCount = 0
	}
}

// damageColumns damages count stored columns, drawn with replacement.
func (n *nodeState) damageColumns(count int, random *rand.Rand) {
	rounds, _ := n.Store.ListRounds(n.Store.GetBounds()) // The in-memory store lists without error.
	for ; count > 0 && len(rounds) > 0; count-- {
		stored := rounds[random.IntN(len(rounds))]
		if columns := stored.Variants[0].Columns.List(); len(columns) > 0 {
			id, column := round.ID{Number: stored.Number, Hash: stored.Variants[0].Hash}, columns[random.IntN(len(columns))]
			n.Store.DamageColumn(id, column)
			n.damaged[id] = n.damaged[id].Union(round.NewColumnSet(column))
			n.storedAtStart[id.Number] = n.storedAtStart[id.Number].Subtract(n.damaged[id])
		}
	}
}
