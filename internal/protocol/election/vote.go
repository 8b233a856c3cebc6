package election

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const voteKey, writeTestKey = "vote", "write-test"

// vote is a voter's durable state, stored as JSON under voteKey.
type vote struct {
	// Grants holds the last grant for each of the latest committees, by ascending term.
	Grants []grant
	// RecoveredHeader is the newest header at the end of the last recovery.
	RecoveredHeader []byte
	// CommitteeHeader is the encoding of committeeHeader, which shows that the committee of a vote has had a round.
	// The newest header may not, because the publisher key can sign a later one that names another committee.
	CommitteeHeader []byte `json:",omitempty"`
	// Checkpoint is the encoding of signed, the newest checkpoint that the node has
	// voted for or adopted.
	Checkpoint []byte `json:",omitempty"`
	// VoterCount is the number of voters in the committee of signed at the time of the vote. It is 0 for an adopted checkpoint.
	VoterCount int `json:",omitempty"`
	// StateID is the ID from store.Store.WriteStateWithID. Earlier releases stored none.
	StateID string `json:",omitempty"`
	// MayBeCopied is set from the first read of a vote without StateID until the next grant.
	MayBeCopied bool `json:",omitempty"`
	// MayLackRevocations is set from a readmission after a base until the vote for a later round. The base
	// can omit confirmed revocations, and no round is released before the intact voters have reported them.
	MayLackRevocations bool `json:",omitempty"`
	// RecoveryNonce is that of a recovery in progress, once an operator's command has asked for it.
	RecoveryNonce uint64 `json:",omitempty"`
	// UnconfirmedNonce is the recovery nonce from a readmission until that recovery is confirmed: see historyCheck and
	// Voter.confirmByProof. Checkpoint may rest on a publisher's word meanwhile.
	UnconfirmedNonce uint64 `json:",omitempty"`
	// EarlierLeaseTime is what remained until Voter.earlierLeaseEndsAt at this write. A restarted voter waits that long again.
	EarlierLeaseTime time.Duration `json:",omitempty"`

	signed          *checkpoint.Checkpoint
	committeeHeader *round.Header
}

func (v vote) isUnconfirmed() bool { return v.UnconfirmedNonce != 0 }

type grant struct{ Claim, Committee []byte }

// getClaim returns the highest granted claim, or the zero claim.
func (v vote) getClaim() claim {
	if len(v.Grants) == 0 {
		return claim{}
	}
	return claim(v.Grants[len(v.Grants)-1].Claim)
}

// findCommittee returns the encoding of a granted term's committee, or nil.
func (v vote) findCommittee(hash round.Hash) []byte {
	for _, granted := range v.Grants {
		if claim(granted.Claim).getTerm().Committee == hash {
			return granted.Committee
		}
	}
	return nil
}

// addGrant returns a copy of v that grants a higher term.
func (v vote) addGrant(granted claim, committee []byte) vote {
	others := slices.DeleteFunc(slices.Clone(v.Grants), func(earlier grant) bool { return slices.Equal(earlier.Committee, committee) })
	v.Grants = slices.Concat(others[max(0, len(others)+1-wire.MaxGrantCount):], []grant{{granted[:], committee}})
	v.MayBeCopied = false
	return v
}

// readVote returns the stored vote, which is empty if it is missing or damaged.
// isIntact is false for such a vote, for one with a RecoveryNonce, and for a copy, which may lack later grants. A copy keeps no nonce.
func readVote(source store.Store) (stored vote, isIntact bool, err error) {
	encoded, err := source.ReadState(voteKey)
	if err != nil && !store.IsMissingOrDamaged(err) || store.MayBecomeReadable(err) {
		return vote{}, false, err
	}
	isValid := json.Unmarshal(encoded, &stored) == nil
	if isValid && len(stored.Checkpoint) > 0 {
		stored.signed, err = checkpoint.Decode(stored.Checkpoint)
		isValid = err == nil
	}
	if !isValid || slices.ContainsFunc(stored.Grants, func(granted grant) bool { return len(granted.Claim) != claimBytes }) {
		return vote{}, false, nil
	}
	stored.committeeHeader, _ = round.DecodeHeader(stored.CommitteeHeader) // It is nil if there was none.
	origin, err := source.GetStateOrigin(voteKey, stored.StateID)
	if err == nil && origin == store.OriginUnknown {
		stored.MayBeCopied = true
		_ = writeVote(source, stored) // After a failure, the next grant or checkpoint adds StateID.
	}
	if origin == store.OriginCopied {
		stored.RecoveryNonce = 0
	}
	return stored, origin != store.OriginCopied && stored.RecoveryNonce == 0, err
}

func writeVote(target store.Store, written vote) error {
	written.Checkpoint = written.signed.Encode()
	return target.WriteStateWithID(voteKey, func(stateID string) ([]byte, error) {
		written.StateID = stateID
		return json.Marshal(written)
	})
}
