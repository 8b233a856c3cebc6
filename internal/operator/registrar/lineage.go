package registrar

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

// ancestorPrefix starts the annotation of an ancestor, before its version (8 bytes, big-endian)
// and the start of its digest. Any other annotation is the node ID of a changed member.
const ancestorPrefix = "ancestor"

// sectionsID is listed among the changed members if the sections have changed.
var sectionsID = identity.NodeID{'s', 'e', 'c', 't', 'i', 'o', 'n', 's'}

// localRegistry is a registry with its lineage since the last version that the network is
// known to have. The registry file stores both, so that a copy of that file keeps the lineage.
type localRegistry struct {
	// Registry is nil if there is no file.
	*membership.Registry
	// ancestors has the oldest first, and is empty once the registry is confirmed.
	ancestors      []membership.Annotation
	changedMembers []identity.NodeID
	// superseded is the network's registry if Registry is newer, and otherwise nil. It is not stored.
	superseded *membership.Registry
}

func encodeAncestor(head membership.RegistryHead) membership.Annotation {
	return membership.Annotation(append(binary.BigEndian.AppendUint64([]byte(ancestorPrefix), head.Version), head.Digest[:]...))
}

// readLocalRegistry reads the registry file, which counts as missing if its key was replaced.
// It also returns remote.ErrConflict if the file conflicts with downloaded, which may be nil.
func (r *Registrar) readLocalRegistry(downloaded *membership.Registry) (localRegistry, error) {
	registry, err := r.Network.ReadRegistryOfAnyKey()
	if registry == nil {
		return localRegistry{}, err
	}
	encoded, err := os.ReadFile(r.Network.GetSiblingPath(network.RegistryFileName))
	if err != nil {
		return localRegistry{}, err
	}
	local := localRegistry{Registry: registry}
	for _, annotation := range registry.DecodeAnnotations(encoded) {
		if bytes.HasPrefix(annotation[:], []byte(ancestorPrefix)) {
			local.ancestors = append(local.ancestors, annotation)
		} else {
			local.changedMembers = append(local.changedMembers, identity.NodeID(annotation))
		}
	}
	switch {
	case registry.GetHead().Verify(r.Network.NetworkID, r.Network.RegistryKey) == nil:
		return local, local.checkConflict(downloaded)
	case downloaded != nil && !local.isContainedIn(downloaded):
		return localRegistry{}, local.newConflictError(downloaded)
	default:
		return localRegistry{}, nil
	}
}

// writeRegistry writes the registry file, after the updates that name its key.
func (r *Registrar) writeRegistry(local localRegistry) error {
	if r.Network.GetConfigurationVersion() > 0 {
		if err := r.Network.SaveUpdates(); err != nil {
			return err
		}
	}
	return network.WriteRegistry(r.Network.GetSiblingPath(network.RegistryFileName), local.Registry, local.listAnnotations()...)
}

func (l localRegistry) listAnnotations() []membership.Annotation {
	annotations := slices.Clone(l.ancestors)
	for _, id := range l.changedMembers {
		annotations = append(annotations, membership.Annotation(id))
	}
	return annotations
}

// withSuccessor returns next, which is l's registry or was derived from it, with its lineage.
func (l localRegistry) withSuccessor(next *membership.Registry) localRegistry {
	if next.GetHead() == l.GetHead() {
		return l
	}
	changed := slices.Concat(l.changedMembers, listDifferences(l.Registry, next))
	slices.SortFunc(changed, identity.NodeID.Compare)
	return localRegistry{Registry: next, ancestors: append(slices.Clone(l.ancestors), encodeAncestor(l.GetHead())), changedMembers: slices.Compact(changed)}
}

// selectNewer returns downloaded, which may be nil, unless l equals or supersedes it.
func (l localRegistry) selectNewer(downloaded *membership.Registry) localRegistry {
	if l.GetHead() == downloaded.GetHead() { // Its changes may still lack the confirmation.
		return l
	}
	if l.GetHead().Supersedes(downloaded.GetHead()) {
		l.superseded = downloaded
		return l
	}
	return localRegistry{Registry: downloaded}
}

// listDifferences returns the members that only one registry has, or whose entries differ, in ascending order.
func listDifferences(a, b *membership.Registry) (ids []identity.NodeID) {
	for _, member := range slices.Concat(a.ListMembers(), b.ListMembers(), []membership.Member{{NodeID: sectionsID}}) {
		if !hasSameEntry(a, b, member.NodeID) {
			ids = append(ids, member.NodeID)
		}
	}
	slices.SortFunc(ids, identity.NodeID.Compare)
	return slices.Compact(ids)
}

func hasSameEntry(a, b *membership.Registry, id identity.NodeID) bool {
	if id == sectionsID {
		return bytes.Equal(a.GetSections().Encode(), b.GetSections().Encode())
	}
	first, isInFirst := a.GetMember(id)
	second, isInSecond := b.GetMember(id)
	return first == second && isInFirst == isInSecond
}

// checkConflict fails if a change is lost when the newer of l and downloaded, which may be nil, replaces the other.
func (l localRegistry) checkConflict(downloaded *membership.Registry) error {
	own, other := l.GetHead(), downloaded.GetHead()
	switch {
	case own == other || slices.Contains(l.ancestors, encodeAncestor(other)):
		return nil
	case len(l.ancestors) == 0:
		if own.Version != other.Version {
			return nil
		}
	case other.Version < binary.BigEndian.Uint64(l.ancestors[0][len(ancestorPrefix):]): // Its sender is behind.
		return nil
	case other.Supersedes(own) && l.isContainedIn(downloaded):
		return nil
	}
	return l.newConflictError(downloaded)
}

// isContainedIn reports whether other has every unsent change of l.
func (l localRegistry) isContainedIn(other *membership.Registry) bool {
	return !slices.ContainsFunc(l.changedMembers, func(id identity.NodeID) bool { return !hasSameEntry(l.Registry, other, id) })
}

func (l localRegistry) newConflictError(downloaded *membership.Registry) error {
	members := slices.DeleteFunc(listDifferences(l.Registry, downloaded), func(id identity.NodeID) bool { return id == sectionsID })
	difference := fmt.Sprintf("the members [%s]", formatNodeIDs(members))
	if !hasSameEntry(l.Registry, downloaded, sectionsID) {
		difference += ", and in the used invitations or the announced release"
	}
	return fmt.Errorf("%w: the network's registry version %d and the local version %d differ in %s; "+
		"delete %s or replace it by the file that was sent, and repeat the local changes", remote.ErrConflict,
		downloaded.GetHead().Version, l.GetHead().Version, difference, network.RegistryFileName)
}
