package checkpoint

import (
	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/round"
)

// Durability is the section that lists the recent rounds with reduced durability.
type Durability struct{}

func (*Durability) marshal(*cryptobyte.Builder) {}

func (*Durability) unmarshal(*cryptobyte.String) bool { return false }

func (*Durability) extends(Durability) bool { return true }

func (d *Durability) truncate(round.Number) Durability { return *d }
