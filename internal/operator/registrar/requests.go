package registrar

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/invitation"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/operator/roster"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

const (
	// maxConcurrentHolders bounds the sockets of collectRequests.
	maxConcurrentHolders = 64
	// maxHolderRequestCount bounds the requests that are taken from one holder.
	maxHolderRequestCount = 2 * membership.MaxMemberCount
)

// The states of an Applicant.
const (
	// ApplicantRunning can be admitted.
	ApplicantRunning = "running"
	// ApplicantStopped has joined, but its node is not running.
	ApplicantStopped = "not_running"
	// ApplicantDuplicate has a code or a node that an earlier running applicant has too.
	ApplicantDuplicate = "duplicate"
	// ApplicantRefused has a code that is used, revoked or expired.
	ApplicantRefused = "code_unusable"
)

// Applicant is a node outside the registry with a correctly signed request.
type Applicant struct {
	NodeID identity.NodeID `json:"node_id"`
	roster.Person
	State string `json:"state"`
	remote.HeldRequest
}

// collectRequests returns the verified requests that the bootstrap nodes hold. A holder can omit
// a request, or call a stopped node running, but it can neither invent nor change one.
func (r *Registrar) collectRequests(ctx context.Context) ([]remote.HeldRequest, error) {
	var mutex sync.Mutex
	merged := map[invitation.Request]remote.HeldRequest{}
	addRequest := func(held remote.HeldRequest) error {
		mutex.Lock()
		_, isVerified := merged[held.Request]
		mutex.Unlock()
		// A holder keeps the requests of a replaced registry key for a while.
		if !isVerified && held.Request.Verify(r.Network) != nil {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		known := merged[held.Request]
		held.AgeSeconds, held.IsRunning = max(held.AgeSeconds, known.AgeSeconds), held.IsRunning || known.IsRunning
		merged[held.Request] = held
		return nil
	}
	errs := make([]error, len(r.Network.Bootstrap))
	var group errgroup.Group
	group.SetLimit(maxConcurrentHolders)
	for index, node := range r.Network.Bootstrap {
		group.Go(func() error {
			errs[index] = remote.VisitNode(ctx, r.Network, node, func(ctx context.Context, connection remote.Connection) error {
				requestCount := 0
				return remote.ListJoinRequests(ctx, connection, func(held remote.HeldRequest) error {
					if requestCount++; requestCount > maxHolderRequestCount {
						return fmt.Errorf("the node lists over %d join requests", maxHolderRequestCount)
					}
					return addRequest(held)
				})
			})
			return nil
		})
	}
	_ = group.Wait() // errs has the failures.
	failures := slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	if len(failures) == len(r.Network.Bootstrap) {
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("no bootstrap node listed its join requests: %w", cmp.Or(append(failures, remote.ErrUnreachable)...)))
	} else if len(failures) > 0 {
		fmt.Fprintf(r.Progress, "%d of %d bootstrap nodes did not list their join requests. The waiting nodes repeat them to the others.\n", len(failures), len(r.Network.Bootstrap))
	}
	var requests []remote.HeldRequest
	for _, held := range merged {
		requests = append(requests, held)
	}
	return requests, ctx.Err()
}

// listApplicants classifies verified requests, the oldest first. At most one of each invitation and of each node is ApplicantRunning.
func listApplicants(requests []remote.HeldRequest, registry *membership.Registry, stored *roster.Roster, now time.Time) ([]Applicant, error) {
	ledger, err := invitation.ReadLedger(registry)
	if err != nil {
		return nil, err
	}
	applicants, isInvitationTaken, isNodeTaken := []Applicant{}, map[invitation.ID]bool{}, map[identity.NodeID]bool{}
	for _, held := range slices.SortedFunc(slices.Values(requests), func(a, b remote.HeldRequest) int {
		return cmp.Or(cmp.Compare(b.AgeSeconds, a.AgeSeconds), a.Request.Compare(b.Request))
	}) {
		id := held.Request.Invitation.ID
		applicant := Applicant{NodeID: held.Request.GetNodeID(), Person: stored.Invitations[id].Person, State: ApplicantRunning, HeldRequest: held}
		switch {
		case registry.HasMember(applicant.NodeID):
			continue
		case ledger.CheckOpen(id, now) != nil:
			applicant.State = ApplicantRefused
		case !held.IsRunning:
			applicant.State = ApplicantStopped
		case isInvitationTaken[id] || isNodeTaken[applicant.NodeID]:
			applicant.State = ApplicantDuplicate
		default:
			isInvitationTaken[id], isNodeTaken[applicant.NodeID] = true, true
		}
		applicants = append(applicants, applicant)
	}
	return applicants, nil
}

// Requests is what an admission needs from the network. A machine without the key can collect it for one that is offline.
type Requests struct {
	// RegistryHead is the encoded head of the registry that the other fields refer to.
	RegistryHead []byte      `json:"registry_head"`
	Applicants   []Applicant `json:"applicants"`
	// UnansweredCount counts the roster's open invitations without a request.
	UnansweredCount int  `json:"unanswered_count"`
	Wave            Wave `json:"wave"`
}

// CountApplicants returns the number of applicants in state.
func (r Requests) CountApplicants(state string) (count int) {
	for _, applicant := range r.Applicants {
		if applicant.State == state {
			count++
		}
	}
	return count
}

// ReadRequests collects the requests and assesses the next wave. It needs no key.
func (r *Registrar) ReadRequests(ctx context.Context) (Requests, error) {
	requests, err := r.readApplicants(ctx)
	if err == nil {
		requests.Wave, err = r.assessWave(ctx, 0)
	}
	return requests, err
}

// readApplicants is ReadRequests without the wave.
func (r *Registrar) readApplicants(ctx context.Context) (Requests, error) {
	registry, err := r.LoadCurrentRegistry(ctx)
	if err != nil {
		return Requests{}, err
	}
	stored, err := roster.Load(r.Network)
	if err != nil {
		return Requests{}, err
	}
	held, err := r.collectRequests(ctx)
	if err != nil {
		return Requests{}, err
	}
	requests := Requests{RegistryHead: registry.GetHead().Encode()}
	if requests.Applicants, err = listApplicants(held, registry, stored, r.getTime()); err != nil {
		return Requests{}, err
	}
	ledger, _ := invitation.ReadLedger(registry) // listApplicants has read it.
	for _, applicant := range requests.Applicants {
		delete(stored.Invitations, applicant.Request.Invitation.ID)
	}
	for id := range stored.Invitations {
		if ledger.CheckOpen(id, r.getTime()) == nil {
			requests.UnansweredCount++
		}
	}
	return requests, nil
}
