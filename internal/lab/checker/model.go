package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

const (
	// livenessRoundCount bounds, in rounds, every wait for which the promises give no number.
	livenessRoundCount = 3
	// clockTolerance covers the error of the clock offsets between hosts.
	clockTolerance = 100 * time.Millisecond
)

type variantModel struct {
	history.Release
	// columnDigests is nil unless a column of the round was served.
	columnDigests []round.Hash
	// stores has the inventories of the honest nodes that were reachable.
	stores                   []storedRound
	isAccepted, isSuperseded bool
}

// roundModel is one round number in one term. The embedded release is that of its first variant.
type roundModel struct {
	history.Release
	variants    []*variantModel
	disclosures []history.Disclosure
	// The times are maxTime for what never happened.
	firstAcceptedAt, sealedAt, certifiedAt, supersededAt history.Time
	isPreloaded                                          bool
	// isReductionClaimed is set if a seal claims reduced durability, and isDurabilityReduced if it may.
	isReductionClaimed, isDurabilityReduced bool
	// sealable caches canSeal.
	sealable map[span]bool
}

func (r *roundModel) isRestricted() bool { return r.Behavior.IsRestricting() && r.RowCount > 0 }

func (r *roundModel) isEquivocated() bool {
	return len(r.variants) > 1 || r.Behavior == scenario.ReleaseEquivocate
}

// isCurrent reports whether the round required a verdict from every node until a time.
func (r *roundModel) isCurrent(until history.Time) bool {
	return !r.IsInterrupted && until < r.supersededAt
}

// findVariant returns nil if no variant has headerHash.
func (r *roundModel) findVariant(headerHash round.Hash) *variantModel {
	for _, variant := range r.variants {
		if variant.HeaderHash == headerHash {
			return variant
		}
	}
	return nil
}

// getObtainableColumns returns the columns that could exist outside the publisher by until.
func (r *roundModel) getObtainableColumns(until history.Time) (columns round.ColumnSet) {
	for _, disclosure := range r.disclosures {
		if disclosure.At <= until.Add(clockTolerance) {
			columns.Add(disclosure.Column)
		}
	}
	if !r.isRestricted() || columns.Len() >= round.DataColumnCount {
		return round.AllColumns()
	}
	return columns
}

// model indexes a history by node and by round.
type model struct {
	*history.History
	// roundTime is the duration of one round in a deadline, and storageRoundTime in a storage deadline.
	roundTime, storageRoundTime time.Duration
	nodes                       []*nodeModel
	// rounds has the terms of each number, in the order of their releases.
	rounds map[round.Number][]*roundModel
	// roundList is in the order of the round numbers.
	roundList []*roundModel
	// end is the last time at which the network is known to have run.
	end history.Time
	// inventoryAt is the time of the inventories.
	inventoryAt history.Time
	// faultTimes has the distinct times at which faults began or had taken effect, in order.
	faultTimes []history.Time
}

func newModel(recorded *history.History, roundTime time.Duration) *model {
	m := &model{History: recorded, roundTime: roundTime, storageRoundTime: roundTime, rounds: map[round.Number][]*roundModel{}}
	for _, node := range m.Nodes {
		m.nodes = append(m.nodes, &nodeModel{
			Node: node, groups: listCustodyGroups(node.NodeID), holdings: map[*roundModel][]holding{},
			sampledAt: map[*roundModel]history.Time{}, acceptedAt: map[*roundModel]history.Time{},
		})
	}
	// Transfer times use the lowest rates that a link ever had.
	for _, change := range m.LinkChanges {
		node := m.nodes[change.Node]
		node.UplinkBitsPerSecond, node.DownlinkBitsPerSecond = min(node.UplinkBitsPerSecond, change.Uplink.BitsPerSecond), min(node.DownlinkBitsPerSecond, change.Downlink.BitsPerSecond)
	}
	m.addRounds()
	m.addFaults()
	m.addRequests()
	for _, node := range m.nodes {
		node.addFaultPeriods()
		node.addRequirements(m.Run.StakePerGroup, m.getLivenessLimit())
	}
	m.addHoldings()
	for _, released := range m.roundList {
		released.isDurabilityReduced = released.isReductionClaimed && m.mayReduceDurability(released)
	}
	m.addInventories()
	return m
}

func (m *model) addRounds() {
	supersededAt := m.FindSuperseded()
	for _, release := range m.Releases {
		release.RowCount = m.Run.CountRows(&release)
		index := slices.IndexFunc(m.rounds[release.Round], func(other *roundModel) bool { return other.Term == release.Term })
		if index < 0 {
			added := &roundModel{
				Release: release, firstAcceptedAt: maxTime, sealedAt: maxTime, certifiedAt: maxTime,
				sealable: map[span]bool{}, supersededAt: cmp.Or(supersededAt[release.HeaderHash], maxTime),
			}
			index, m.rounds[release.Round], m.roundList = len(m.rounds[release.Round]), append(m.rounds[release.Round], added), append(m.roundList, added)
		}
		released := m.rounds[release.Round][index]
		if release.Variant < released.Variant { // An unreleased second variant has the earlier time of its signing.
			released.Release, released.supersededAt = release, cmp.Or(supersededAt[release.HeaderHash], maxTime)
		}
		variant := &variantModel{Release: release, isSuperseded: supersededAt[release.HeaderHash] != 0}
		released.variants, m.end = append(released.variants, variant), max(m.end, release.At)
		if release.Round <= m.Run.PreloadedRounds && release.Term.IsZero() {
			released.isPreloaded, released.firstAcceptedAt = true, release.At
		}
	}
	slices.SortStableFunc(m.roundList, func(a, b *roundModel) int { return cmp.Compare(a.Round, b.Round) })
	for _, disclosure := range m.Disclosures {
		// A restarted publisher reports a column again.
		isRepeated := func(other history.Disclosure) bool { return other.Column == disclosure.Column }
		if released, _ := m.findRound(disclosure.Round, disclosure.HeaderHash, disclosure.At); released != nil && !slices.ContainsFunc(released.disclosures, isRepeated) {
			released.disclosures = append(released.disclosures, disclosure)
		}
	}
	for _, certificate := range m.Certificates {
		if released, _ := m.findRound(certificate.Round, certificate.HeaderHash, certificate.At); released != nil && released.HeaderHash == certificate.HeaderHash {
			released.certifiedAt = min(released.certifiedAt, certificate.At)
		}
	}
	for _, seal := range m.Seals {
		if released, _ := m.findRound(seal.Round, seal.HeaderHash, seal.At); released != nil {
			released.sealedAt = min(released.sealedAt, seal.At)
			released.isReductionClaimed = released.isReductionClaimed || seal.IsDurabilityReduced
		}
	}
}

