// Package invitation defines how a volunteer's node enters the registry with one code.
//
// The registry key signs an Invitation, which names a one-time key. A Code holds that key's secret,
// and authenticates the network file. The volunteer's node presents a Request, in which the one-time
// key signs the node's public key, so an observer of a request cannot use it for another node. The
// registry version that admits the node also marks the invitation in its Ledger, so the voters'
// order of registries makes each code single-use, whichever copy of the operator's directory signs.
package invitation

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// RequestBytes is the size of an encoded Request.
	RequestBytes = invitationBytes + ed25519.PublicKeySize + ed25519.SignatureSize
	// MaxBatchCount bounds the invitations of one Batch.
	MaxBatchCount = membership.MaxMemberCount

	idBytes         = 8 + 8 + 4
	invitationBytes = idBytes + 8 + ed25519.PublicKeySize + ed25519.SignatureSize
	secretBytes     = 16

	invitationDomain = "colonnade/invitation/v1"
	requestDomain    = "colonnade/join-request/v1"
	presenceDomain   = "colonnade/join-presence/v1"
	secretDomain     = "colonnade/invitation-secret/v1"
	keyDomain        = "colonnade/invitation-key/v1"
)

// ErrInvalid is wrapped by every error about the content or a signature of an invitation or a request.
var ErrInvalid = errors.New("invalid invitation")

// Batch identifies the invitations that one command has made.
type Batch struct {
	// ExpiresAt is in Unix seconds.
	ExpiresAt uint64
	// Nonce is random, so that two copies of the operator's directory never make the same invitation.
	Nonce uint64
}

func (b Batch) compare(other Batch) int {
	return cmp.Or(cmp.Compare(b.ExpiresAt, other.ExpiresAt), cmp.Compare(b.Nonce, other.Nonce))
}

// GetExpiry returns ExpiresAt in UTC.
func (b Batch) GetExpiry() time.Time { return time.Unix(int64(b.ExpiresAt), 0).UTC() }

// IsExpired reports whether now has reached ExpiresAt.
func (b Batch) IsExpired(now time.Time) bool { return !now.Before(b.GetExpiry()) }

// ID identifies an invitation. Its encoding is ExpiresAt (8 bytes), Nonce (8) and Index (4), big-endian.
type ID struct {
	Batch
	Index uint32
}

func (id ID) encode() []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, id.ExpiresAt), id.Nonce), id.Index)
}

func decodeID(encoded []byte) (ID, error) {
	if len(encoded) != idBytes {
		return ID{}, fmt.Errorf("%w: ID has %d bytes, expected %d", ErrInvalid, len(encoded), idBytes)
	}
	id := ID{Batch{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:])}, binary.BigEndian.Uint32(encoded[16:])}
	if id.Index >= MaxBatchCount {
		return ID{}, fmt.Errorf("%w: index is %d, expected less than %d", ErrInvalid, id.Index, MaxBatchCount)
	}
	return id, nil
}

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id.encode()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) error {
	encoded, err := hex.AppendDecode(nil, text)
	if err == nil {
		*id, err = decodeID(encoded)
	}
	return err
}

// Invitation is the public part of a code. Its encoding is the ID, Stake (8 bytes), the one-time
// public key (32), and the registry key's signature (64) of a domain string, the network ID and those fields.
type Invitation struct {
	ID        ID
	Stake     uint64
	publicKey [ed25519.PublicKeySize]byte
	signature [ed25519.SignatureSize]byte
}

func (i Invitation) encodeFields() []byte {
	return append(binary.BigEndian.AppendUint64(i.ID.encode(), i.Stake), i.publicKey[:]...)
}

func (i Invitation) encode() []byte { return append(i.encodeFields(), i.signature[:]...) }

func getSignedMessage(domain string, networkID round.Hash, fields []byte) []byte {
	return slices.Concat([]byte(domain), networkID[:], fields)
}

// Verify checks that the current registry key of file has signed i.
func (i Invitation) Verify(file *network.File) error {
	if i.Stake > membership.MaxStake || !signature.Verify(file.RegistryKey, getSignedMessage(invitationDomain, file.NetworkID, i.encodeFields()), i.signature[:]) {
		return fmt.Errorf("%w: it is not signed by the network's current registry key", ErrInvalid)
	}
	return nil
}

