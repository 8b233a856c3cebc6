package checkpoint

import (
	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/round"
)

// Committees is the section that lists the committee of each retained round.
type Committees struct{}

func (*Committees) marshal(*cryptobyte.Builder) {}

func (*Committees) unmarshal(*cryptobyte.String) bool { return false }

func (*Committees) extends(Committees) bool { return true }

func (c *Committees) truncate(round.Number) Committees { return *c }
