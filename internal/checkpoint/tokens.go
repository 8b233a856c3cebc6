package checkpoint

import (
	"golang.org/x/crypto/cryptobyte"
)

// Tokens is the section that names the committed token log.
type Tokens struct{}

func (*Tokens) marshal(*cryptobyte.Builder) {}

func (*Tokens) unmarshal(*cryptobyte.String) bool { return false }

func (*Tokens) extends(Tokens) bool { return true }
