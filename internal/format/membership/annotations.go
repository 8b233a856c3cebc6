package membership

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
)

// Annotation is an unsigned value at the end of a registry file. It is encoded as the removal
// of a member, which has no effect on a whole registry, so readers need not know of it.
type Annotation [len(identity.NodeID{})]byte

// EncodeFile returns the whole registry, followed by up to MaxMemberCount annotations.
func (r *Registry) EncodeFile(annotations []Annotation) []byte {
	encoded := r.EncodeUpdate(nil)
	for _, annotation := range annotations[:min(len(annotations), MaxMemberCount)] {
		encoded = appendMembers(encoded, []Member{{NodeID: identity.NodeID(annotation), Stake: removedStake}})
	}
	return encoded
}

// DecodeAnnotations returns those of file, from which r was read.
func (r *Registry) DecodeAnnotations(file []byte) (annotations []Annotation) {
	for encoded := range slices.Chunk(file[min(len(file), len(r.EncodeUpdate(nil))):], memberBytes) {
		if len(encoded) == memberBytes {
			annotations = append(annotations, Annotation(encoded))
		}
	}
	return annotations
}
