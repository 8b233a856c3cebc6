package wire

import (
	"errors"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// MaxTokenPageEntries bounds a TokenLogPage, to about 48 KB.
	MaxTokenPageEntries = 256
	// MaxReportedRevocations keeps a TokenLogStatus within a frame.
	MaxReportedRevocations = 5000
)

func init() {
	register[TokenLogPage](112)
	register[TokenLogRequest](113)
	register[TokenLogPush](114)
	register[TokenLogStatus](115)
	register[EarlierTokensRequest](116)
	register[EarlierTokensReply](117)
}

func (*TokenLogPage) isControl()    {}
func (*TokenLogRequest) isControl() {}
func (*TokenLogPush) isControl()    {}
func (*TokenLogStatus) isControl()  {}

func (*EarlierTokensRequest) isControl() {}
func (*EarlierTokensReply) isControl()   {}

// Validate implements Message.
func (*EarlierTokensRequest) Validate() error { return nil }

// Validate implements Message. The receiver decodes the table.
func (*EarlierTokensReply) Validate() error { return nil }

func checkTokenLogHeads(first, second *TokenLogHead) error {
	return errors.Join(checkLength("hash", first.GetHash(), len(round.Hash{})), checkLength("hash", second.GetHash(), len(round.Hash{})))
}

// Validate implements Message.
func (m *TokenLogPage) Validate() error {
	return errors.Join(checkTokenLogHeads(m.GetHead(), m.GetPrevious()), checkRange("entry count", len(m.GetEntries()), 0, MaxTokenPageEntries))
}

// Validate implements Message.
func (m *TokenLogRequest) Validate() error { return checkTokenLogHeads(m.Head, m.Previous) }

// Validate implements Message.
func (m *TokenLogPush) Validate() error {
	return errors.Join(checkLength("term", m.Term, round.TermBytes), m.Page.Validate())
}

// Validate implements Message.
func (m *TokenLogStatus) Validate() error {
	return errors.Join(checkTokenLogHeads(m.Pushed, m.Known), checkRange("revocation count", len(m.Revocations), 0, MaxReportedRevocations))
}
