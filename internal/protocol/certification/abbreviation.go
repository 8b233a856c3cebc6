package certification

import (
	"errors"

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

// openPush returns the unverified certificate or proof that peer has pushed.
// encoded is nil if peer is no member, or if this node cannot expand content.
func (r *ProofRetainer) openPush(peer identity.NodeID, content []byte, isAbbreviated bool) (source copySource, encoded []byte) {
	source = copySource{peer: peer, isForwarded: !isPublisher(r.context, peer)}
	if r.context.Directory.GetRecord(peer) == nil {
		return source, nil
	}
	if !isAbbreviated {
		return source, content
	}
	encoded, err := certificate.Expand(content, r.context.Directory, r.membership.GetRegistry().GetCommittee())
	if errors.Is(err, certificate.ErrInvalid) {
		source.rejectCopy(r.context, err)
	}
	return source, encoded
}
