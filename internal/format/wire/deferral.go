package wire

// IsAckDeferrable returns datagram.Message.IsAckDeferrable for message. A ChunkControl without entries
// announces a round to a child, or accepts reservations, so chunks follow it.
func IsAckDeferrable(message any) bool {
	c, isControl := message.(*ChunkControl)
	return isControl &&
		len(c.Reserve)+len(c.ReserveDelays)+len(c.Request)+len(c.Watch)+len(c.Cancel)+len(c.Have)+len(c.Decline) == 0
}
