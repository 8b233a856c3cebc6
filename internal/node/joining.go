package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/invitation"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/joining"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

// JoinRequestFileName is the request for admission in a data directory.
const JoinRequestFileName = "join-request"

const (
	// memberCheckInterval is how often a member checks that it is still registered.
	memberCheckInterval = time.Minute
	// failureRetryInterval follows an attempt that has dialed every bootstrap node in vain.
	failureRetryInterval = 15 * time.Second
)

// WriteJoinRequest durably stores the request that a node repeats until it is registered. A running node reads it too.
func WriteJoinRequest(dataDirectory string, request invitation.Request) error {
	text, _ := request.MarshalText() // It never fails.
	return vfs.WriteFile(vfs.OS, filepath.Join(dataDirectory, JoinRequestFileName), append(text, '\n'))
}

// requestAdmission repeats the stored request while the registry lacks this node, until ctx ends.
// The file stays after an admission, because a later registry may replace an unconfirmed one.
func (n *Node) requestAdmission(ctx context.Context) {
	for {
		delay, problem := memberCheckInterval, (*health.Problem)(nil)
		if !n.isMember(n.config.NodeID) {
			delay, problem = n.submitJoinRequest(ctx)
		}
		n.admissionProblem.Store(problem)
		if !sleep.For(ctx, delay-rand.N(delay/4)) {
			return
		}
	}
}

func (n *Node) isAwaitingAdmission() bool {
	return n.admissionProblem.Load() != nil && !n.isMember(n.config.NodeID)
}

// submitJoinRequest returns the time until the next attempt, and what the node awaits. That is nil without a request.
func (n *Node) submitJoinRequest(ctx context.Context) (time.Duration, *health.Problem) {
	request, err := n.readJoinRequest()
	if errors.Is(err, fs.ErrNotExist) {
		return joining.MinRepeatInterval, nil
	} else if err != nil {
		return joining.MinRepeatInterval, new(health.InvitationUnusable.NewProblem("This node is not in the registry, and cannot ask for admission: %v.", err))
	}
	expiry := request.Invitation.ID.GetExpiry().Format(time.RFC3339)
	n.admissionProblem.CompareAndSwap(nil, new(health.AwaitingAdmission.NewProblem("This node is sending its request for admission. Its code expires at %s.", expiry)))
	holderCount, interval, err := remote.SubmitJoinRequest(ctx, n.GetNetwork(), request, n.config.PrivateKey)
	if err != nil {
		return failureRetryInterval, new(health.AwaitingAdmission.NewProblem("No bootstrap node holds this node's request for admission: %v. Its code expires at %s.", err, expiry).
			WithRemedy("Leave the node running, because it repeats the request. If this lasts, check the link and tell the cooperative."))
	}
	return min(interval, joining.MaxRepeatInterval), new(health.AwaitingAdmission.NewProblem(
		"This node waits for the cooperative's next 'colonnade registry admit'. Bootstrap nodes that hold its request: %d. Its code expires at %s.", holderCount, expiry))
}

// readJoinRequest fails unless the stored request can admit this node.
func (n *Node) readJoinRequest() (request invitation.Request, _ error) {
	path := filepath.Join(n.DataDirectory, JoinRequestFileName)
	text, err := os.ReadFile(path)
	if err != nil {
		return request, err
	}
	if err := request.UnmarshalText(bytes.TrimSpace(text)); err != nil {
		return request, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if request.GetNodeID() != n.config.NodeID {
		return request, fmt.Errorf("%s is the request of node %s", path, request.GetNodeID())
	}
	if err := request.Verify(n.GetNetwork()); err != nil {
		return request, err
	}
	ledger, err := invitation.ReadLedger(n.registry.Load())
	if err != nil {
		return request, err
	}
	return request, ledger.CheckOpen(request.Invitation.ID, n.Now())
}
