package wire

import (
	"errors"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// MaxTokenEntries bounds the token table of an earlier release.
const MaxTokenEntries = 8192

func init() {
	register[SamplingReport](100)
	register[CatchUpReport](109)
}

func (*SamplingReport) isControl() {}
func (*CatchUpReport) isControl()  {}

// Validate implements Message.
func (*CatchUpReport) Validate() error { return nil }

// Validate implements Message.
func (m *SamplingReport) Validate() error {
	return checkRange("row_count", m.RowCount, 1, round.RowCountLimit)
}

// Validate implements Message.
func (m *TokenList) Validate() error { return checkTokens(m.Entries) }

// Validate implements Message.
func (m *RoundMetadata) Validate() error {
	for _, key := range m.Keys {
		if err := checkLength("hash", key.Hash, len(round.Hash{})); err != nil {
			return err
		}
	}
	for _, key := range m.InheritedKeys {
		if err := checkLength("hash", key.Hash, len(round.Hash{})); err != nil {
			return err
		}
	}
	return checkTokens(m.Tokens)
}

func checkTokens(entries []*TokenEntry) error {
	const maxUnixSeconds = 1 << 37 // Later times have no RFC 3339 form.
	for _, entry := range entries {
		err := errors.Join(round.CheckNamespace(entry.Name), checkLength("hash", entry.Hash, len(round.Hash{})),
			checkRange("created_at_unix_seconds", uint64(entry.CreatedAtUnixSeconds), 0, maxUnixSeconds))
		if err == nil && len(entry.Publisher) > 0 {
			err = checkLength("publisher", entry.Publisher, len(round.Hash{}))
		}
		if err != nil {
			return err
		}
	}
	return checkRange("entry count", len(entries), 0, MaxTokenEntries)
}
