package network

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
)

const (
	reservationDomain    = "colonnade/reservation/v1"
	reservationBodyBytes = 8 + 8
	reservationBytes     = reservationBodyBytes + ed25519.SignatureSize
)

// Reservation is one command's request to the voters for a configuration version. The zero value has version 0.
//
// It consists of the version (8 bytes, big-endian), a nonce (8), and the registry key's
// signature (64) over a domain string, the network ID and those fields.
type Reservation [reservationBytes]byte

// SignReservation returns a reservation that equals no other. key is the current registry key.
func (f *File) SignReservation(key ed25519.PrivateKey, version uint64) (signed Reservation) {
	binary.BigEndian.PutUint64(signed[:], version)
	rand.Read(signed[8:reservationBodyBytes])
	copy(signed[reservationBodyBytes:], ed25519.Sign(key, f.getReservationMessage(signed)))
	return signed
}

// DecodeReservation does not check the signature. Input of another length gives the zero value.
func DecodeReservation(encoded []byte) Reservation {
	if len(encoded) != reservationBytes {
		return Reservation{}
	}
	return Reservation(encoded)
}

// GetVersion returns the reserved version.
func (r Reservation) GetVersion() uint64 { return binary.BigEndian.Uint64(r[:]) }

// IsReservationValid reports whether the current registry key has signed reservation for a version that an update can have.
func (f *File) IsReservationValid(reservation Reservation) bool {
	return reservation.GetVersion() <= math.MaxInt64 &&
		signature.Verify(f.RegistryKey, f.getReservationMessage(reservation), reservation[reservationBodyBytes:])
}

func (f *File) getReservationMessage(reservation Reservation) []byte {
	return slices.Concat([]byte(reservationDomain), f.NetworkID[:], reservation[:reservationBodyBytes])
}
