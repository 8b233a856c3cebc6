package membership

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
)

const seatingDomain = "colonnade/seating/v1"

// SeatCommittee returns up to MaxCommitteeSize of the members that have signed a
// record and are not publishers. With a nil directory every member is eligible.
//
// Members are ranked by an HMAC under the registry key, so nobody can search for
// an identity that gets a seat, and one new member changes at most one seat.
func SeatCommittee(registryKey ed25519.PrivateKey, members []Member, directory *Directory) []identity.NodeID {
	var seats []identity.NodeID
	ranks := map[identity.NodeID][]byte{}
	hasher := hmac.New(sha256.New, registryKey.Seed())
	for _, member := range members {
		if directory != nil {
			if record := directory.GetRecord(member.NodeID); record == nil || !record.CanVote() {
				continue
			}
		}
		hasher.Reset()
		hasher.Write(append([]byte(seatingDomain), member.NodeID[:]...))
		seats, ranks[member.NodeID] = append(seats, member.NodeID), hasher.Sum(nil)
	}
	slices.SortFunc(seats, func(a, b identity.NodeID) int { return bytes.Compare(ranks[a], ranks[b]) })
	return seats[:min(len(seats), MaxCommitteeSize)]
}

// ChooseSeats returns the seats for SignSeatedRegistry when members replace those
// of previous. It keeps the default committee for as long as that is possible.
// A list is seated again from directory or, if that is nil, only loses the seats
// of removed members.
func ChooseSeats(registryKey ed25519.PrivateKey, previous *Registry, members []Member, directory *Directory) []identity.NodeID {
	committee := previous.GetCommittee()
	if !committee.IsList() && len(members) <= MaxCommitteeSize {
		return nil
	}
	eligible := members
	if directory == nil {
		eligible = slices.DeleteFunc(slices.Clone(members), func(member Member) bool { return !committee.HasSeat(member.NodeID) })
	}
	if seats := SeatCommittee(registryKey, eligible, directory); len(seats) > 0 {
		return seats
	}
	return SeatCommittee(registryKey, members, nil)
}
