package checkpoint

import (
	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/round"
)

// Retention is the section that defines which rounds have expired.
type Retention struct{}

func (*Retention) marshal(*cryptobyte.Builder) {}

func (*Retention) unmarshal(*cryptobyte.String) bool { return false }

func (*Retention) extends(Retention) bool { return true }

func (r *Retention) truncate(round.Number) Retention { return *r }
