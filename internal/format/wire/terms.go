package wire

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"math"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// MaxGrantCount bounds the grants of a VoterState.
	MaxGrantCount = 4
	// MaxKnownCommittees bounds the hashes of a KnownState.
	MaxKnownCommittees = 16
)

// MaxForwardCount bounds the nodes to which one node forwards a certificate or a proof.
const MaxForwardCount = 256

func init() {
	register[TermPoll](64)
	register[TermClaim](65)
	register[VoterState](66)
	register[LeaseRenewal](79)
	register[ReceiptRequest](67)
	register[Receipt](68)
	register[CertificatePush](69)
	register[CopyStored](70)
	register[ForwardNotice](76)
	register[CertificateRequest](71)
	register[CertificateReply](72)
}

func (*TermPoll) isControl()           {}
func (*TermClaim) isControl()          {}
func (*VoterState) isControl()         {}
func (*LeaseRenewal) isControl()       {}
func (*ReceiptRequest) isControl()     {}
func (*Receipt) isControl()            {}
func (*CertificatePush) isControl()    {}
func (*CopyStored) isControl()         {}
func (*ForwardNotice) isControl()      {}
func (*CertificateRequest) isControl() {}
func (*CertificateReply) isControl()   {}

func checkKnownState(known *KnownState) error {
	return checkRange("committee hash count", len(known.GetCommitteeHashes()), 0, MaxKnownCommittees)
}

// Validate implements Message.
func (m *TermPoll) Validate() error {
	return errors.Join(checkRange("poll_id", m.PollId, 1, math.MaxUint64), checkKnownState(m.Known))
}

// Validate implements Message.
func (m *TermClaim) Validate() error { return checkKnownState(m.Known) }

// Validate implements Message.
func (*LeaseRenewal) Validate() error { return nil }

// Validate implements Message.
func (m *VoterState) Validate() error {
	return checkRange("grant count", len(m.Grants), 0, MaxGrantCount)
}

// Validate implements Message.
func (m *ReceiptRequest) Validate() error {
	return checkRange("round count", len(m.Rounds), 1, MaxRoundsPerRequest)
}

// Validate implements Message.
func (m *Receipt) Validate() error { return checkRoundID(m.Round, m.HeaderHash) }

// Validate implements Message.
func (m *CertificatePush) Validate() error { return checkForwardTo(m.ForwardTo) }

// Validate implements Message.
func (m *ForwardNotice) Validate() error { return checkForwardTo(m.ForwardTo) }

func checkForwardTo(ids []byte) error {
	if len(ids) == 0 {
		return nil
	}
	return checkEntries("forward_to", ids, len(round.Hash{}), MaxForwardCount)
}

// Validate implements Message.
func (m *CopyStored) Validate() error {
	if len(m.Holder) > 0 {
		if err := checkLength("holder", m.Holder, len(round.Hash{})); err != nil {
			return err
		}
	}
	return cmp.Or(checkLength("hash", m.Hash, len(round.Hash{})), checkRange("length of signature", len(m.Signature), 0, ed25519.SignatureSize))
}

// Validate implements Message.
func (m *CertificateRequest) Validate() error { return checkRoundID(m.Round, m.HeaderHash) }

// Validate implements Message.
func (*CertificateReply) Validate() error { return nil }
