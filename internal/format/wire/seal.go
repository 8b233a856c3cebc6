package wire

import (
	"errors"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
)

const (
	// MaxAttestationCount bounds the attestations of one message.
	MaxAttestationCount = 256
	// MaxSealCount bounds the entries of a Seals and of a SealRequest.
	MaxSealCount = 32
)

func init() {
	register[Attestations](80)
	register[AttestationRequest](81)
	register[Seals](82)
	register[SealRequest](83)
}

func (*Attestations) isControl()       {}
func (*AttestationRequest) isControl() {}
func (*Seals) isControl()              {}
func (*SealRequest) isControl()        {}

// checkEntries checks that value is the concatenation of 1 to maxCount entries of entryBytes bytes.
func checkEntries(field string, value []byte, entryBytes, maxCount int) error {
	if len(value)%entryBytes != 0 {
		return fmt.Errorf("%s has %d bytes, expected a multiple of %d", field, len(value), entryBytes)
	}
	return checkRange("number of "+field, len(value)/entryBytes, 1, maxCount)
}

// Validate implements Message.
func (m *Attestations) Validate() error {
	if len(m.ShortAttestations) > 0 {
		return errors.Join(checkRoundID(m.Round, m.HeaderHash), checkLength("attestations", m.Attestations, 0),
			checkEntries("short_attestations", m.ShortAttestations, seal.ShortAttestationBytes, MaxAttestationCount))
	}
	return errors.Join(checkRoundID(m.Round, m.HeaderHash),
		checkEntries("attestations", m.Attestations, seal.AttestationBytes, MaxAttestationCount))
}

// Validate implements Message.
func (*AttestationRequest) Validate() error { return nil }

// Validate implements Message.
func (m *Seals) Validate() error { return checkEntries("seals", m.Seals, seal.Bytes, MaxSealCount) }

// Validate implements Message.
func (m *SealRequest) Validate() error {
	return errors.Join(checkRange("round count", len(m.Rounds), 1, MaxSealCount),
		checkLength("header_hashes", m.HeaderHashes, len(m.Rounds)*len(round.Hash{})))
}

// AddRound adds a round to the request.
func (m *SealRequest) AddRound(id round.ID) {
	m.Rounds, m.HeaderHashes = append(m.Rounds, id.Number), append(m.HeaderHashes, id.Hash[:]...)
}

// ListRounds returns the rounds of a valid request.
func (m *SealRequest) ListRounds() []round.ID {
	ids := make([]round.ID, len(m.Rounds))
	for index, number := range m.Rounds {
		ids[index] = round.ID{Number: number, Hash: round.Hash(m.HeaderHashes[index*len(round.Hash{}):])}
	}
	return ids
}
