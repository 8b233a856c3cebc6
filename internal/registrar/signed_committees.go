package registrar

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/textfile"
	"github.com/cobalt-relay/colonnade/internal/vfs"
)

// signedCommitteesFileName has one line with the hash of each committee that this directory has signed.
const signedCommitteesFileName = "committees.txt"

// The values of Update.UnprovenCommittees, besides the empty one.
const (
	KeepCommittees   = "keep"
	RevokeCommittees = "revoke"
)

func (r *Registrar) readSignedCommittees() ([]string, error) {
	text, err := textfile.ReadFile(r.Network.GetSiblingPath(signedCommitteesFileName))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return strings.Fields(string(text)), err
}

// recordSignedCommittee adds committee, which may be nil, to the file.
func (r *Registrar) recordSignedCommittee(committee *membership.Committee) error {
	hashes, err := r.readSignedCommittees()
	if err != nil || committee == nil || slices.Contains(hashes, committee.Hash.String()) {
		return err
	}
	text := strings.Join(append(hashes, committee.Hash.String()), "\n") + "\n"
	return vfs.WriteFile(vfs.OS, r.Network.GetSiblingPath(signedCommitteesFileName), []byte(text))
}

// selectGenuineCommittees returns network.Change.GenuineCommittees. A committee that neither the chosen base nor this
// directory proves may be a thief's, or that of acknowledged rounds, so the operator must decide.
func (u *updater) selectGenuineCommittees(ctx context.Context, members *memberScan) ([]round.Hash, error) {
	signed, err := u.readSignedCommittees()
	if err != nil {
		return nil, err
	}
	isTrusted := func(hash round.Hash) bool {
		// The rounds of term 0 name no committee.
		return hash == (round.Hash{}) || slices.Contains(signed, hash.String()) || u.Network.ListsCommittee(hash) || u.UnprovenCommittees == KeepCommittees
	}
	isProven, err := members.findCommittees(ctx, u.Base, isTrusted)
	if err != nil {
		return nil, err
	}
	var genuine, unproven []round.Hash
	for hash := range isProven {
		if isProven[hash] || isTrusted(hash) {
			genuine = append(genuine, hash)
		} else {
			unproven = append(unproven, hash)
		}
	}
	if len(unproven) > 0 && u.UnprovenCommittees != RevokeCommittees {
		return nil, fmt.Errorf("the network names the committees %s, which %s lacks and no --base-round proves; "+
			"add --unproven-committees=%s if you may have signed them with an earlier release or from another directory, "+
			"and otherwise --unproven-committees=%s, which invalidates their certificates for good once both keys are rotated",
			unproven, signedCommitteesFileName, KeepCommittees, RevokeCommittees)
	}
	if len(genuine) > maxGenuineCommittees {
		return nil, fmt.Errorf("the retained rounds name %d committees, and an update holds %d", len(genuine), maxGenuineCommittees)
	}
	slices.SortFunc(genuine, func(a, b round.Hash) int { return slices.Compare(a[:], b[:]) })
	return genuine, nil
}
