package round

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
)

// TermBytes is the size of an encoded Term.
const TermBytes = 8 + 8 + 8 + 32 + 32

const (
	// sealingMarker is the high 24 bits of the nonce of a term whose rounds need seals.
	sealingMarker   = 0x5ea1ed
	randomNonceBits = 40
)

// Term identifies the period in which one publisher process may sign headers.
// The zero value is term 0, the term of every version 1 header.
//
// The encoding is the fields in order, with big-endian integers. Terms are
// ordered as their encodings are.
type Term struct {
	// Configuration is the version of the network's configuration. Only the
	// registry key can raise it, so no publisher key can exhaust the terms.
	Configuration uint64 `json:"configuration"`
	Counter       uint64 `json:"counter"`
	// Nonce is random, so that two processes never ask for the same term. See Parameters.NewTermNonce.
	Nonce uint64 `json:"nonce,string"`
	// Committee is the hash of the committee that certifies the term's rounds.
	Committee Hash `json:"committee"`
	// Publisher is the node ID of the publisher that asked for the term.
	Publisher Hash `json:"publisher"`
}

// IsZero reports whether t is term 0.
func (t Term) IsZero() bool { return t == Term{} }

// NewSealingNonce returns a nonce with 40 bits of random, for which IsSealing is true.
func NewSealingNonce(random uint64) uint64 {
	return sealingMarker<<randomNonceBits | random&(1<<randomNonceBits-1)
}

// IsSealing reports whether the rounds of t are accepted only with a seal. It is false for the
// terms of publishers from before seals, whose nonces have 64 random bits.
func (t Term) IsSealing() bool { return t.Nonce>>randomNonceBits == sealingMarker }

// Compare returns -1, 0 or 1 if t is lower than, equal to or higher than other.
func (t Term) Compare(other Term) int {
	return cmp.Or(cmp.Compare(t.Configuration, other.Configuration), cmp.Compare(t.Counter, other.Counter),
		cmp.Compare(t.Nonce, other.Nonce), bytes.Compare(t.Committee[:], other.Committee[:]), bytes.Compare(t.Publisher[:], other.Publisher[:]))
}

func (t Term) String() string { return fmt.Sprintf("%d.%d.%016x", t.Configuration, t.Counter, t.Nonce) }

// Encode returns the term's TermBytes bytes.
func (t Term) Encode() []byte {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, TermBytes), t.Configuration)
	encoded = binary.BigEndian.AppendUint64(encoded, t.Counter)
	encoded = binary.BigEndian.AppendUint64(encoded, t.Nonce)
	return append(append(encoded, t.Committee[:]...), t.Publisher[:]...)
}

// DecodeTerm is the inverse of Encode. Input of another length than TermBytes
// gives term 0.
func DecodeTerm(encoded []byte) Term {
	if len(encoded) != TermBytes {
		return Term{}
	}
	return Term{
		Configuration: binary.BigEndian.Uint64(encoded),
		Counter:       binary.BigEndian.Uint64(encoded[8:]),
		Nonce:         binary.BigEndian.Uint64(encoded[16:]),
		Committee:     Hash(encoded[24:]),
		Publisher:     Hash(encoded[56:]),
	}
}