// findVariant returns nil for a header that was not signed.
func (m *model) findVariant(id round.ID) (*roundModel, *variantModel) {
	for _, released := range m.rounds[id.Number] {
		if variant := released.findVariant(id.Hash); variant != nil {
			return released, variant
		}
	}
	return nil, nil
}

// findRound returns the round that has headerHash, or else the last one with that
// number by a time. isUnique is false if the number may mean a header of another term.
func (m *model) findRound(number round.Number, headerHash round.Hash, at history.Time) (found *roundModel, isUnique bool) {
	for index, released := range m.rounds[number] {
		if released.findVariant(headerHash) != nil {
			return released, true
		}
		if index == 0 || released.At <= at.Add(clockTolerance) {
			found, isUnique = released, index == 0 && at < released.supersededAt
		}
	}
	return found, isUnique
}

// addFaults treats a crash, which checkRun reports, as a kill.
func (m *model) addFaults() {
	faults := slices.Clone(m.Faults)
	for _, process := range m.Processes {
		if process.State == history.ProcessCrashed {
			faults = append(faults, history.Fault{At: process.At, End: process.At, Node: process.Node, Action: scenario.ActionKill})
		}
	}
	slices.SortStableFunc(faults, func(a, b history.Fault) int { return cmp.Compare(a.At, b.At) })
	for _, fault := range faults {
		m.nodes[fault.Node].faults = append(m.nodes[fault.Node].faults, fault)
		m.faultTimes = append(m.faultTimes, fault.At, fault.End)
	}
	slices.Sort(m.faultTimes)
	m.faultTimes = slices.Compact(m.faultTimes)
}

func (m *model) addRequests() {
	for _, status := range m.Statuses {
		if node := m.nodes[status.Node]; status.Outcome == history.OutcomeOK {
			node.statuses, m.end = append(node.statuses, status), max(m.end, status.At)
		}
	}
	for _, verdict := range m.Verdicts {
		if node := m.nodes[verdict.Node]; verdict.Outcome == history.OutcomeOK {
			node.verdicts, m.end = append(node.verdicts, verdict), max(m.end, verdict.At)
		}
	}
	for _, read := range m.Reads {
		m.nodes[read.Node].reads, m.end = append(m.nodes[read.Node].reads, read), max(m.end, read.At)
	}
}

func (m *model) isSimulated() bool { return m.Run.Mode == history.ModeSimulation }

// getClockError bounds the error of the order of two nodes' records.
func (m *model) getClockError() time.Duration {
	if m.isSimulated() {
		return 0
	}
	return clockTolerance
}

func (m *model) getLivenessLimit() time.Duration { return livenessRoundCount * m.roundTime }

// getWindowStart returns the time one retention window before end.
func (m *model) getWindowStart(end history.Time) history.Time {
	return end.Add(-time.Duration(m.Run.RetentionRounds) * m.Run.Interval)
}

// isRetained reports whether a round was less than a retention window old at a time, or is the last, which never expires.
func (m *model) isRetained(released *roundModel, at history.Time) bool {
	start := released.At
	if len(m.rounds[released.Round]) > 1 && released.firstAcceptedAt == maxTime {
		start = m.GetRetentionStart(&released.Release)
	}
	return m.getWindowStart(at).Add(clockTolerance) < start || released.Round == m.roundList[len(m.roundList)-1].Round
}

// getPinnedColumns returns the smallest custody set that a verdict on the round may use.
func (m *model) getPinnedColumns(node *nodeModel, released *roundModel) round.ColumnSet {
	// A rise within the last round may not yet apply to this one.
	return node.getColumns(node.getRequiredCount(span{m.getWindowStart(released.At), released.At.Add(-m.Run.Interval / 4)}))
}

// getAdvertisedColumns returns the columns of a round that the node must serve at a time.
func (m *model) getAdvertisedColumns(node *nodeModel, released *roundModel, at history.Time) round.ColumnSet {
	groupCount := node.getRequiredCount(span{m.getWindowStart(released.At), at})
	for _, status := range node.statuses {
		if status.End < at && status.LatestRound >= released.Round {
			groupCount = max(groupCount, len(status.AdvertisedColumns))
		}
	}
	return node.getColumns(groupCount)
}

func (m *model) getColumnBytes(rowCount int) int64 {
	return int64(rowCount * (round.CellBytes + m.Run.ProofBytes))
}

// getTransferTime returns the time that columnCount columns take on a link.
func (m *model) getTransferTime(columnCount int, bitsPerSecond int64) time.Duration {
	if bitsPerSecond <= 0 {
		return 0
	}
	return time.Duration(float64(8*int64(columnCount)*m.getColumnBytes(m.Run.RowCount)) / float64(bitsPerSecond) * float64(time.Second))
}
