package membership

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// MaxAddressCount bounds the addresses of a record.
	MaxAddressCount = 8
	// MaxAddressBytes bounds the length of one address.
	MaxAddressBytes = 255
	// MaxSoftwareVersionBytes bounds Record.SoftwareVersion.
	MaxSoftwareVersionBytes = 64

	recordVersion     = 2
	publisherFlag     = 1
	recordDomain      = "colonnade/record/v1"
	countersignDomain = "colonnade/publisher-record/v1"
	maxLinkRate       = 1 << 50

	// Only a record with typicalRatesFlag has typicalRatesVersion. It is checked as any later version is.
	typicalRatesVersion, typicalRatesFlag = 3, 2
	// Likewise, only a record with offerFlag has offerVersion.
	offerVersion, offerFlag = 4, 4
)

// ErrInvalidRecord is wrapped by every error about the encoding or signature of
// a record of a known version. For a later version it is round.ErrUnverifiable.
var ErrInvalidRecord = errors.New("invalid record")

// minimalHistory is shared by most records.
var minimalHistory = custody.NewHistory(custody.MinGroupCount)

// Sign returns a signed copy of r. publisherKey is nil except on the publisher.
//
// The encoding, with big-endian integers, is: version (1 byte), flags (1; bit 0
// marks the publisher), public key (32), sequence (8), uplink in bit/s (8), step
// count (1), each step as first round (8) and group count (1), address count (1),
// and each address as length (1) and text. From version 2 on there follow the
// downlink (8), the custody sequence (8), the software version as length (1) and
// text, and on the publisher the key's configuration (8). The member's signature
// (64) and, if flagged, the publisher's (64) end the record. Both sign a domain
// string, the network ID and everything before the signatures.
//
// A later version may only add flags, and fields before the signatures. Nodes
// that do not know them still verify, use and pass on the record. Version 3 adds
// bit 1 of the flags, for HasTypicalRates. Version 4 adds bit 2, and with it
// OfferedCount (1) and ConfiguredCount (1).
func (r *Record) Sign(networkID round.Hash, key, publisherKey ed25519.PrivateKey) (*Record, error) {
	var builder cryptobyte.Builder
	version, flags := uint8(recordVersion), uint8(min(len(publisherKey), publisherFlag))
	if r.HasTypicalRates {
		version, flags = typicalRatesVersion, flags|typicalRatesFlag
	}
	if r.OfferedCount > 0 {
		version, flags = offerVersion, flags|offerFlag
	}
	builder.AddUint8(version)
	builder.AddUint8(flags)
	builder.AddBytes(r.PublicKey)
	builder.AddUint64(r.Sequence)
	builder.AddUint64(uint64(r.UplinkBitsPerSecond))
	builder.AddUint8(uint8(len(r.Custody)))
	for _, step := range r.Custody {
		builder.AddUint64(step.FirstRound)
		builder.AddUint8(uint8(step.GroupCount))
	}
	builder.AddUint8(uint8(len(r.Addresses)))
	for _, address := range r.Addresses {
		builder.AddUint8LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes([]byte(address)) })
	}
	builder.AddUint64(uint64(r.DownlinkBitsPerSecond))
	builder.AddUint64(r.CustodySequence)
	builder.AddUint8LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes([]byte(r.SoftwareVersion)) })
	if len(publisherKey) > 0 {
		builder.AddUint64(r.KeyConfiguration)
	}
	if r.OfferedCount > 0 {
		builder.AddBytes([]byte{uint8(r.OfferedCount), uint8(r.ConfiguredCount)})
	}
	body, err := builder.Bytes()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRecord, err)
	}
	encoded := slices.Concat(body, ed25519.Sign(key, getSignedMessage(recordDomain, networkID, body)))
	if len(publisherKey) > 0 {
		encoded = append(encoded, ed25519.Sign(publisherKey, getSignedMessage(countersignDomain, networkID, body))...)
	}
	return DecodeRecord(encoded)
}

// Encode returns the encoding of a signed record, which the caller must not
// modify. It returns nil for an unsigned or nil record.
func (r *Record) Encode() []byte {
	if r == nil {
		return nil
	}
	return r.encoded
}

// GetFingerprint returns the first 8 bytes of the SHA-256 of the encoding.
func (r *Record) GetFingerprint() uint64 { return r.fingerprint }

