package registrar

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/format/invitation"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/operator/roster"
)

// InviteOptions configure Invite.
type InviteOptions struct {
	Invitees []roster.Invitation
	Validity time.Duration
	// IsAdditional also invites those who are members, or whose code is used.
	IsAdditional bool
}

// IssuedCode is the code of one invitee.
type IssuedCode struct {
	roster.Invitation
	ExpiresAt time.Time `json:"expires_at"`
	Code      string    `json:"code"`
	// IsNew is false for an earlier invitation that is still open.
	IsNew bool `json:"is_new"`

	id invitation.ID
}

// Invite returns a code for each invitee, and the invitees that it skips because they have used one. A person has
// one open invitation, so repeating the call returns the same ones. They are in the roster before it returns.
func (r *Registrar) Invite(ctx context.Context, options InviteOptions) (codes []IssuedCode, skipped []roster.Person, _ error) {
	registry, err := r.LoadRegistry(ctx)
	if err != nil {
		return nil, nil, err
	}
	if len(r.Network.Bootstrap) == 0 {
		return nil, nil, fmt.Errorf("%s has no bootstrap node for a code to name; use 'colonnade network add-bootstrap'", r.Network.Path)
	}
	key, err := r.Network.ReadRegistryKey(r.getKeyPath())
	if err != nil {
		return nil, nil, err
	}
	err = roster.Update(ctx, r.Network, func(stored *roster.Roster) (err error) {
		codes, skipped, err = assignInvitations(stored, registry, options, r.getTime())
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	signCodes(key, r.Network, codes)
	return codes, skipped, nil
}

// assignInvitations adds the new invitations to stored, and removes the expired ones.
func assignInvitations(stored *roster.Roster, registry *membership.Registry, options InviteOptions, now time.Time) (codes []IssuedCode, skipped []roster.Person, _ error) {
	ledger, err := invitation.ReadLedger(registry)
	if err != nil {
		return nil, nil, err
	}
	openIDs, hasJoined := map[roster.Person]invitation.ID{}, map[roster.Person]bool{}
	for _, member := range stored.Members {
		hasJoined[member.FoldCase()] = true
	}
	for id, entry := range stored.Invitations {
		switch err := ledger.CheckOpen(id, now); {
		case err == nil:
			openIDs[entry.FoldCase()] = id
		case errors.Is(err, invitation.ErrUsed) || entry.IsUsed: // The ledger forgets a used code once it has expired.
			entry.IsUsed = true
			hasJoined[entry.FoldCase()], stored.Invitations[id] = true, entry
		default:
			delete(stored.Invitations, id)
		}
	}
	next := invitation.ID{Batch: invitation.Batch{ExpiresAt: uint64(now.Add(options.Validity).Unix()), Nonce: rand.Uint64()}}
	for _, invitee := range options.Invitees {
		id, isOpen := openIDs[invitee.FoldCase()]
		switch {
		case isOpen && stored.Invitations[id].Stake != invitee.Stake:
			return nil, nil, fmt.Errorf("%q has an open invitation with stake %d, not %d; first revoke it with 'colonnade registry uninvite'",
				invitee.Name, stored.Invitations[id].Stake, invitee.Stake)
		case isOpen:
		case hasJoined[invitee.FoldCase()] && !options.IsAdditional:
			skipped = append(skipped, invitee.Person)
			continue
		case next.Index == invitation.MaxBatchCount:
			return nil, nil, fmt.Errorf("one command makes at most %d invitations", invitation.MaxBatchCount)
		case ledger.CheckOpen(next, now) != nil:
			return nil, nil, fmt.Errorf("the registry refuses codes that expire by %s; check this machine's clock, or raise --expires-in", next.GetExpiry().Format(time.RFC3339))
		default:
			id, stored.Invitations[next] = next, invitee
			next.Index++
		}
		codes = append(codes, IssuedCode{Invitation: invitee, ExpiresAt: id.GetExpiry(), IsNew: !isOpen, id: id})
	}
	return codes, skipped, nil
}

// signCodes gives each code other random contacts, which spreads the first requests.
func signCodes(key ed25519.PrivateKey, file *network.File, codes []IssuedCode) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range codes {
		group.Go(func() error {
			var contacts []network.BootstrapNode
			for _, position := range rand.Perm(len(file.Bootstrap))[:min(len(file.Bootstrap), invitation.MaxContactCount)] {
				contacts = append(contacts, file.Bootstrap[position])
			}
			codes[index].Code = invitation.NewCode(key, file, codes[index].id, codes[index].Stake, contacts).Encode()
			return nil
		})
	}
	_ = group.Wait() // No call fails.
}

// NewRevocation returns the edit that revokes the open invitation of each selector, which is a name, a contact or a code.
// Once the edit is applied, the caller calls removeFromRoster, so that those people can be invited again.
func (r *Registrar) NewRevocation(selectors []string) (_ Edit, removeFromRoster func(context.Context) error) {
	var revoked []invitation.ID
	edit := Edit{EditSections: func(newest *membership.Registry, sections membership.Sections) error {
		stored, err := roster.Load(r.Network)
		if err != nil {
			return err
		}
		ledger, err := invitation.ReadLedger(newest)
		if err != nil {
			return err
		}
		revoked = nil
		for _, selector := range selectors {
			id, err := r.findInvitation(stored, ledger, selector)
			if err != nil {
				return err
			}
			revoked = append(revoked, id)
		}
		for _, id := range revoked {
			if ledger.CheckOpen(id, r.getTime()) != nil {
				fmt.Fprintf(r.Progress, "The code of %q is used, revoked or expired already. If it has admitted a node, remove that with 'colonnade registry remove'.\n",
					stored.Invitations[id].Name)
			}
			ledger.MarkUsed(id)
		}
		sections[membership.SectionUsedInvitations] = ledger.Encode()
		return nil
	}}
	return edit, func(ctx context.Context) error {
		return roster.Update(ctx, r.Network, func(stored *roster.Roster) error {
			maps.DeleteFunc(stored.Invitations, func(id invitation.ID, _ roster.Invitation) bool { return slices.Contains(revoked, id) })
			return nil
		})
	}
}

// findInvitation prefers an open invitation. It returns a closed one too, so that an interrupted revocation can be repeated.
func (r *Registrar) findInvitation(stored *roster.Roster, ledger *invitation.Ledger, selector string) (invitation.ID, error) {
	if code, err := invitation.ParseCode(selector); err == nil {
		return code.Invitation.ID, code.Invitation.Verify(r.Network)
	}
	var open, closed []invitation.ID
	folded := roster.NewPerson(selector, "").FoldCase().Name
	for id, entry := range stored.Invitations {
		switch person := entry.FoldCase(); {
		case folded == "" || person.Name != folded && person.Contact != folded:
		case ledger.CheckOpen(id, r.getTime()) == nil:
			open = append(open, id)
		default:
			closed = append(closed, id)
		}
	}
	if len(open) == 0 {
		open = closed
	}
	if len(open) != 1 {
		return invitation.ID{}, fmt.Errorf("%d invitations in %s have the name or contact %.40q, expected 1; give the contact or the whole code", len(open), roster.FileName, selector)
	}
	return open[0], nil
}
