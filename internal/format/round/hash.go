package round

import (
	"encoding/hex"
	"fmt"
	"strings"
)

// Hash is a SHA-256 digest. Its text form is 0x followed by 64 hex digits.
type Hash [32]byte

func (h Hash) String() string { return "0x" + hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. The 0x prefix is optional
// and letter case is ignored.
func (h *Hash) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(string(text)), "0x"))
	if err != nil || len(decoded) != len(h) {
		return fmt.Errorf("%.80q is not 0x followed by %d hex digits", text, 2*len(h))
	}
	copy(h[:], decoded)
	return nil
}