// DecodeRecord parses a copy of encoded and does not check signatures. Input
// from a peer must also pass Verify.
func DecodeRecord(encoded []byte) (*Record, error) {
	record, err := parseRecord(slices.Clone(encoded))
	if err != nil {
		return nil, classifyRecordError(encoded, err)
	}
	return record, nil
}

func classifyRecordError(encoded []byte, cause error) error {
	if len(encoded) > 0 && encoded[0] > recordVersion {
		return fmt.Errorf("record of version %d %w: %w", encoded[0], round.ErrUnverifiable, cause)
	}
	return fmt.Errorf("%w: %w", ErrInvalidRecord, cause)
}

func parseRecord(encoded []byte) (*Record, error) {
	body, _ := splitSignatures(encoded)
	input := cryptobyte.String(body)
	var version, flags uint8
	var publicKey []byte
	var sequence, uplink uint64
	if !input.ReadUint8(&version) || version == 0 || !input.ReadUint8(&flags) ||
		!input.ReadBytes(&publicKey, ed25519.PublicKeySize) || !input.ReadUint64(&sequence) || !input.ReadUint64(&uplink) {
		return nil, fmt.Errorf("%d bytes are not a record", len(encoded))
	}
	history, historyError := readHistory(&input)
	addresses, addressError := readAddresses(&input)
	if err := errors.Join(historyError, addressError, checkLinkRate("uplink", uplink)); err != nil {
		return nil, err
	}
	record := NewRecord(publicKey, addresses, int64(uplink), history)
	record.Sequence, record.IsPublisher = sequence, flags&publisherFlag != 0
	record.HasTypicalRates = flags&typicalRatesFlag != 0
	if version > 1 {
		if err := record.readVersion2Fields(&input); err != nil {
			return nil, err
		}
	}
	if version >= offerVersion && flags&offerFlag != 0 {
		var counts []byte
		if !input.ReadBytes(&counts, 2) || slices.Max(counts) > round.ColumnCount {
			return nil, fmt.Errorf("offered and configured counts are truncated or above %d", round.ColumnCount)
		}
		record.OfferedCount, record.ConfiguredCount = int(counts[0]), int(counts[1])
	}
	if version <= recordVersion && (!input.Empty() || flags > publisherFlag) {
		return nil, fmt.Errorf("version %d record has flags %#x and %d extra bytes", version, flags, len(input))
	}
	digest := sha256.Sum256(encoded)
	record.encoded, record.fingerprint = encoded, binary.BigEndian.Uint64(digest[:])
	return record, nil
}

func (r *Record) readVersion2Fields(input *cryptobyte.String) error {
	var downlink uint64
	var softwareVersion cryptobyte.String
	if !input.ReadUint64(&downlink) || !input.ReadUint64(&r.CustodySequence) || !input.ReadUint8LengthPrefixed(&softwareVersion) ||
		r.IsPublisher && !input.ReadUint64(&r.KeyConfiguration) {
		return errors.New("fields of version 2 are truncated")
	}
	r.DownlinkBitsPerSecond, r.SoftwareVersion = int64(downlink), aliasText(softwareVersion)
	if len(softwareVersion) > MaxSoftwareVersionBytes || !isPrintable(r.SoftwareVersion) {
		return fmt.Errorf("software version is not up to %d printable characters without spaces", MaxSoftwareVersionBytes)
	}
	return checkLinkRate("downlink", downlink)
}

// aliasText returns part of a record's encoding, which never changes, as a string. Copies would take an eighth of a directory's memory.
func aliasText(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }

func checkLinkRate(direction string, bitsPerSecond uint64) error {
	if bitsPerSecond > maxLinkRate {
		return fmt.Errorf("%s is %d bit/s, expected at most %d", direction, bitsPerSecond, uint64(maxLinkRate))
	}
	return nil
}

func readHistory(input *cryptobyte.String) (custody.History, error) {
	var stepCount uint8
	input.ReadUint8(&stepCount) // Validate rejects the empty history of truncated input.
	history := make(custody.History, stepCount)
	for index := range history {
		var groupCount uint8
		if !input.ReadUint64(&history[index].FirstRound) || !input.ReadUint8(&groupCount) {
			return nil, errors.New("custody history is truncated")
		}
		history[index].GroupCount = int(groupCount)
	}
	if slices.Equal(history, minimalHistory) {
		return minimalHistory, nil
	}
	return history, history.Validate()
}

