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
	// Below minFastUplink it is always high, because the handshakes of a crowd alone take seconds.
	minFastUplink = 10e6
	// maxLoad bounds how long the load stays high after the last reply.
	maxLoad = 8 * loadWindow
)

// clientLoad raises core.ClientLoadChanged. Clients share the uplink equally, so a
// limit on their number is what keeps each one's replies within a read's timeout.
type clientLoad struct {
	context       *core.Context
	load, addedAt time.Duration
	// isHigh is the last notice. timer is pending while replies are the cause.
	isHigh bool
	timer  *core.Timer
}

func (c *clientLoad) getLoad() time.Duration {
	return time.Duration(float64(c.load) * math.Exp(float64(c.addedAt-c.context.Now)/float64(loadWindow)))
}

func (c *clientLoad) addReply(replyBytes int) {
	linkTime := upload.GetTransferTime(replyBytes, c.context.Link.GetSpareUplink())
	c.load, c.addedAt = min(c.getLoad()+linkTime, maxLoad), c.context.Now
	if c.load >= highLoad && !c.timer.IsPending() {
		c.reviewLoad()
	}
}

func (c *clientLoad) reviewLoad() {
	if c.getLoad() >= lowLoad {
		c.timer = c.context.After(loadWindow, c.reviewLoad)
	}
	c.notifyChange()
}

func (c *clientLoad) notifyChange() {
	if isHigh := c.timer.IsPending() || c.context.Link.GetAdvertisedUplink() < minFastUplink; isHigh != c.isHigh {
		c.isHigh = isHigh
		c.context.Notify(core.ClientLoadChanged{IsHigh: isHigh})
	}
}
