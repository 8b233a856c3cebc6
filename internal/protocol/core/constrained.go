package core

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// A member is constrained if its uplink is below constrainedUplink, and constrainedRatio times slower than is typical.
const constrainedUplink, constrainedRatio = 700_000, 2

// IsConstrained reports whether a member's uplink is too slow for the usual number of connections, in a
// network whose other members can do its optional work. It keeps few peers, and is their last resort.
func (c *Context) IsConstrained(record *membership.Record) bool {
	return record != nil && c.isConstrainedRate(c.Directory.GetUplink(record)) && !record.IsFullCustody()
}

// IsSelfConstrained is IsConstrained for this node, by its current estimate.
func (c *Context) IsSelfConstrained() bool {
	return c.isConstrainedRate(c.Link.GetUplink()) && c.Custody.GetCurrentCount() < round.ColumnCount
}

func (c *Context) isConstrainedRate(uplink int64) bool {
	typical := c.Directory.GetMemberRates()
	return uplink < constrainedUplink && (!typical.IsRepresentative || constrainedRatio*uplink < typical.Uplink)
}

// GetRequestDelay returns what this node's own uplink adds to the timeout of a request. If that is
// congested, a late reply more likely waits for a retransmission of the request than for the peer.
func (c *Context) GetRequestDelay() time.Duration {
	if c.Link.IsUplinkCongested() {
		return time.Second
	}
	return 0
}
