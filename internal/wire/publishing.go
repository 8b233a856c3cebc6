package wire

import (
	"errors"

	"github.com/cobalt-relay/colonnade/internal/round"
)

// MaxTokenEntries bounds a token table.
const MaxTokenEntries = 8192

// MaxUnwrittenCount bounds the tokens of an UnwrittenRecords.
const MaxUnwrittenCount = 128

// MaxEarlierHashCount bounds the earlier hashes of an OperatorToken.
const MaxEarlierHashCount = 256

// Types 97 and 98 are retired, and only 0c6ec55 sends type 96.
func init() {
	register[TokenList](96)
	register[OperatorToken](99)
	register[SamplingReport](100)
	register[UnwrittenRecords](101)
}

func (*TokenList) isControl()        {}
func (*OperatorToken) isControl()    {}
func (*SamplingReport) isControl()   {}
func (*UnwrittenRecords) isControl() {}

// Validate implements Message.
func (m *SamplingReport) Validate() error {
	return checkRange("row_count", m.RowCount, 1, round.RowCountLimit)
}

// Validate implements Message.
func (m *OperatorToken) Validate() error {
	err := checkLength("hash", m.Hash, len(round.Hash{}))
	if err == nil && len(m.SecretHash) > 0 {
		err = errors.Join(checkLength("secret_hash", m.SecretHash, len(round.Hash{})), checkLength("owner_hash", m.OwnerHash, len(round.Hash{})))
	}
	hashCount := min(len(m.EarlierHashes)/len(round.Hash{}), MaxEarlierHashCount)
	return errors.Join(err, checkLength("earlier_hashes", m.EarlierHashes, hashCount*len(round.Hash{})))
}

// Validate implements Message.
func (m *UnwrittenRecords) Validate() error {
	return errors.Join(checkRange("entry count", len(m.Tokens), 0, MaxUnwrittenCount), checkTokens(m.Tokens))
}

// Validate implements Message.
func (m *PublisherSnapshot) Validate() error {
	return errors.Join(checkRoundID(m.Round, m.HeaderHash), checkTokens(m.Tokens))
}

// Validate implements Message.
func (m *TokenList) Validate() error { return checkTokens(m.Entries) }

// Validate implements Message.
func (m *ReservedRecord) Validate() error {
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
	return errors.Join(checkRange("revoked_count", int(m.RevokedCount), 0, MaxTokenEntries), checkTokens(m.Tokens))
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
