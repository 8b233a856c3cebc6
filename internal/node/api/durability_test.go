package api_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
	"github.com/cobalt-relay/colonnade/internal/web/readapi"
)

const largeMemberIndex = 2

// messageDropper discards the received messages with typeName while isEnabled is set.
type messageDropper struct {
	*protocol.Machine
	typeName  string
	isEnabled *atomic.Bool
}

func (d messageDropper) Step(clock core.Clock, event core.Event) []core.Action {
	if received, isMessage := event.(core.MessageReceived); isMessage && d.isEnabled.Load() && wire.GetTypeName(received.Message) == d.typeName {
		event = core.TimerExpired{}
	}
	return d.Machine.Step(clock, event)
}

func TestSubmissionSucceedsOnlyOnceTheMembersThatCoverTheColumnsHoldIt(t *testing.T) {
	t.Parallel()
	const publisherIndex, fullIndex, largeIndex = 0, 1, 2
	for name, test := range map[string]struct {
		// dropped is nil if the large member stops instead.
		dropped           wire.Message
		restartsPublisher bool
	}{
		"columns":                  {},
		"columns after a new term": {restartsPublisher: true},
		"certificate":              {dropped: &wire.CertificatePush{}},
		"checkpoint":               {dropped: &wire.CheckpointPush{}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			memnet.Test(t, func(t *testing.T) {
				network := devnettest.Create(t, 1, 4)
				var isDropping atomic.Bool
				var stops []func()
				for index := range network.Nodes {
					options := network.GetOptions(index)
					if test.dropped != nil && index >= largeIndex {
						options.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
							return messageDropper{machine, wire.GetTypeName(test.dropped), &isDropping}
						}
					}
					_, stop := network.StartNode(options)
					stops = append(stops, stop)
				}
				publisher, large := network.Nodes[publisherIndex], network.Nodes[largeIndex]
				network.Publish(1)
				devnettest.WaitUntil(t, "the members cover the columns", func() bool {
					sendRequest(t, large, http.MethodPut, "/v1/custody", `{"group_count": 127}`, getAuthorization(t, large)...)
					_, publication := network.Publish(1)
					return !publication.IsDurabilityReduced
				})
				headers := append(getAuthorization(t, publisher), "Idempotency-Key", "key")
				const path = "/v1/data?namespace=entry"

				if isDropping.Store(true); test.dropped == nil {
					stops[largeIndex]()
				}
				requireRefusal(t, "503 reduced_durability", publisher, "POST", path, "entry", headers...)
				if test.restartsPublisher {
					stops[publisherIndex]()
					_, stops[publisherIndex] = network.StartNode(network.GetOptions(publisherIndex))
					devnettest.WaitUntil(t, "the publisher has a term", func() bool { return publisher.IsActivePublisher(t.Context()) })
				}
				statusCode, refusal := sendRequest(t, publisher, "POST", path, "entry", headers...)
				require.Equal(t, http.StatusServiceUnavailable, statusCode, "%s", refusal)
				if !test.restartsPublisher {
					require.True(t, health.HasProblem(requireReply[node.Status](t, publisher, "GET", "/v1/node", "").Problems, health.NotAcknowledging.Code))
				}

				if isDropping.Store(false); test.dropped == nil {
					network.StartNode(network.GetOptions(largeIndex))
				}
				publication := requireReply[api.Publication](t, publisher, "POST", path, "entry", headers...)
				require.False(t, publication.IsDurabilityReduced)
				require.Contains(t, string(refusal), publication.Reference)
				stops[publisherIndex]()
				stops[fullIndex]()
				reader := network.Nodes[len(network.Nodes)-1]
				_, data := sendRequest(t, reader, "GET", "/v1/data/"+publication.Reference, "")
				require.Equal(t, "entry", string(data))
				statusCode, document := sendRequest(t, reader, "GET", "/v1/data/"+publication.Reference+"/certificates", "")
				require.Equal(t, http.StatusOK, statusCode, "%s", document)
				require.Len(t, requireReply[readapi.Page](t, reader, "GET", "/v1/namespaces/entry/entries", "").Entries, 1)
			})
		})
	}
}

// startWithLargeMember starts a network whose ordinary members can hold a round only with one that has groupCount columns.
func startWithLargeMember(t *testing.T, groupCount int) (network *devnettest.Network, stopLargeMember func()) {
	network = devnettest.Create(t, 1, 4)
	stops := network.StartAll()
	large := network.Nodes[largeMemberIndex]
	network.Publish(1)
	devnettest.WaitUntil(t, "the members cover enough columns for a recovery", func() bool {
		sendRequest(t, large, http.MethodPut, "/v1/custody", fmt.Sprintf(`{"group_count": %d}`, groupCount), getAuthorization(t, large)...)
		_, publication := network.Publish(1)
		return !publication.IsDurabilityReduced
	})
	return network, stops[largeMemberIndex]
}

func submitWithoutLargeMember(t *testing.T, groupCount int) (statusCode int, reply []byte) {
	network, stopLargeMember := startWithLargeMember(t, groupCount)
	stopLargeMember()
	return sendRequest(t, network.Nodes[0], "POST", "/v1/data", "entry", getAuthorization(t, network.Nodes[0])...)
}

func TestSubmissionDoesNotSucceedWithoutAMemberThatCovers112Columns(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		statusCode, reply := submitWithoutLargeMember(t, 112)
		require.Equal(t, http.StatusServiceUnavailable, statusCode, "%s", reply)
	})
}

func TestSubmissionDoesNotSucceedWithoutAMemberThatCoversMostColumns(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		statusCode, reply := submitWithoutLargeMember(t, 80)
		knownbug.ExpectFailure(t, "L721", func(t testing.TB) {
			require.Equal(t, http.StatusServiceUnavailable, statusCode, "%s", reply)
		})
	})
}

func TestSubmissionWaitsForAMemberThatCoversMostColumnsOnceInEachOutage(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network, stopLargeMember := startWithLargeMember(t, 80)
		timeout := publishing.GetTimeout(time.Second)
		publishEntry := func() (isReduced, hasTimedOut bool) {
			startedAt := time.Now() // The time is virtual.
			_, publication := network.Publish(1)
			return publication.IsDurabilityReduced, time.Since(startedAt) >= timeout
		}
		stopLargeMember()
		for _, isTimeoutExpected := range []bool{true, false} {
			isReduced, hasTimedOut := publishEntry()
			require.True(t, isReduced)
			require.Equal(t, isTimeoutExpected, hasTimedOut)
		}
		_, stopLargeMember = network.StartNode(network.GetOptions(largeMemberIndex))
		time.Sleep(timeout)

		stopLargeMember()
		result := make(chan bool, 1)
		go func() {
			isReduced, _ := publishEntry()
			result <- isReduced
		}()
		time.Sleep(timeout / 2)
		network.StartNode(network.GetOptions(largeMemberIndex))
		require.False(t, <-result, "the submission did not wait for the member's restart")
	})
}
