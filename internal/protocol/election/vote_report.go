package election

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	reportDomain           = "colonnade/vote-report/v1"
	maxDeferredReportCount = 8
)

// voteReport is the verified content of a wire.VoteReport.
type voteReport struct {
	// grantedTerms is ascending and not empty.
	grantedTerms []round.Term
	// newest is nil if the signer has no checkpoint since the last base or launch. The headers may be nil too.
	newest                        *checkpoint.Checkpoint
	newestHeader, committeeHeader *round.Header
	isUnconfirmed                 bool
}

func (r *voteReport) getTerm() round.Term { return r.grantedTerms[len(r.grantedTerms)-1] }

// getReportDigest returns the message that a voter signs. It covers every field of report but the signatures.
func getReportDigest(networkID round.Hash, report *wire.VoteReport) round.Hash {
	var nonces []byte
	for _, nonce := range report.Nonces {
		nonces = binary.BigEndian.AppendUint64(nonces, nonce)
	}
	hasher := sha256.New()
	for _, field := range slices.Concat([][]byte{
		[]byte(reportDomain), networkID[:], nonces, report.NewestCheckpoint, report.NewestHeader, report.CommitteeHeader,
		{byte(countIf(report.IsUnconfirmed))},
	}, report.Claims) {
		hasher.Write(binary.BigEndian.AppendUint32(nil, uint32(len(field))))
		hasher.Write(field)
	}
	return round.Hash(hasher.Sum(nil))
}

// sendReport answers the holder of the granted term. The grant is durable, so this node signs nothing more for a lower term.
// It reports only a durable vote, and waits for a write in progress, since the requester may need that vote.
func (v *Voter) sendReport(peer identity.NodeID, request *wire.VoteReportRequest) {
	if v.isWriting {
		v.deferredReports = core.AppendBounded(v.deferredReports, maxDeferredReportCount, func() { v.sendReport(peer, request) })
		return
	}
	config, granted, newest := v.context.Config, v.durable.getClaim(), selectCheckpoint(v.context, v.durable.signed)
	if v.recoveryNonce != 0 || granted.getNodeID() != peer || granted != v.promised.getClaim() || v.context.Peers.Get(peer) == nil {
		return
	}
	if v.promised.isUnconfirmed() && !v.hasSeat {
		v.RequestProof(peer) // Without a seat, this node runs no historyCheck that would request it.
	}
	report := &wire.VoteReport{Nonces: request.Nonces, IsUnconfirmed: v.durable.isUnconfirmed()}
	if isSinceRecovery(config, newest.GetPosition().Term) {
		report.NewestCheckpoint = newest.Encode()
	}
	if header := v.context.NewestHeader; header != nil && isSinceRecovery(config, header.Term) {
		report.NewestHeader = header.Encode()
	}
	if term := getHeaderTerm(v.durable.committeeHeader); isSinceRecovery(config, term) && term.Committee != getHeaderTerm(v.context.NewestHeader).Committee {
		report.CommitteeHeader = v.durable.CommitteeHeader
	}
	for _, earlier := range v.durable.Grants {
		if term := claim(earlier.Claim).getTerm(); claim(earlier.Claim) == granted ||
			isSinceRecovery(config, term) && term.Compare(newest.GetPosition().Term) > 0 {
			report.Claims = append(report.Claims, earlier.Claim)
		}
	}
	digest := getReportDigest(config.NetworkID, report)
	report.Signatures = slices.Concat([]byte(identity.GetPublicKey(config.PrivateKey)), ed25519.Sign(config.PrivateKey, digest[:]))
	v.context.Send(peer, report)
}

// recordCommitteeHeader adds the first header to the promised vote that shows a round of v.committee since the last base or launch.
func (v *Voter) recordCommitteeHeader() {
	showsRound := func(header *round.Header) bool {
		return header != nil && header.Term.Committee == v.committee.Hash && isSinceRecovery(v.context.Config, header.Term)
	}
	if newest := v.context.NewestHeader; showsRound(newest) && !showsRound(v.promised.committeeHeader) {
		v.promised.committeeHeader, v.promised.CommitteeHeader = newest, newest.Encode()
	}
}

func (v *Voter) sendDeferredReports() {
	deferred := v.deferredReports
	v.deferredReports = nil
	for _, send := range deferred {
		send()
	}
}

// isSinceRecovery reports whether no base or launch has followed term. By signing either, the operator answers for all earlier commits.
func isSinceRecovery(config *core.Config, term round.Term) bool {
	return term.IsSealing() && term.Configuration >= max(config.Network.Base.Version, config.LaunchVersion)
}

// verifyReport checks every signature of the publisher key in message, so that no voter can invent a term or a round.
func verifyReport(config *core.Config, message *wire.VoteReport) (report *voteReport, err error) {
	report = &voteReport{isUnconfirmed: message.IsUnconfirmed}
	// A repaired voter keeps the grants and the vote of its discarded branch.
	for index, encoded := range message.Claims {
		if claimed, err := verifyClaim(config.Parameters, encoded); err == nil {
			report.grantedTerms = append(report.grantedTerms, claimed.getTerm())
		} else if !errors.Is(err, round.ErrOtherBranch) || index == len(message.Claims)-1 {
			return nil, err
		}
	}
	var checkpointError, headerError, committeeHeaderError error
	if len(message.NewestCheckpoint) > 0 {
		report.newest, checkpointError = checkpoint.Verify(config.Network, message.NewestCheckpoint)
		if errors.Is(checkpointError, round.ErrOtherBranch) {
			checkpointError = nil
		}
	}
	if len(message.NewestHeader) > 0 {
		report.newestHeader, headerError = config.VerifyHeader(message.NewestHeader)
	}
	if len(message.CommitteeHeader) > 0 {
		report.committeeHeader, committeeHeaderError = config.VerifyHeader(message.CommitteeHeader)
		if errors.Is(committeeHeaderError, round.ErrOtherBranch) {
			committeeHeaderError = nil
		}
	}
	return report, errors.Join(checkpointError, headerError, committeeHeaderError)
}

// listReportSigners returns the nodes whose entry in signatures is valid for digest.
func listReportSigners(digest round.Hash, signatures []byte) (signers []identity.NodeID) {
	for entry := range slices.Chunk(signatures, wire.ReportSignatureBytes) {
		if key := entry[:ed25519.PublicKeySize]; signature.Verify(key, digest[:], entry[ed25519.PublicKeySize:]) {
			signers = append(signers, identity.DeriveNodeID(key))
		}
	}
	return signers
}