func readAddresses(input *cryptobyte.String) ([]string, error) {
	var addressCount uint8
	if !input.ReadUint8(&addressCount) || addressCount > MaxAddressCount {
		return nil, fmt.Errorf("address count is missing or above %d", MaxAddressCount)
	}
	addresses := make([]string, addressCount)
	for index := range addresses {
		var address cryptobyte.String
		if !input.ReadUint8LengthPrefixed(&address) || !IsValidAddress(aliasText(address)) {
			return nil, fmt.Errorf("address %d is truncated or not a multiaddress", index)
		}
		addresses[index] = aliasText(address)
	}
	return addresses, nil
}

// IsValidAddress reports whether a record can hold address. Protocol names are
// not checked, so that old nodes relay records with newer transports.
func IsValidAddress(address string) bool {
	return strings.HasPrefix(address, "/") && len(address) <= MaxAddressBytes && isPrintable(address)
}

func isPrintable(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character <= ' ' || character > '~' })
}

// splitSignatures returns nothing if encoded is too short for its signatures.
func splitSignatures(encoded []byte) (body, signatures []byte) {
	bodyBytes := len(encoded) - ed25519.SignatureSize
	if len(encoded) > 1 && encoded[1]&publisherFlag != 0 {
		bodyBytes -= ed25519.SignatureSize
	}
	if bodyBytes < 0 {
		return nil, nil
	}
	return encoded[:bodyBytes], encoded[bodyBytes:]
}

// Verify checks the signatures of a decoded record. A countersignature of a
// revoked key passes; ApplyRevocation removes its effect.
func (r *Record) Verify(parameters round.Parameters) error {
	body, signatures := splitSignatures(r.encoded)
	if !signature.Verify(r.PublicKey, getSignedMessage(recordDomain, parameters.NetworkID, body), signatures[:ed25519.SignatureSize]) {
		return classifyRecordError(r.encoded, fmt.Errorf("signature is not that of node %s on network %s", r.NodeID, parameters.NetworkID))
	}
	if !r.IsPublisher {
		return nil
	}
	configuration, err := parameters.GetConfiguration(r.KeyConfiguration)
	if err != nil {
		return fmt.Errorf("countersignature of node %s %w", r.NodeID, err)
	}
	if !signature.Verify(configuration.PublisherKey, getSignedMessage(countersignDomain, parameters.NetworkID, body), signatures[ed25519.SignatureSize:]) {
		return parameters.ClassifySignatureError(r.KeyConfiguration,
			classifyRecordError(r.encoded, fmt.Errorf("countersignature of node %s is not the publisher's", r.NodeID)))
	}
	return nil
}

func getSignedMessage(domain string, networkID round.Hash, body []byte) []byte {
	return slices.Concat([]byte(domain), networkID[:], body)
}

// EncodeSnapshot encodes signed records for the local disk: the network ID, each
// record after its length (2 bytes), and a CRC-32 of all that.
func EncodeSnapshot(networkID round.Hash, records []*Record) []byte {
	encoded := slices.Clone(networkID[:])
	for _, record := range records {
		encoded = appendRecord(encoded, record)
	}
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

func appendRecord(encoded []byte, record *Record) []byte {
	return append(binary.BigEndian.AppendUint16(encoded, uint16(len(record.encoded))), record.encoded...)
}

// DecodeSnapshot is the inverse of EncodeSnapshot. It checks the checksum but no
// signature, so it is only for trusted local files.
func DecodeSnapshot(networkID round.Hash, encoded []byte) ([]*Record, error) {
	end := len(encoded) - crc32.Size
	if end < len(networkID) || crc32.ChecksumIEEE(encoded[:end]) != binary.BigEndian.Uint32(encoded[end:]) {
		return nil, errors.New("directory snapshot fails its checksum")
	}
	if found := round.Hash(encoded); found != networkID {
		return nil, fmt.Errorf("directory snapshot has network ID %s, expected %s", found, networkID)
	}
	var records []*Record
	for input := cryptobyte.String(encoded[len(networkID):end]); !input.Empty(); {
		var item cryptobyte.String
		if !input.ReadUint16LengthPrefixed(&item) {
			return nil, errors.New("directory snapshot is truncated")
		}
		record, err := DecodeRecord(item)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}
