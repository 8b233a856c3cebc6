package membership

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// SectionKind identifies a section of a registry.
type SectionKind byte

// The kinds of sections. A registry keeps the sections of unknown kinds.
const (
	// SectionUsedInvitations is an encoded invitation.Ledger.
	SectionUsedInvitations SectionKind = 1
	// SectionRelease is an encoded release.Announcement.
	SectionRelease SectionKind = 2
)

const (
	// MaxSectionsBytes bounds the encoding of a registry's sections.
	MaxSectionsBytes = 2 << 20
	// sectionsFormat precedes the sections in an update, and their hash in a sample.
	sectionsFormat = 0x80
)

// Sections are the operator's statements besides the members. A registry's signature covers them, so
// they are ordered, confirmed and spread with its versions. An empty section is absent.
//
// The encoding is each section, in ascending order, as its kind (1 byte), length (4) and content. If there
// is one, the head's digest is the SHA-256 of the digest without sections and of that encoding's SHA-256.
type Sections map[SectionKind][]byte

// Encode returns nil if all sections are empty.
func (s Sections) Encode() (encoded []byte) {
	for _, kind := range slices.Sorted(maps.Keys(s)) {
		if len(s[kind]) > 0 {
			encoded = append(binary.BigEndian.AppendUint32(append(encoded, byte(kind)), uint32(len(s[kind]))), s[kind]...)
		}
	}
	return encoded
}

// getHash returns nil if all sections are empty.
func (s Sections) getHash() []byte {
	if encoded := s.Encode(); len(encoded) > 0 {
		hash := sha256.Sum256(encoded)
		return hash[:]
	}
	return nil
}

// GetSections returns a copy of the map, which is never nil. The caller must not modify its contents.
func (r *Registry) GetSections() Sections {
	sections := Sections{}
	if r != nil {
		maps.Copy(sections, r.sections)
	}
	return sections
}

// bindSections returns the head's digest. sectionsHash is empty without sections.
func bindSections(bodyDigest round.Hash, sectionsHash []byte) round.Hash {
	if len(sectionsHash) == 0 {
		return bodyDigest
	}
	return sha256.Sum256(append(bodyDigest[:], sectionsHash...))
}

// encodeSectionsPrefix returns sectionsFormat, the length (4 bytes) and content, or nil if content is empty.
func encodeSectionsPrefix(content []byte) []byte {
	if len(content) == 0 {
		return nil
	}
	return append(binary.BigEndian.AppendUint32([]byte{sectionsFormat}, uint32(len(content))), content...)
}

// cutSectionsPrefix is the inverse of encodeSectionsPrefix, and also returns the remaining bytes.
func cutSectionsPrefix(encoded []byte) (content, remaining []byte, _ error) {
	if len(encoded) == 0 || encoded[0] != sectionsFormat {
		return nil, encoded, nil
	}
	input := cryptobyte.String(encoded[1:])
	if !readSectionBytes(&input, &content) {
		return nil, nil, fmt.Errorf("%w: sections are truncated, or not 1 to %d bytes", ErrInvalidRegistry, MaxSectionsBytes)
	}
	return content, input, nil
}

func readSectionBytes(input *cryptobyte.String, content *[]byte) bool {
	var length uint32
	return input.ReadUint32(&length) && length > 0 && length <= MaxSectionsBytes && input.ReadBytes(content, int(length))
}

// cutSections returns a copy of the sections that start update, or nil, and the bytes after them.
func cutSections(update []byte) (sections Sections, remaining []byte, _ error) {
	content, remaining, err := cutSectionsPrefix(update)
	if len(content) == 0 {
		return nil, remaining, err
	}
	sections = Sections{}
	for input, previousKind := cryptobyte.String(slices.Clone(content)), -1; !input.Empty(); {
		var kind uint8
		var section []byte
		if !input.ReadUint8(&kind) || int(kind) <= previousKind || !readSectionBytes(&input, &section) {
			return nil, nil, fmt.Errorf("%w: section %d is truncated, empty or out of order", ErrInvalidRegistry, kind)
		}
		sections[SectionKind(kind)], previousKind = section, int(kind)
	}
	return sections, remaining, nil
}
