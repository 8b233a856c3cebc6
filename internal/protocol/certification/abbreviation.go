package certification

import (
	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
)

// abbreviateCopy returns the abbreviation of a certificate or a proof. It returns nil during
// a handover, when committee is not that of the registry, which is the one that members know.
func (r *ProofRetainer) abbreviateCopy(encoded []byte, committee *membership.Committee, signerCount, signerBytes int) []byte {
	if registered := r.membership.GetRegistry().GetCommittee(); registered == nil || registered.Hash != committee.Hash {
		return nil
	}
	return certificate.Abbreviate(encoded, committee, signerCount, signerBytes)
}

// getPushSource describes a push from peer. ok is false if peer is no member.
func (r *ProofRetainer) getPushSource(peer identity.NodeID, isAbbreviated bool) (source copySource, ok bool) {
	source = copySource{peer: peer, isForwarded: !isPublisher(r.context, peer)}
	if isAbbreviated {
		source.directory, source.committee = r.context.Directory, r.membership.GetRegistry().GetCommittee()
	}
	return source, r.context.Directory.GetRecord(peer) != nil
}

// expandCopy returns the unverified certificate or proof in content. Call it in a job: the
// sender chooses the signers' counts, and deriving their columns can take as long as the verification.
func (s copySource) expandCopy(content []byte) ([]byte, error) {
	if s.directory == nil {
		return content, nil
	}
	return certificate.Expand(content, s.directory, s.committee)
}
