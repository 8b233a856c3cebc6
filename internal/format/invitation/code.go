package invitation

import (
	"crypto/ed25519"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"unicode"

	"github.com/multiformats/go-multiaddr"
	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// MaxContactCount bounds the bootstrap nodes in a code, and maxAddressCount the addresses of each.
	MaxContactCount, maxAddressCount = 3, 2

	codePrefix    = "colonnade1"
	digestBytes   = 16
	checksumBytes = 4
)

// codeEncoding has only letters and digits, which e-mail and chat programs leave unchanged.
var codeEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

var errDamagedCode = errors.New("the code is incomplete or altered; copy all of it again")

// Code is the secret that the operator sends to one volunteer.
//
// Its text is "colonnade1" and the lowercase base 32 of: the network ID (32 bytes), the start of the
// parameters digest (16), the configuration version (8), the secret (16), the invitation's ID, stake (8) and
// signature (64), each contact as public key (32), address count (1) and each binary multiaddress after its
// length (1), and the IEEE CRC-32 of those fields (4).
type Code struct {
	NetworkID  round.Hash
	Invitation Invitation
	// Contacts are the bootstrap nodes that are asked for the network file.
	Contacts []network.BootstrapNode

	digest               [digestBytes]byte
	configurationVersion uint64
	secret               [secretBytes]byte
}

// NewCode signs the invitation id. Equal arguments give the same invitation. contacts has up to MaxContactCount valid nodes.
func NewCode(registryKey ed25519.PrivateKey, file *network.File, id ID, stake uint64, contacts []network.BootstrapNode) Code {
	digest := file.GetDigest()
	code := Code{
		NetworkID: file.NetworkID, Invitation: Invitation{ID: id, Stake: stake}, Contacts: contacts,
		digest: [digestBytes]byte(digest[:]), configurationVersion: file.GetConfigurationVersion(), secret: deriveSecret(registryKey, id),
	}
	copy(code.Invitation.publicKey[:], identity.GetPublicKey(deriveKey(code.secret, id)))
	copy(code.Invitation.signature[:], ed25519.Sign(registryKey, getSignedMessage(invitationDomain, file.NetworkID, code.Invitation.encodeFields())))
	return code
}

// Encode is the inverse of ParseCode.
func (c Code) Encode() string {
	encoded := binary.BigEndian.AppendUint64(slices.Concat(c.NetworkID[:], c.digest[:]), c.configurationVersion)
	encoded = binary.BigEndian.AppendUint64(slices.Concat(encoded, c.secret[:], c.Invitation.ID.encode()), c.Invitation.Stake)
	encoded = append(encoded, c.Invitation.signature[:]...)
	for _, contact := range c.Contacts {
		addresses := contact.Addresses[:min(len(contact.Addresses), maxAddressCount)]
		encoded = append(append(encoded, contact.PublicKey...), byte(len(addresses)))
		for _, address := range addresses {
			binaryAddress := multiaddr.StringCast(address).Bytes()
			encoded = append(append(encoded, byte(len(binaryAddress))), binaryAddress...)
		}
	}
	return codePrefix + codeEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)))
}

// ParseCode ignores letter case, and all but letters and digits, such as the line breaks and quotation
// marks of an e-mail. It does not check the signature. Its errors do not repeat the text, which is secret.
func ParseCode(text string) (code Code, _ error) {
	words := strings.FieldsFunc(strings.ToLower(text), func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) })
	text, hasPrefix := strings.CutPrefix(strings.Join(words, ""), codePrefix)
	if !hasPrefix {
		return code, fmt.Errorf("the code does not start with %q", codePrefix)
	}
	encoded, err := codeEncoding.DecodeString(text)
	end := len(encoded) - checksumBytes
	if err != nil || end < 0 || binary.BigEndian.Uint32(encoded[end:]) != crc32.ChecksumIEEE(encoded[:end]) {
		return code, errDamagedCode
	}
	input, invitation := cryptobyte.String(encoded[:end]), &code.Invitation
	var encodedID []byte
	if !input.CopyBytes(code.NetworkID[:]) || !input.CopyBytes(code.digest[:]) || !input.ReadUint64(&code.configurationVersion) ||
		!input.CopyBytes(code.secret[:]) || !input.ReadBytes(&encodedID, idBytes) || !input.ReadUint64(&invitation.Stake) || !input.CopyBytes(invitation.signature[:]) {
		return Code{}, errDamagedCode
	}
	for invitation.ID, err = decodeID(encodedID); err == nil && !input.Empty(); {
		var contact network.BootstrapNode
		contact, err = readContact(&input)
		code.Contacts = append(code.Contacts, contact)
	}
	if err != nil {
		return Code{}, err
	}
	copy(invitation.publicKey[:], identity.GetPublicKey(deriveKey(code.secret, invitation.ID)))
	return code, nil
}

func readContact(input *cryptobyte.String) (contact network.BootstrapNode, _ error) {
	var addressCount uint8
	if !input.ReadBytes((*[]byte)(&contact.PublicKey), ed25519.PublicKeySize) || !input.ReadUint8(&addressCount) || addressCount == 0 {
		return contact, errDamagedCode
	}
	for range addressCount {
		var encoded cryptobyte.String
		input.ReadUint8LengthPrefixed(&encoded) // Truncated input leaves it empty, which is invalid.
		address, err := multiaddr.NewMultiaddrBytes(encoded)
		if err != nil || network.ValidateAddress(address.String()) != nil {
			return contact, errDamagedCode
		}
		contact.Addresses = append(contact.Addresses, address.String())
	}
	return contact, nil
}

// CheckParameters fails unless file has the keys and parameters that the code names. It does not cover the bootstrap list.
func (c Code) CheckParameters(file *network.File) error {
	if digest := file.GetDigest(); [digestBytes]byte(digest[:]) != c.digest {
		return errors.New("the network file does not match the code")
	}
	return nil
}

// CheckNetwork is CheckParameters, and also fails if file lacks an update that the operator had, or has replaced the registry key.
func (c Code) CheckNetwork(file *network.File) error {
	if err := c.CheckParameters(file); err != nil {
		return err
	}
	if version := file.GetConfigurationVersion(); version < c.configurationVersion {
		return fmt.Errorf("the configuration has version %d, but the code expects at least %d", version, c.configurationVersion)
	}
	return c.Invitation.Verify(file)
}

// SignRequest returns the request for the admission of the node with nodeKey.
func (c Code) SignRequest(nodeKey ed25519.PublicKey) Request {
	request := Request{Invitation: c.Invitation, nodeKey: [ed25519.PublicKeySize]byte(nodeKey)}
	copy(request.signature[:], ed25519.Sign(deriveKey(c.secret, c.Invitation.ID), getSignedMessage(requestDomain, c.NetworkID, request.encodeFields())))
	return request
}
