package store

import (
	"errors"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// appendRounds appends the listed rounds in [first, last], with the term and
// parent hash of each variant that is not the only one of its round.
func (s *segment) appendRounds(rounds []Round, first, last round.Number) ([]Round, error) {
	start := len(rounds)
	for {
		var incomplete []round.ID
		err := s.inspectCatalog(func(stored *catalog) {
			rounds = stored.appendRounds(rounds[:start], first, last)
			for _, listed := range rounds[start:] {
				incomplete = stored.appendMissingLineages(incomplete, round.ID{Number: listed.Number, Hash: listed.Variants[0].Hash})
			}
		})
		if err = errors.Join(err, s.loadLineages(incomplete)); err != nil || len(incomplete) == 0 {
			return rounds, err
		}
	}
}

// appendMissingLineages appends the variants of a round that need loadLineages,
// which are none unless the round has another variant than id.
func (c *catalog) appendMissingLineages(ids []round.ID, id round.ID) []round.ID {
	variants := c.getVariants(id.Number)
	for index := range variants {
		if variant := &variants[index]; variant.hasHeader() && !variant.hasLineage && (len(variants) > 1 || variant.Hash != id.Hash) {
			ids = append(ids, round.ID{Number: id.Number, Hash: variant.Hash})
		}
	}
	return ids
}

// loadLineages copies the term and parent hash of each variant from its header to
// the catalog. A descriptor has no room for them, and few rounds need them.
func (s *segment) loadLineages(ids []round.ID) error {
	for _, id := range ids {
		var item location
		s.editVariant(id, func(variant *storedVariant) { item = variant.header })
		if item.size == 0 {
			continue
		}
		header, err := s.readHeader(id, item)
		if err == nil {
			s.editVariant(id, func(variant *storedVariant) {
				variant.Term, variant.ParentHash, variant.hasLineage = header.Term, header.ParentHash, true
			})
		} else if !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	return nil
}

// editVariant calls edit under the lock of a loaded catalog, if that has the variant.
func (s *segment) editVariant(id round.ID, edit func(*storedVariant)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if variant := s.catalog.findVariant(id); variant != nil {
		edit(variant)
	}
}

func (s *segment) readHeader(id round.ID, item location) (header *round.Header, err error) {
	err = s.readItem(item, &descriptor{id: id, itemBytes: item.size}, func(encoded []byte) (err error) {
		header, err = decodeStoredHeader(id, encoded, s.seed)
		return err
	})
	return header, err
}
