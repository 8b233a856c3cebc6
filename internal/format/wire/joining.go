package wire

import "errors"

const (
	// MaxJoinListCount bounds the requests of a JoinListReply.
	MaxJoinListCount = 128
	// maxJoinFieldBytes bounds a request and a presence.
	maxJoinFieldBytes = 512
)

func init() {
	register[NetworkFileRequest](120)
	register[NetworkFileReply](121)
	register[JoinRequest](122)
	register[JoinReply](123)
	register[JoinListRequest](124)
	register[JoinListReply](125)
}

func (*NetworkFileRequest) isControl() {}
func (*NetworkFileReply) isControl()   {}
func (*JoinRequest) isControl()        {}
func (*JoinReply) isControl()          {}
func (*JoinListRequest) isControl()    {}
func (*JoinListReply) isControl()      {}

// Validate implements Message.
func (*NetworkFileRequest) Validate() error { return nil }

// Validate implements Message.
func (*NetworkFileReply) Validate() error { return nil }

// Validate implements Message.
func (m *JoinRequest) Validate() error {
	return errors.Join(checkRange("request size", len(m.Request), 0, maxJoinFieldBytes), checkRange("presence size", len(m.Presence), 0, maxJoinFieldBytes))
}

// Validate implements Message.
func (*JoinReply) Validate() error { return nil }

// Validate implements Message.
func (m *JoinListRequest) Validate() error {
	return checkRange("after size", len(m.After), 0, maxJoinFieldBytes)
}

// Validate implements Message.
func (m *JoinListReply) Validate() error {
	return checkRange("request count", len(m.Requests), 0, MaxJoinListCount)
}
