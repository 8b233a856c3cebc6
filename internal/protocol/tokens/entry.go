package tokens

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	entryDomain = "colonnade/token-entry/v1"
	// nameOffset is the size of an encoded entry's fields before its name.
	nameOffset = 1 + len(round.Hash{}) + len(Salt{}) + 8 + ed25519.SignatureSize
	// maxUnixSeconds bounds a creation time. Later ones have no RFC 3339 form.
	maxUnixSeconds = 1 << 37
)

// Entry makes Token valid or revoked. A valid one of the operator revokes the previous one.
//
// It is encoded as IsRevoked (1 byte), Hash (32), Salt (16), CreatedAt in Unix seconds (8, big-endian), the signature (64)
// and Name. The signature covers entryDomain, the network ID and the other fields. That of a reset is zero.
type Entry struct {
	Token
	signature [ed25519.SignatureSize]byte
}

func signEntry(networkID round.Hash, operator Credential, token Token) Entry {
	token.CreatedAt = time.Unix(min(max(0, token.CreatedAt.Unix()), maxUnixSeconds), 0)
	entry := Entry{Token: token}
	entry.signature = [ed25519.SignatureSize]byte(ed25519.Sign(operator.key, entry.getSignedMessage(networkID)))
	return entry
}

func newResetEntry(operatorKey round.Hash) Entry {
	return Entry{Token: Token{Name: round.DefaultNamespace, Hash: operatorKey, CreatedAt: time.Unix(0, 0)}}
}

func (e Entry) getSignedMessage(networkID round.Hash) []byte {
	return slices.Concat([]byte(entryDomain), networkID[:], Entry{Token: e.Token}.encode())
}

func (e Entry) isSignedBy(networkID, operatorKey round.Hash) bool {
	return signature.Verify(operatorKey[:], e.getSignedMessage(networkID), e.signature[:])
}

// revokesToken reports whether e revokes its own token or the operator's previous one.
func (e Entry) revokesToken() bool { return e.IsRevoked || e.IsOperator() }

func (e Entry) encode() []byte {
	encoded := make([]byte, 1, nameOffset+len(e.Name))
	if e.IsRevoked {
		encoded[0] = 1
	}
	encoded = binary.BigEndian.AppendUint64(append(append(encoded, e.Hash[:]...), e.Salt[:]...), uint64(e.CreatedAt.Unix()))
	return append(append(encoded, e.signature[:]...), e.Name...)
}

func decodeEntry(encoded []byte) (Entry, error) {
	if len(encoded) < nameOffset || encoded[0] > 1 {
		return Entry{}, fmt.Errorf("token entry of %d bytes is truncated or has an unknown state", len(encoded))
	}
	salt := encoded[1+len(round.Hash{}):]
	fields := salt[len(Salt{}):]
	seconds := binary.BigEndian.Uint64(fields)
	if seconds > maxUnixSeconds {
		return Entry{}, fmt.Errorf("creation time of a token entry is %d, expected at most %d", seconds, uint64(maxUnixSeconds))
	}
	entry := Entry{
		Token: Token{
			Name: string(encoded[nameOffset:]), Hash: round.Hash(encoded[1:]), Salt: Salt(salt), CreatedAt: time.Unix(int64(seconds), 0), IsRevoked: encoded[0] == 1,
		},
		signature: [ed25519.SignatureSize]byte(fields[8:]),
	}
	return entry, round.CheckNamespace(entry.Name)
}

func encodeEntries(entries []Entry) (encoded [][]byte) {
	for _, entry := range entries {
		encoded = append(encoded, entry.encode())
	}
	return encoded
}

func decodeEntries(encoded [][]byte) (entries []Entry, _ error) {
	for _, item := range encoded {
		entry, err := decodeEntry(item)
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}
