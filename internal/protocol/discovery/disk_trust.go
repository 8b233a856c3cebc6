package discovery

import "github.com/cobalt-relay/colonnade/internal/format/wire"

// diskTrust says how far a record check may rely on a node's copy of the records. It only rises while the node runs.
type diskTrust int

const (
	// diskRecovering is a new or restored disk, which may lack any record.
	diskRecovering diskTrust = iota
	// diskReadmitted is that of a recovering voter whose vote an election has accepted, and which has the records that its sample has.
	diskReadmitted
	// diskIntact is any other disk, or a recovering one whose node has ended its record check.
	diskIntact
)

// getDiskTrust returns what a summary shows of its sender. A summary after the first reports only a rise.
func getDiskTrust(summary *wire.DirectorySummary) diskTrust {
	switch {
	case summary.HasRecovered || summary.IsFirst && !summary.IsRecovering:
		return diskIntact
	case summary.IsReadmitted:
		return diskReadmitted
	default:
		return diskRecovering
	}
}

// updateDiskTrust raises this node's diskTrust, and tells the peers that may be waiting for it, so that they need not poll.
func (c *recordCheck) updateDiskTrust() {
	next := diskRecovering
	switch {
	case !c.isDirectoryChecked:
	case c.advertiser.stage == stageConfirmed && c.puller.isIdle(): // It has the records of the members that ended its check.
		next = diskIntact
	case c.context.IsVoteIntact:
		next = diskReadmitted
	}
	if next <= c.diskTrust {
		return
	}
	c.diskTrust = next
	for _, remote := range c.orderedPeers {
		if c.isReportDue(remote) {
			c.sendSummary(remote, false)
		}
	}
}