// deriveSecret lets the operator print a code again, without storing it.
func deriveSecret(registryKey ed25519.PrivateKey, id ID) [secretBytes]byte {
	hasher := hmac.New(sha256.New, registryKey.Seed())
	hasher.Write(append([]byte(secretDomain), id.encode()...))
	return [secretBytes]byte(hasher.Sum(nil))
}

func deriveKey(secret [secretBytes]byte, id ID) ed25519.PrivateKey {
	seed := sha256.Sum256(slices.Concat([]byte(keyDomain), secret[:], id.encode()))
	return ed25519.NewKeyFromSeed(seed[:])
}

// Request asks for the admission of one node, and holds no secret. Its encoding is the invitation, the node's
// public key (32 bytes), and the one-time key's signature (64) of a domain string, the network ID and those fields.
type Request struct {
	Invitation Invitation
	nodeKey    [ed25519.PublicKeySize]byte
	signature  [ed25519.SignatureSize]byte
}

// GetNodeID returns the node that asks for admission.
func (r Request) GetNodeID() identity.NodeID { return identity.DeriveNodeID(r.nodeKey[:]) }

func (r Request) encodeFields() []byte { return append(r.Invitation.encode(), r.nodeKey[:]...) }

// Encode is the inverse of DecodeRequest.
func (r Request) Encode() []byte { return append(r.encodeFields(), r.signature[:]...) }

// Compare orders requests by invitation, and then by node.
func (r Request) Compare(other Request) int {
	own, others := r.Invitation.ID, other.Invitation.ID
	return cmp.Or(own.compare(others.Batch), cmp.Compare(own.Index, others.Index), slices.Compare(r.nodeKey[:], other.nodeKey[:]))
}

// DecodeRequest parses a request and does not check its signatures.
func DecodeRequest(encoded []byte) (request Request, err error) {
	if len(encoded) != RequestBytes {
		return request, fmt.Errorf("%w: request has %d bytes, expected %d", ErrInvalid, len(encoded), RequestBytes)
	}
	request.Invitation.ID, err = decodeID(encoded[:idBytes])
	request.Invitation.Stake, encoded = binary.BigEndian.Uint64(encoded[idBytes:]), encoded[idBytes+8:]
	for _, field := range [][]byte{request.Invitation.publicKey[:], request.Invitation.signature[:], request.nodeKey[:], request.signature[:]} {
		encoded = encoded[copy(field, encoded):]
	}
	return request, err
}

// MarshalText implements encoding.TextMarshaler.
func (r Request) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, r.Encode()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Request) UnmarshalText(text []byte) error {
	encoded, err := hex.AppendDecode(nil, text)
	if err == nil {
		*r, err = DecodeRequest(encoded)
	}
	return err
}

// Verify checks both signatures, but neither the expiry nor the ledger.
func (r Request) Verify(file *network.File) error {
	if err := r.Invitation.Verify(file); err != nil {
		return err
	}
	if !signature.Verify(r.Invitation.publicKey[:], getSignedMessage(requestDomain, file.NetworkID, r.encodeFields()), r.signature[:]) {
		return fmt.Errorf("%w: the request of node %s is not signed with the code", ErrInvalid, r.GetNodeID())
	}
	return nil
}

// SignPresence returns the proof that the node with nodeKey is running. It is valid only in
// a session of sender, which is a temporary identity, so that nobody can replay it.
func SignPresence(nodeKey ed25519.PrivateKey, networkID round.Hash, sender identity.NodeID) []byte {
	return ed25519.Sign(nodeKey, getSignedMessage(presenceDomain, networkID, sender[:]))
}

// IsValidPresence reports whether presence is the result of SignPresence by the node of r.
func (r Request) IsValidPresence(networkID round.Hash, sender identity.NodeID, presence []byte) bool {
	return signature.Verify(r.nodeKey[:], getSignedMessage(presenceDomain, networkID, sender[:]), presence)
}
