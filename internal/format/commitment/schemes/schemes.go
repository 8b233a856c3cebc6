// Package schemes selects a commitment scheme by its name in the network file.
package schemes

import (
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/sha256"
)

// New returns the codec of the scheme called name.
func New(name string) (commitment.Codec, error) {
	switch name {
	case kzg.Name:
		scheme, err := kzg.New()
		return commitment.Codec{Scheme: scheme}, err
	case sha256.Name:
		scheme, err := sha256.New()
		return commitment.Codec{Scheme: scheme}, err
	default:
		return commitment.Codec{}, fmt.Errorf("unknown commitment scheme %q, expected kzg or sha256", name)
	}
}
