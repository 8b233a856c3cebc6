package registrar

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/base/units"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// maxRiseFactor is the largest rise of a custody count that needs no confirmation.
	maxRiseFactor = 4
	// maxListedCount bounds the node IDs in one message.
	maxListedCount = 5
)

func (i *Impact) addHazard(format string, arguments ...any) {
	i.Hazards = append(i.Hazards, fmt.Sprintf(format, arguments...))
}

func formatNodeIDs(ids []identity.NodeID) string {
	var texts []string
	for _, id := range ids[:min(len(ids), maxListedCount)] {
		texts = append(texts, id.String())
	}
	if len(ids) > maxListedCount {
		texts = append(texts, fmt.Sprintf("and %d more", len(ids)-maxListedCount))
	}
	return strings.Join(texts, ", ")
}

func (a assessment) isBootstrapNode(id identity.NodeID) bool {
	return slices.ContainsFunc(a.network.Bootstrap, func(node network.BootstrapNode) bool { return node.GetNodeID() == id })
}

func (a assessment) checkRemovedRoles(impact *Impact) {
	removed := a.before.listAbsentFrom(a.after)
	var publishers, bootstrapNodes, fullNodes []identity.NodeID
	for _, id := range removed {
		if a.isBootstrapNode(id) {
			bootstrapNodes = append(bootstrapNodes, id)
		}
		switch record := a.getRecord(id); {
		case record == nil:
		case !record.CanVote():
			publishers = append(publishers, id)
		case record.IsFullCustody():
			fullNodes = append(fullNodes, id)
		}
	}
	if len(publishers) > 0 {
		impact.addHazard("It removes a publisher: %s.", formatNodeIDs(publishers))
	}
	if len(bootstrapNodes) > 0 {
		impact.addHazard("It removes %d of %d bootstrap nodes: %s.", len(bootstrapNodes), len(a.network.Bootstrap), formatNodeIDs(bootstrapNodes))
	}
	// ListFullCustody includes the publishers that have not loaded a rotated key.
	isRemaining := func(record *membership.Record) bool {
		return record.CanVote() && !slices.Contains(fullNodes, record.NodeID)
	}
	if len(fullNodes) > 0 && !slices.ContainsFunc(a.directory.ListFullCustody(), isRemaining) {
		impact.addHazard("It removes every full-custody node: %s.", formatNodeIDs(fullNodes))
	}
	if len(removed) > 0 && a.isLaunched() && a.directory == nil {
		impact.addHazard("It removes members that may include the publisher, because their records could not be read: %s.", formatNodeIDs(removed))
	}
}

// checkCoverage applies the condition under which rounds stay recoverable: at
// least half of each column's custodians remain.
func (a assessment) checkCoverage(impact *Impact, before, after columnCoverage) {
	if !a.isLaunched() {
		return
	}
	halvedCount, emptiedCount := 0, 0
	for column, count := range after.all {
		if 2*count < before.all[column] {
			halvedCount++
			if count == 0 {
				emptiedCount++
			}
		}
	}
	if halvedCount > 0 {
		impact.addHazard("%d columns lose more than half of their custodians, and %d lose all.", halvedCount, emptiedCount)
	}
	if losesDataColumns(impact.OrdinaryColumnCount) {
		impact.addHazard("Ordinary members keep only %d columns and recovery needs %d, so the data depends on the full-custody nodes.",
			after.ordinary.Len(), round.DataColumnCount)
	}
}

func (a assessment) checkRises(impact *Impact) {
	var ids []identity.NodeID
	var largest Rise
	for _, rise := range impact.Rises {
		_, wasMember := a.before[rise.NodeID]
		if rise.GroupCount.After > maxRiseFactor*rise.GroupCount.Before && (wasMember || a.isLaunched()) {
			if len(ids) == 0 {
				largest = rise
			}
			ids = append(ids, rise.NodeID)
		}
	}
	if len(ids) > 0 {
		retention, _ := network.Duration{Duration: a.network.GetRetention()}.MarshalText() // It never fails.
		impact.addHazard("It raises custody more than %d times, up to %d columns and %s of disk, which a corrected stake cannot undo for %s: %s.",
			maxRiseFactor, largest.GroupCount.After, units.FormatBytes(largest.DiskBytes.After), retention, formatNodeIDs(ids))
	}
}

// checkPublicKeys finds public keys in place of node IDs. "colonnade init" creates
// no node ID that is a valid public key, but 1 in 16 older ones is, so a minority
// gives only a warning, and none if chance explains more suspects than a message lists.
func (a assessment) checkPublicKeys(impact *Impact) {
	added := a.after.listAbsentFrom(a.before)
	addedCount := len(added)
	suspects := slices.DeleteFunc(added, func(id identity.NodeID) bool { return !id.IsValidPublicKey() || a.isBootstrapNode(id) })
	message := fmt.Sprintf("%d of %d new node IDs may be public keys; compare them with the line \"Node ID\" that 'colonnade init' printed: %s.",
		len(suspects), addedCount, formatNodeIDs(suspects))
	switch {
	case 2*len(suspects) > addedCount:
		impact.Hazards = append(impact.Hazards, message)
	case len(suspects) > maxListedCount && isChanceCount(len(suspects), addedCount):
	case len(suspects) > 0:
		impact.Warnings = append(impact.Warnings, message)
	}
}

// isChanceCount reports whether suspectCount is within five standard deviations of the
// count among idCount random node IDs. Far fewer are suspect too: those IDs are from a later init.
func isChanceCount(suspectCount, idCount int) bool {
	const probability, maxDeviationCount = 1.0 / 16, 5
	mean := probability * float64(idCount)
	return math.Abs(float64(suspectCount)-mean) <= maxDeviationCount*math.Sqrt(mean*(1-probability))
}

// rejectKnownPublicKeys returns an error for a new node ID that is the public key of a known node.
func (a assessment) rejectKnownPublicKeys() error {
	for _, id := range a.after.listAbsentFrom(a.before) {
		owner := identity.DeriveNodeID(id[:])
		_, wasMember := a.before[owner]
		if _, isMember := a.after[owner]; wasMember || isMember || a.isBootstrapNode(owner) {
			return fmt.Errorf("%s is a public key, expected its node ID %s", id, owner)
		}
	}
	return nil
}
