package checkpoint

import (
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Sections holds the facts that the voters agree on, other than which rounds count.
// Each section's zero value means that nothing is committed about its subject, as in
// a checkpoint of format 1. Checkpoints share the sections' slices, so a change must copy them.
type Sections struct {
	Tokens        Tokens
	Retention     Retention
	Durability    Durability
	Committees    Committees
	Index         Index
	Continuations Continuations
	Recoveries    Recoveries
}

// section is a pointer to a field of Sections.
type section interface {
	// marshal appends nothing for the zero value.
	marshal(builder *cryptobyte.Builder)
	// unmarshal consumes input, and reports whether it was a result of marshal.
	unmarshal(input *cryptobyte.String) bool
}

// listSections returns the sections in the order of their tags, which start at 1. A new
// subject takes the next tag and needs no new format, since stored checkpoints just lack it.
func (s *Sections) listSections() []section {
	return []section{&s.Tokens, &s.Retention, &s.Durability, &s.Committees, &s.Index, &s.Continuations, &s.Recoveries}
}

// EncodeSections returns each section that is not zero as its tag (1 byte), the
// big-endian length of its body (3) and the body, by ascending tag.
func (s Sections) EncodeSections() []byte {
	var encoded cryptobyte.Builder
	for index, current := range s.listSections() {
		var builder cryptobyte.Builder
		current.marshal(&builder)
		if body := builder.BytesOrPanic(); len(body) > 0 {
			encoded.AddUint8(uint8(index + 1))
			encoded.AddUint24LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(body) })
		}
	}
	return encoded.BytesOrPanic()
}

// DecodeSections parses the result of EncodeSections, which it may retain.
func DecodeSections(encoded []byte) (Sections, error) {
	var decoded Sections
	sections, input := decoded.listSections(), cryptobyte.String(encoded)
	for previousTag := uint8(0); !input.Empty(); {
		var tag uint8
		var body cryptobyte.String
		if !input.ReadUint8(&tag) || !input.ReadUint24LengthPrefixed(&body) || tag <= previousTag || body.Empty() {
			return Sections{}, fmt.Errorf("%w: the section after tag %d is truncated, empty or out of order", ErrInvalid, previousTag)
		}
		if int(tag) > len(sections) {
			return Sections{}, fmt.Errorf("%w: section %d %w", ErrInvalid, tag, round.ErrUnverifiable)
		}
		if !sections[tag-1].unmarshal(&body) || !body.Empty() {
			return Sections{}, fmt.Errorf("%w: section %d is malformed", ErrInvalid, tag)
		}
		previousTag = tag
	}
	return decoded, nil
}

// extendsSections reports whether s may follow earlier, as far as both show that by themselves.
func (s Sections) extendsSections(earlier Sections) bool {
	return s.Tokens.extends(earlier.Tokens) && s.Retention.extends(earlier.Retention) &&
		s.Committees.extends(earlier.Committees)
}

// truncateSections returns s without its statements about the rounds after last.
func (s Sections) truncateSections(last round.Number) Sections {
	s.Retention, s.Durability, s.Committees = s.Retention.truncate(last), s.Durability.Truncate(last), s.Committees.truncate(last)
	s.Index, s.Continuations = s.Index.truncate(last), s.Continuations.truncate(last)
	return s
}
