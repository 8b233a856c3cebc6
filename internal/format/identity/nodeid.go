// Package identity holds a node's Ed25519 key and the node ID derived from it.
package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// NodeID is the SHA-256 of a node's public key, read as a big-endian integer.
type NodeID [32]byte

// DeriveNodeID returns the node ID of publicKey.
func DeriveNodeID(publicKey ed25519.PublicKey) NodeID { return sha256.Sum256(publicKey) }

func (id NodeID) String() string { return round.Hash(id).String() }

// MarshalText implements encoding.TextMarshaler.
func (id NodeID) MarshalText() ([]byte, error) { return round.Hash(id).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *NodeID) UnmarshalText(text []byte) error { return (*round.Hash)(id).UnmarshalText(text) }

// Compare orders node IDs as integers.
func (id NodeID) Compare(other NodeID) int { return bytes.Compare(id[:], other[:]) }
