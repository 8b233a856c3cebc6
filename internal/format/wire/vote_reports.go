package wire

import (
	"cmp"
	"crypto/ed25519"
)

const (
	// MaxReportNonceCount bounds the nonces of a VoteReportRequest. It is the size of the largest committee.
	MaxReportNonceCount = 255
	// MaxReportSignerCount bounds the signatures of a VoteReport.
	MaxReportSignerCount = MaxKnownCommittees * MaxReportNonceCount
	// ReportSignatureBytes is the size of one entry of VoteReport.Signatures.
	ReportSignatureBytes = ed25519.PublicKeySize + ed25519.SignatureSize
)

func init() {
	register[VoteReportRequest](96)
	register[VoteReport](97)
	register[ActingCommittees](98)
}

func (*VoteReportRequest) isControl() {}
func (*VoteReport) isControl()        {}
func (*ActingCommittees) isControl()  {}

// Validate implements Message.
func (m *VoteReportRequest) Validate() error {
	return checkRange("nonce count", len(m.Nonces), 1, MaxReportNonceCount)
}

// Validate implements Message.
func (m *VoteReport) Validate() error {
	return cmp.Or(checkRange("nonce count", len(m.Nonces), 1, MaxReportNonceCount), checkRange("claim count", len(m.Claims), 1, MaxGrantCount),
		checkEntries("signatures", m.Signatures, ReportSignatureBytes, MaxReportSignerCount))
}

// Validate implements Message.
func (m *ActingCommittees) Validate() error {
	return checkRange("committee count", len(m.Committees), 0, MaxKnownCommittees)
}
