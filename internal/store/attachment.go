package store

import (
	"fmt"
	"hash/crc32"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// attachmentFlags mark the log entries whose item is an attachment: an opaque value that belongs
// to a header, and that the caller has verified.
const attachmentFlags = flagCertificate | flagSeal

// ReadCertificate implements Store.
func (d *Disk) ReadCertificate(id round.ID) ([]byte, error) {
	return d.readAttachment(id, "certificate", flagCertificate, func(variant *storedVariant) location { return variant.certificate })
}

// ReadSeal implements Store.
func (d *Disk) ReadSeal(id round.ID) ([]byte, error) {
	return d.readAttachment(id, "seal", flagSeal, func(variant *storedVariant) location { return variant.seal })
}

func (d *Disk) readAttachment(id round.ID, name string, flag byte, locate func(*storedVariant) location) ([]byte, error) {
	var item location
	var attachment []byte
	err := d.readVariant(id, func(variant *storedVariant) bool {
		item = locate(variant)
		return item.size > 0
	}, func(source *segment) error {
		return source.readItem(item, &descriptor{flags: flag, id: id, itemBytes: item.size}, func(encoded []byte) (err error) {
			attachment, err = decodeAttachment(id, encoded, source.seed)
			return err
		})
	})
	if err != nil {
		return nil, fmt.Errorf("%s of round %d: %w", name, id.Number, err)
	}
	return attachment, nil
}

// getAttachmentSeed binds the checksum of an attachment to its round.
func getAttachmentSeed(id round.ID, seed uint32) uint32 {
	return crc32.Update(seed, castagnoliTable, id.Hash[:])
}

func decodeAttachment(id round.ID, encoded []byte, seed uint32) ([]byte, error) {
	attachment, isValid := splitChecksum(encoded, getAttachmentSeed(id, seed))
	if !isValid {
		return nil, ErrDamaged
	}
	return attachment, nil
}

// appendAttachment appends a copy of base that holds attachment, unless that is nil.
func appendAttachment(logEntries []logEntry, base logEntry, flag byte, attachment []byte) []logEntry {
	if attachment == nil {
		return logEntries
	}
	base.flags, base.item, base.itemBytes = base.flags|flag, attachment, len(attachment)+crc32.Size
	return append(logEntries, base)
}
