package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	keyBytes   = 16
	nonceBytes = 12
	// SecretBytes is the key material of one direction: connection ID, key and nonce mask.
	SecretBytes = 4 + keyBytes + nonceBytes
	// connectionIDMask clears the first three bits of a packet, of which QUIC and NAT traversal set at least one.
	connectionIDMask = 1<<29 - 1
)

// ErrNotAuthentic reports a packet that was not encrypted with the cipher's key.
var ErrNotAuthentic = errors.New("datagram fails authentication")

// Cipher protects the packets of one direction of a connection with AES-128-GCM.
type Cipher struct {
	// ConnectionID starts each packet, so that the receiver can find the cipher.
	ConnectionID uint32

	aead             cipher.AEAD
	nonceMask, nonce [nonceBytes]byte
}

// NewCipher returns the cipher for a secret that no other connection or direction uses.
func NewCipher(secret [SecretBytes]byte) (*Cipher, error) {
	c := &Cipher{ConnectionID: binary.BigEndian.Uint32(secret[:]) & connectionIDMask, nonceMask: [nonceBytes]byte(secret[4+keyBytes:])}
	block, err := aes.NewCipher(secret[4 : 4+keyBytes])
	if err == nil {
		c.aead, err = cipher.NewGCM(block)
	}
	if err != nil {
		return nil, fmt.Errorf("create datagram cipher: %w", err)
	}
	return c, nil
}

// ParseConnectionID returns the connection ID of a UDP payload, or false if the
// payload cannot be a packet of this package. It is false for every QUIC packet.
func ParseConnectionID(encrypted []byte) (uint32, bool) {
	if len(encrypted) < emptyPacketBytes {
		return 0, false
	}
	id := binary.BigEndian.Uint32(encrypted)
	return id, id <= connectionIDMask
}

// computeNonce returns a slice that is valid until the next call.
func (c *Cipher) computeNonce(number uint32) []byte {
	c.nonce = c.nonceMask
	binary.BigEndian.PutUint32(c.nonce[nonceBytes-4:], number^binary.BigEndian.Uint32(c.nonceMask[nonceBytes-4:]))
	return c.nonce[:]
}

// EncryptPacket appends the packet.CountBytes() bytes of the encrypted packet to buffer.
func (c *Cipher) EncryptPacket(buffer []byte, packet *Packet) []byte {
	buffer = slices.Grow(buffer, MaxPacketBytes)
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, c.ConnectionID), packet.Number)
	payload := packet.appendPayload(buffer[len(buffer):])
	return c.aead.Seal(buffer, c.computeNonce(packet.Number), payload, buffer[len(buffer)-headerBytes:])
}

// DecryptPacket decrypts encrypted in place and parses it into packet, which then refers to it.
func (c *Cipher) DecryptPacket(encrypted []byte, packet *Packet) error {
	if len(encrypted) < emptyPacketBytes {
		return ErrNotAuthentic
	}
	header, ciphertext := encrypted[:headerBytes], encrypted[headerBytes:]
	packet.Number = binary.BigEndian.Uint32(header[4:])
	payload, err := c.aead.Open(ciphertext[:0], c.computeNonce(packet.Number), ciphertext, header)
	if err != nil {
		return ErrNotAuthentic
	}
	return packet.parsePayload(payload)
}
