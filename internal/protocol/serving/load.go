package serving

import (
	"math"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// The clients' load is the uplink time of their replies, decayed over loadWindow.
	loadWindow = time.Second
	// It is high from highLoad until it falls below lowLoad. The rest of the uplink is
	// for rounds, members, handshakes and retransmissions.
	highLoad, lowLoad = loadWindow / 2, loadWindow / 8
	// Below minFastUplink a round makes it high too. The handshakes of a crowd would take seconds beside one.
	minFastUplink = 10e6
	// maxLoad bounds how long the load stays high after the last reply.
	maxLoad = 8 * loadWindow
)

// clientLoad raises core.ClientLoadChanged. Clients share the uplink equally, so a
// limit on their number is what keeps each one's replies within a read's timeout.
type clientLoad struct {
	context       *core.Context
	load, addedAt time.Duration
	// timer is pending while the load is high.
	timer *core.Timer
}

func (c *clientLoad) getLoad() time.Duration {
	return time.Duration(float64(c.load) * math.Exp(float64(c.addedAt-c.context.Now)/float64(loadWindow)))
}

func (c *clientLoad) addReply(replyBytes int) {
	c.addLinkTime(upload.GetTransferTime(replyBytes, c.context.Link.GetSpareUplink()))
}

func (c *clientLoad) addRound() {
	if c.context.Link.GetUplink() < minFastUplink {
		c.addLinkTime(highLoad)
	}
}

func (c *clientLoad) addLinkTime(linkTime time.Duration) {
	c.load, c.addedAt = min(c.getLoad()+linkTime, maxLoad), c.context.Now
	if c.load >= highLoad && !c.timer.IsPending() {
		c.context.Notify(core.ClientLoadChanged{IsHigh: true})
		c.reviewLoad()
	}
}

func (c *clientLoad) reviewLoad() {
	if c.getLoad() < lowLoad {
		c.context.Notify(core.ClientLoadChanged{})
	} else {
		c.timer = c.context.After(loadWindow, c.reviewLoad)
	}
}
