package checkpoint

import (
	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// MaxTokenLogLength bounds the entries of the token log.
const MaxTokenLogLength = 1 << 15

// Tokens is the section that names the committed token log; see package tokens. The zero value names the empty log.
// It is encoded as Length (4 bytes, big-endian) and Hash.
type Tokens struct {
	Length uint32
	// Hash covers all entries.
	Hash round.Hash
}

func (t *Tokens) marshal(builder *cryptobyte.Builder) {
	if t.Length > 0 {
		builder.AddUint32(t.Length)
		builder.AddBytes(t.Hash[:])
	}
}

func (t *Tokens) unmarshal(input *cryptobyte.String) bool {
	return input.ReadUint32(&t.Length) && input.CopyBytes(t.Hash[:]) && 0 < t.Length && t.Length <= MaxTokenLogLength
}

// extends leaves it to the holders of a longer log to check that it starts with the earlier one.
func (t *Tokens) extends(earlier Tokens) bool { return t.Length > earlier.Length || *t == earlier }
