package tokens_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing/publishingtest"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

const (
	operatorSecret = "operator"
	requestTimeout = 3 * protocoltest.Interval
	// failoverTimeout allows for a lease, an election and a term that is passed on.
	failoverTimeout = 10 * protocoltest.Interval
)

var errUnanswered = errors.New("the request is not answered yet")

// host is a publisher of a simulated network. In these tests, the secret of a customer's token is its name.
type host struct {
	*engine.Node
	t       *testing.T
	network *protocoltest.Network
}

// startNetwork returns the active publisher of five voters, one of which has full custody. Its token file has operatorSecret.
func startNetwork(t *testing.T) *host {
	return startPublisher(t, protocoltest.NewNetwork(t, 4, 1))
}

func startPublisher(t *testing.T, network *protocoltest.Network) *host {
	network.Run(time.Millisecond)
	h := &host{Node: network.Publisher, t: t, network: network}
	h.openQueue(operatorSecret)
	h.waitUntilReady()
	return h
}

func (h *host) listVoters() []*engine.Node {
	return slices.Concat(h.network.FullNodes, h.network.Members)
}

func (h *host) newCredential(secret string) tokens.Credential {
	return tokens.NewCredential(h.network.GetParameters().NetworkID, secret)
}

func (h *host) openQueue(ownSecret string) {
	opened := publishingtest.NewSpool().Open()
	if opened.Encoder = (engine.Encoder{}); ownSecret != "" {
		opened.OwnToken = h.newCredential(ownSecret)
	}
	h.Inject(opened)
}

func (h *host) restartWithDisk(disk *storetest.Memory, ownSecret string) {
	protocoltest.RestartWithDisk(h.Node, disk)
	h.openQueue(ownSecret)
}

func (h *host) startStandby(ownSecret string) *host {
	standby := &host{Node: h.network.StartStandby().Node, t: h.t, network: h.network}
	standby.openQueue(ownSecret)
	h.network.Run(protocoltest.Interval)
	return standby
}

func (h *host) isReady() bool {
	return h.Machine != nil && h.Machine.Tokens.IsReady() && h.Machine.Tokens.GetTable().HasOperator()
}

func (h *host) waitUntilReady() {
	h.t.Helper()
	if !h.network.RunUntil(failoverTimeout, h.isReady) {
		h.t.Fatalf("the publisher has no term with tokens: %v", h.Machine.CollectProblems())
	}
}

// confirmLaunch waits until the publisher asks for a launch, and confirms it.
func (h *host) confirmLaunch() {
	require.True(h.t, h.network.RunUntil(failoverTimeout, func() bool { return h.Machine != nil && h.Machine.Candidate.GetStatus().PendingLaunch != nil }))
	h.Inject(election.LaunchConfirmed{OnFinished: func(err error) { require.NoError(h.t, err) }})
}

// startChange returns errUnanswered until the answer.
func (h *host) startChange(change tokens.Change) *error {
	result := new(errUnanswered)
	h.Inject(tokens.ChangeRequested{Change: change, Timeout: requestTimeout, OnFinished: func(err error) { *result = err }})
	return result
}

// applyChange returns at the instant of the answer.
func (h *host) applyChange(change tokens.Change) error {
	result := h.startChange(change)
	h.network.RunUntil(2*requestTimeout, func() bool { return !errors.Is(*result, errUnanswered) })
	return *result
}

func (h *host) newCreation(name string) tokens.Change {
	return tokens.Change{Name: name, Hash: tokens.HashSecret(name), Requester: h.newCredential(operatorSecret)}
}

func (h *host) newRevocation(name string) tokens.Change {
	return tokens.Change{Name: name, Requester: h.newCredential(operatorSecret)}
}

func (h *host) createTokens(names ...string) {
	h.t.Helper()
	for _, name := range names {
		require.NoError(h.t, h.applyChange(h.newCreation(name)))
	}
}

func (h *host) revokeToken(name string) {
	h.t.Helper()
	require.NoError(h.t, h.applyChange(h.newRevocation(name)))
}

// replaceOperatorToken returns the secret that replaces secret.
func (h *host) replaceOperatorToken(secret string) string {
	h.t.Helper()
	derived := protocoltest.CollectNotices[tokens.OperatorTokenDerived](h.Node)
	require.NoError(h.t, h.applyChange(tokens.Change{Name: "default", Salt: tokens.Salt{1}, Requester: h.newCredential(secret)}))
	return (*derived)[0].Secret
}

func (h *host) checkToken(secret string) error {
	_, err := h.Machine.Publishing.FindToken(&publishing.TokenQuery{Credential: h.newCredential(secret)})
	return err
}

// requireTokens checks the answers of the active publisher, from the instant at which it is ready.
func (h *host) requireTokens(expected map[string]error) {
	h.t.Helper()
	h.waitUntilReady()
	for secret, expectedError := range expected {
		_, err := h.Machine.Tokens.GetTable().FindToken(h.newCredential(secret))
		require.ErrorIs(h.t, err, expectedError, secret)
		require.Equal(h.t, expectedError == nil, h.checkToken(secret) == nil, secret)
	}
}

// applyUpdate signs change, and gives it to the running nodes.
func (h *host) applyUpdate(change networkfile.Change) {
	require.NoError(h.t, h.network.SignUpdate(change))
	for _, node := range h.network.Nodes {
		if node.IsRunning() {
			node.Machine.SetNetwork(h.network.GetNetworkFile())
		}
	}
	h.network.Run(time.Second)
}

// newBase returns an update that continues from the publisher's newest checkpoint.
func (h *host) newBase() networkfile.Change {
	require.True(h.t, h.network.RunUntil(failoverTimeout, func() bool {
		newest := h.Machine.NewestHeader
		return newest != nil && newest.ID == h.Machine.Proof.Checkpoint.Round
	}))
	return networkfile.Change{HasBase: true, BaseHeader: h.Machine.NewestHeader.Encode(), BaseCheckpoint: h.Machine.Proof.Checkpoint.EncodeContents()}
}

func (h *host) listProblemCodes() (codes []string) {
	for _, problem := range h.Machine.Tokens.ListProblems() {
		codes = append(codes, string(problem.Code))
	}
	return codes
}
