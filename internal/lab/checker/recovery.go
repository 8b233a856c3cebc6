package checker

import (
	"crypto/sha256"
	"math"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// minPlausibleProbability is the significance level for the count of false acceptances.
const minPlausibleProbability = 1e-9

// checkRecovery verifies promise 5.
func (c *checker) checkRecovery() {
	for _, recovery := range c.Recoveries {
		switch {
		case recovery.Reference != round.Reference{}:
			c.checkAcknowledgedRecovery(recovery)
		case recovery.Outcome == history.OutcomeOK:
			c.checkRecoveredBytes(recovery)
		case c.isRecoveryPromised(recovery):
			c.addViolation(promiseRecovery, nil, recovery.Round, recovery.At, "recovery failed after %v with half of each column's custodians up: %s: %s",
				recovery.End.Sub(recovery.At), recovery.Outcome, recovery.Error)
		}
	}
	deadlines := map[*roundModel]history.Time{}
	for _, released := range c.roundList {
		deadlines[released] = c.getStorageDeadline(released)
		if !released.isPreloaded && !released.hasStorageDeadline() && released.firstAcceptedAt != maxTime {
			c.skipRule("storage deadline after the first acceptance", "the publisher equivocated, or withheld a round that needs no seal", released.Round)
		}
		c.checkCommitDeadline(promiseRecovery, released, released.HeaderHash, deadlines[released], "the first acceptance")
		c.checkSealEvidence(released)
		c.checkReceiptEvidence(released)
		// A seal of reduced durability may rest on the other nodes' copies, as far as checkSealEvidence allows.
		if !released.isDurabilityReduced {
			c.checkMemberCopies(promiseRecovery, released, c.nodes[released.Node].getAcceptanceTime(released), "accepted")
		}
		c.checkFalseSamplings(released)
	}
	c.visitLateRefusals(deadlines, func(node *nodeModel, read history.Read, deadline history.Time) {
		c.addViolation(promiseRecovery, node, read.Round, read.At, "live custodian lacks column %d %v after the first acceptance",
			read.Column, read.At.Sub(deadline)+c.roundTime)
	})
}

func (c *checker) checkRecoveredBytes(recovery history.Recovery) {
	if released, _ := c.findRound(recovery.Round, recovery.HeaderHash, recovery.At); released != nil {
		if variant := released.findVariant(recovery.HeaderHash); variant != nil {
			data := c.Run.GenerateData(&variant.Release)
			if payload := data[min(max(0, recovery.Offset), len(data)):]; recovery.ByteCount == len(payload) && recovery.SHA256 == sha256.Sum256(payload) {
				return
			}
		}
	}
	c.addViolation(promiseRecovery, nil, recovery.Round, recovery.At, "recovered %d bytes with SHA-256 %v, which are not the published bytes", recovery.ByteCount, recovery.SHA256)
}

// isRecoveryPromised reports whether the promise's conditions held during a recovery.
func (m *model) isRecoveryPromised(recovery history.Recovery) bool {
	released, _ := m.findRound(recovery.Round, recovery.HeaderHash, recovery.At)
	if released == nil || !m.isRetained(released, recovery.End) {
		return false
	}
	isAccepted := released.firstAcceptedAt <= recovery.At
	isDisclosed := !released.Behavior.IsStarving() && released.getObtainableColumns(recovery.At) == round.AllColumns()
	// A forged seal is no excuse, because members also need the voters' receipts.
	isDisclosed = isDisclosed || released.Term.IsSealing()
	if isAcknowledged := recovery.Reference != (round.Reference{}); !isAcknowledged && (!isAccepted || !isDisclosed) {
		return false
	}
	if m.hasHalfOfCustodians(released, span{recovery.At, recovery.End}) {
		return true
	}
	// Whoever is down, a client must find what the inventories offer.
	isLost := func(release *history.Release) bool {
		_, variant := m.findVariant(release.GetID())
		return !m.isObtainable(variant)
	}
	rounds := m.ListReferenceRounds(recovery.Reference)
	if variant := released.findVariant(recovery.HeaderHash); variant != nil {
		rounds = append(rounds, &variant.Release)
	}
	return len(rounds) > 0 && recovery.At >= m.inventoryAt && !slices.ContainsFunc(rounds, isLost)
}

// hasHalfOfCustodians reports whether the nodes that were honest and reachable
// throughout period meet the condition of promise 5.
func (m *model) hasHalfOfCustodians(released *roundModel, period span) bool {
	var counts custodianCounts
	isRevealed := released.RevealAt != 0 && released.RevealAt <= period.start
	for _, node := range m.nodes {
		var available round.ColumnSet
		if node.isHonest() && node.isReachable(period) {
			available = round.AllColumns()
		}
		// A seal of reduced durability may depend on a publisher, which is down for the columns that it withholds.
		if node.isPublisher() && released.isDurabilityReduced && !isRevealed {
			available = available.Intersect(released.getObtainableColumns(period.start))
		}
		if node.hasJoined(period.start) {
			counts.addNode(node, m.getAdvertisedColumns(node, released, period.start), available)
		}
	}
	return counts.hasHalfOfEachColumn(released.isDurabilityReduced)
}

// checkFalseSamplings compares the samplings of an unrecoverable round with the sampling bound.
func (c *checker) checkFalseSamplings(released *roundModel) {
	if released.Behavior != scenario.ReleaseWithhold || !released.isRestricted() || len(released.Columns) >= round.DataColumnCount {
		return
	}
	var expectedCount float64
	var sampledCount int
	for _, node := range c.nodes {
		if !node.isHonest() || node.isPublisher() {
			continue
		}
		expectedCount += getAcceptanceProbability(c.getPinnedColumns(node, released), round.NewColumnSet(released.Columns...))
		if at := node.getSamplingTime(released); at != maxTime && (released.RevealAt == 0 || at.Add(clockTolerance) < released.RevealAt) {
			sampledCount++
		}
	}
	// For independent events with a mean count of m, P(count >= k) <= m^k / k!.
	count := float64(sampledCount)
	if math.Pow(expectedCount, count)/math.Gamma(count+1) < minPlausibleProbability {
		c.addViolation(promiseRecovery, nil, released.Round, released.At,
			"%d nodes sampled with %d columns released, expected %.2g",
			sampledCount, len(released.Columns), expectedCount)
	}
}

// getAcceptanceProbability returns the probability that custody and a uniform draw lie within released.
func getAcceptanceProbability(custody, released round.ColumnSet) float64 {
	if !released.Contains(custody) {
		return 0
	}
	probability := 1.0
	for index := range sampleCount {
		probability *= float64(max(0, released.Len()-custody.Len()-index)) / float64(round.ColumnCount-custody.Len()-index)
	}
	return probability
}
