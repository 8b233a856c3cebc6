package upload

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

const (
	// controlOverheadBytes are a control message's packet headers, and the acknowledgment of its reply.
	controlOverheadBytes = 120
	// Control messages delay one item by about maxControlTime at most, so they cannot starve the chunks.
	maxControlTime = 2 * time.Second
)

// chargeControl charges a publisher's control message against the uplink. Its messages to
// all voters far exceed ChunkOverheadBytes, and would overflow a link that the chunks fill.
func (s *Scheduler) chargeControl(message wire.Control) {
	if s.linkFreeAt < s.context.Now {
		s.linkFreeAt, s.controlTime = s.context.Now, 0
	}
	linkTime := GetTransferTime(wire.GetFrameBytes(message)+controlOverheadBytes, s.context.Link.GetUplink())
	linkTime = min(linkTime, maxControlTime-s.controlTime)
	s.linkFreeAt, s.controlTime = s.linkFreeAt+linkTime, s.controlTime+linkTime
}
