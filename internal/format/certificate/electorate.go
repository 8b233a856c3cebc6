package certificate

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

var errTruncatedElectorate = errors.New("input ends within the committee or the publishers' records")

// Electorate proves who the voters of a term are. Certificates and the proofs of
// checkpoints contain one.
//
// The encoding, with big-endian integers, is: the committee after its length (2
// bytes), the number of publishers (1), and each record after its length (2).
type Electorate struct {
	Committee *membership.Committee
	// Publishers proves which seats are those of publishers, and so do not count.
	Publishers []*membership.Record
}

// NewElectorate returns committee with its publishers in directory, except those
// that signed while they were still voters.
func NewElectorate(
	committee *membership.Committee, directory *membership.Directory, hasSigned func(identity.NodeID) bool,
) Electorate {
	electorate := Electorate{Committee: committee}
	for _, record := range directory.ListNonVoters() {
		if committee.HasSeat(record.NodeID) && !hasSigned(record.NodeID) {
			electorate.Publishers = append(electorate.Publishers, record)
		}
	}
	return electorate
}

// CountVoters returns the number of seats that count toward the quorum.
func (e Electorate) CountVoters() int { return len(e.Committee.Seats) - len(e.Publishers) }

// Marshal implements cryptobyte.MarshalingValue.
func (e Electorate) Marshal(builder *cryptobyte.Builder) error {
	addItem(builder, e.Committee.Encode())
	builder.AddUint8(uint8(len(e.Publishers)))
	for _, record := range e.Publishers {
		addItem(builder, record.Encode())
	}
	return nil
}

func addItem(builder *cryptobyte.Builder, item []byte) {
	builder.AddUint16LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(item) })
}

// ReadElectorate reads the electorate of term from input, and checks its signatures, and
// that no key rotation denies it the round with this number.
func ReadElectorate(file *network.File, term round.Term, number round.Number, input *cryptobyte.String) (e Electorate, err error) {
	var item cryptobyte.String
	var count uint8
	if !input.ReadUint16LengthPrefixed(&item) || !input.ReadUint8(&count) {
		return e, errTruncatedElectorate
	}
	e.Committee, err = VerifyCommittee(file, term, item)
	if err == nil {
		err = file.CheckCommittee(term, number)
	}
	if err != nil {
		return e, err
	}
	for range count {
		if !input.ReadUint16LengthPrefixed(&item) {
			return e, errTruncatedElectorate
		}
		record, err := membership.DecodeRecord(item)
		if err == nil {
			err = record.Verify(file.Parameters)
		}
		if err != nil {
			return e, err
		}
		e.Publishers = append(e.Publishers, record)
	}
	return e, nil
}

// CheckQuorum returns an error unless signers are distinct voters, and more than half of all.
// itemName, a plural, names their signatures in the error.
func (e Electorate) CheckQuorum(signers []identity.NodeID, itemName string) error {
	listed := slices.Clone(signers)
	for _, record := range e.Publishers {
		if record.CanVote() {
			return fmt.Errorf("node %s is not a publisher", record.NodeID)
		}
		listed = append(listed, record.NodeID)
	}
	slices.SortFunc(listed, identity.NodeID.Compare)
	for index, id := range listed {
		if !e.Committee.HasSeat(id) || index > 0 && id == listed[index-1] {
			return fmt.Errorf("node %s has no seat or is listed twice", id)
		}
	}
	if quorum := membership.GetQuorum(e.CountVoters()); len(signers) < quorum {
		return fmt.Errorf("%d %s, expected at least %d", len(signers), itemName, quorum)
	}
	return nil
}
