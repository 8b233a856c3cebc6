package checkpoint

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// VoteBytes is the size of a Vote.
const VoteBytes = ed25519.PublicKeySize + ed25519.SignatureSize

const voteDomain = "colonnade/checkpoint-vote/v1"

// Vote is a voter's statement that it has durably stored a checkpoint of the term
// that it has granted. It consists of the voter's public key (32 bytes) and its
// signature (64) over "colonnade/checkpoint-vote/v1", the network ID and the checkpoint's Hash.
type Vote [VoteBytes]byte

// SignVote returns the vote for the checkpoint with this hash.
func SignVote(key ed25519.PrivateKey, networkID, hash round.Hash) Vote {
	signed := ed25519.Sign(key, getSignedMessage(voteDomain, networkID, hash))
	return Vote(slices.Concat([]byte(identity.GetPublicKey(key)), signed))
}

// GetSigner returns the node ID of the voter.
func (v *Vote) GetSigner() identity.NodeID { return identity.DeriveNodeID(v[:ed25519.PublicKeySize]) }

// IsValidFor reports whether the voter signed the checkpoint with this hash.
func (v *Vote) IsValidFor(networkID, hash round.Hash) bool {
	message := getSignedMessage(voteDomain, networkID, hash)
	return signature.Verify(v[:ed25519.PublicKeySize], message, v[ed25519.PublicKeySize:])
}

// Proof shows that a quorum of its term's committee has committed a checkpoint.
//
// The encoding is: the checkpoint after its big-endian length (3 bytes), the
// electorate, and the votes.
type Proof struct {
	Checkpoint *Checkpoint
	certificate.Electorate
	Votes []Vote
}

// GetCheckpoint returns the committed checkpoint, or nil if p is nil.
func (p *Proof) GetCheckpoint() *Checkpoint {
	if p == nil {
		return nil
	}
	return p.Checkpoint
}

// GetCheckpointSinceLaunch is GetCheckpoint, but nil if the last launch may have given up the checkpoint's rounds.
func (p *Proof) GetCheckpointSinceLaunch(parameters round.Parameters) *Checkpoint {
	if committed := p.GetCheckpoint(); !committed.PrecedesLaunch(parameters) {
		return committed
	}
	return nil
}

// CountPossibleSigners returns the number of voters of which a quorum may have committed in committee since p, which
// may be nil. That includes the seats that have become publishers since, whose votes are lost.
func (p *Proof) CountPossibleSigners(committee *membership.Committee, directory *membership.Directory) int {
	voterCount := len(committee.ListVoters(directory))
	if p == nil || committee == nil || p.Committee.Hash != committee.Hash {
		return voterCount
	}
	return max(voterCount, p.CountVoters())
}

// Encode returns the proof's encoding.
func (p *Proof) Encode() []byte {
	var builder cryptobyte.Builder
	builder.AddUint24LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(p.Checkpoint.Encode()) })
	builder.AddValue(p.Electorate)
	for index := range p.Votes {
		builder.AddBytes(p.Votes[index][:])
	}
	return builder.BytesOrPanic()
}

// VerifyProof parses encoded, which it retains, and checks all signatures and the quorum.
func VerifyProof(file *network.File, encoded []byte) (*Proof, error) {
	input, item := cryptobyte.String(encoded), cryptobyte.String(nil)
	if !input.ReadUint24LengthPrefixed(&item) {
		return nil, fmt.Errorf("%w: %d bytes are not a whole proof", ErrInvalid, len(encoded))
	}
	committed, err := Verify(file, item)
	if err != nil {
		return nil, err
	}
	proof := &Proof{Checkpoint: committed}
	// A new committee first commits the rounds of its predecessor, so it is checked for the next one.
	proof.Electorate, err = certificate.ReadElectorate(file, committed.Term, committed.Round.Number+1, &input)
	if err == nil {
		err = proof.readVotes(file.NetworkID, input)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: proof of round %d: %w", ErrInvalid, committed.Round.Number, err)
	}
	return proof, nil
}

// DecodeProven returns the checkpoint of an encoded proof that was verified earlier.
func DecodeProven(encoded []byte) (*Checkpoint, error) {
	input, item := cryptobyte.String(encoded), cryptobyte.String(nil)
	input.ReadUint24LengthPrefixed(&item) // Decode refuses the empty item of a failure.
	return Decode(item)
}

func (p *Proof) readVotes(networkID round.Hash, encoded []byte) error {
	if len(encoded)%VoteBytes != 0 || len(encoded) > p.CountVoters()*VoteBytes {
		return fmt.Errorf("%d bytes are not at most %d whole votes", len(encoded), p.CountVoters())
	}
	var signers []identity.NodeID
	for item := range slices.Chunk(encoded, VoteBytes) {
		vote := Vote(item)
		if !vote.IsValidFor(networkID, p.Checkpoint.Hash) {
			return fmt.Errorf("node %s did not sign its vote", vote.GetSigner())
		}
		p.Votes, signers = append(p.Votes, vote), append(signers, vote.GetSigner())
	}
	return cmp.Or(p.CheckQuorum(signers, "votes"), certificate.RejectPublisher(p.Checkpoint.Term, signers))
}
