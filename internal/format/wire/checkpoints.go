package wire

import "github.com/cobalt-relay/colonnade/internal/format/round"

// maxPositionBytes is checkpoint.PositionBytes.
const maxPositionBytes = round.TermBytes + 16

func init() {
	register[CheckpointProposal](73)
	register[CheckpointVote](74)
	register[CheckpointRefusal](140)
	register[CheckpointPush](75)
	register[CheckpointRequest](77)
	register[CheckpointReply](78)
	register[SupersededRoundOffer](99)
	register[SupersededRoundStored](95)
}

func (*CheckpointProposal) isControl()    {}
func (*CheckpointVote) isControl()        {}
func (*CheckpointRefusal) isControl()     {}
func (*CheckpointPush) isControl()        {}
func (*CheckpointRequest) isControl()     {}
func (*CheckpointReply) isControl()       {}
func (*SupersededRoundOffer) isControl()  {}
func (*SupersededRoundStored) isControl() {}

// Validate implements Message.
func (m *CheckpointProposal) Validate() error {
	return nil
}

// Validate implements Message.
func (m *CheckpointVote) Validate() error {
	return checkLength("checkpoint_hash", m.CheckpointHash, len(round.Hash{}))
}

// Validate implements Message.
func (m *CheckpointRefusal) Validate() error {
	return checkLength("checkpoint_hash", m.CheckpointHash, len(round.Hash{}))
}

// Validate implements Message.
func (m *CheckpointPush) Validate() error { return checkForwardTo(m.ForwardTo) }

// Validate implements Message.
func (m *CheckpointRequest) Validate() error {
	return checkRange("length of known_position", len(m.KnownPosition), 0, maxPositionBytes)
}

// Validate implements Message.
func (*CheckpointReply) Validate() error { return nil }

// Validate implements Message.
func (m *SupersededRoundOffer) Validate() error {
	return checkLength("columns", m.Columns, round.ColumnSetBytes)
}

// Validate implements Message.
func (*SupersededRoundStored) Validate() error { return nil }
