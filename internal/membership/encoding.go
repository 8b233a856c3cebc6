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

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/custody"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const (
	// MaxAddressCount bounds the addresses of a record.
	MaxAddressCount = 8
	// MaxAddressBytes bounds the length of one address.
	MaxAddressBytes = 255

	recordVersion     = 1
	recordDomain      = "colonnade/record/v1"
	countersignDomain = "colonnade/publisher-record/v1"
	maxUplink         = 1 << 50
)

// ErrInvalidRecord is wrapped by every error about a record's encoding or signature.
var ErrInvalidRecord = errors.New("invalid record")

// Sign returns a signed copy of r. publisherKey is nil except on the publisher.
//
// The encoding, with big-endian integers, is: version (1 byte), publisher flag
// (1), public key (32), sequence (8), uplink in bit/s (8), step count (1), each
// step as first round (8) and group count (1), address count (1), each address as
// length (1) and text, the member's signature (64), and the publisher's (64) if
// flagged. Both sign a domain string, the network ID and all fields before the
// signatures.
func (r *Record) Sign(networkID round.Hash, key, publisherKey ed25519.PrivateKey) (*Record, error) {
	var builder cryptobyte.Builder
	builder.AddUint8(recordVersion)
	builder.AddUint8(uint8(min(len(publisherKey), 1)))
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
	encoded = slices.Clone(encoded)
	input := cryptobyte.String(encoded)
	var version, publisherFlag uint8
	var publicKey []byte
	var sequence, uplink uint64
	if !input.ReadUint8(&version) || version != recordVersion || !input.ReadUint8(&publisherFlag) || publisherFlag > 1 ||
		!input.ReadBytes(&publicKey, ed25519.PublicKeySize) || !input.ReadUint64(&sequence) || !input.ReadUint64(&uplink) {
		return nil, fmt.Errorf("%w: %d bytes are not a version %d record", ErrInvalidRecord, len(encoded), recordVersion)
	}
	history, historyError := readHistory(&input)
	addresses, addressError := readAddresses(&input)
	if err := errors.Join(historyError, addressError); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRecord, err)
	}
	if uplink > maxUplink {
		return nil, fmt.Errorf("%w: uplink is %d bit/s, expected at most %d", ErrInvalidRecord, uplink, uint64(maxUplink))
	}
	record := NewRecord(publicKey, addresses, int64(uplink), history)
	record.Sequence, record.IsPublisher = sequence, publisherFlag == 1
	if len(input) != record.getSignatureBytes() {
		return nil, fmt.Errorf("%w: signatures have %d bytes, expected %d", ErrInvalidRecord, len(input), record.getSignatureBytes())
	}
	digest := sha256.Sum256(encoded)
	record.encoded, record.fingerprint = encoded, binary.BigEndian.Uint64(digest[:])
	return record, nil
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
		if !input.ReadUint8LengthPrefixed(&address) || !IsValidAddress(string(address)) {
			return nil, fmt.Errorf("address %d is truncated or not a multiaddress", index)
		}
		addresses[index] = string(address)
	}
	return addresses, nil
}

// IsValidAddress reports whether a record can hold address. Protocol names are
// not checked, so that old nodes relay records with newer transports.
func IsValidAddress(address string) bool {
	return strings.HasPrefix(address, "/") && len(address) <= MaxAddressBytes &&
		!strings.ContainsFunc(address, func(character rune) bool { return character <= ' ' || character > '~' })
}

func (r *Record) getSignatureBytes() int {
	if r.IsPublisher {
		return 2 * ed25519.SignatureSize
	}
	return ed25519.SignatureSize
}

// Verify checks the signatures of a decoded record.
func (r *Record) Verify(parameters round.Parameters) error {
	bodyBytes := len(r.encoded) - r.getSignatureBytes()
	body, signatures := r.encoded[:bodyBytes], r.encoded[bodyBytes:]
	if !ed25519.Verify(r.PublicKey, getSignedMessage(recordDomain, parameters.NetworkID, body), signatures[:ed25519.SignatureSize]) {
		return fmt.Errorf("%w: signature is not that of node %s on network %s", ErrInvalidRecord, r.NodeID, parameters.NetworkID)
	}
	if r.IsPublisher && !ed25519.Verify(parameters.PublisherKey,
		getSignedMessage(countersignDomain, parameters.NetworkID, body), signatures[ed25519.SignatureSize:]) {
		return fmt.Errorf("%w: countersignature of node %s is not the publisher's", ErrInvalidRecord, r.NodeID)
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
		encoded = append(binary.BigEndian.AppendUint16(encoded, uint16(len(record.encoded))), record.encoded...)
	}
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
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
