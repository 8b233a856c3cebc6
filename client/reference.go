package client

import "github.com/cobalt-relay/colonnade/internal/format/round"

// Reference names published bytes by their position in the chain of rounds and
// their SHA-256. References are comparable.
type Reference struct{ value round.Reference }

// ParseReference is the inverse of Reference.String.
func ParseReference(text string) (Reference, error) {
	value, err := round.ParseReference(text)
	return Reference{value}, err
}

// Round returns the number of the first round that holds the bytes.
func (r Reference) Round() uint64 { return r.value.Round.Number }

// Length returns the number of bytes.
func (r Reference) Length() int64 { return r.value.Length }

// Digest returns the SHA-256 of the bytes.
func (r Reference) Digest() [32]byte { return r.value.Digest }

// String returns 0x followed by the binary form in hex.
func (r Reference) String() string { return r.value.String() }

// MarshalText implements encoding.TextMarshaler.
func (r Reference) MarshalText() ([]byte, error) { return r.value.MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Reference) UnmarshalText(text []byte) error { return r.value.UnmarshalText(text) }

// MarshalBinary implements encoding.BinaryMarshaler. The result has 89 bytes.
func (r Reference) MarshalBinary() ([]byte, error) { return r.value.Encode(), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (r *Reference) UnmarshalBinary(encoded []byte) (err error) {
	r.value, err = round.DecodeReference(encoded)
	return err
}
