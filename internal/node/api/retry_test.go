package api_test

import (
	"bytes"
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// startWithoutQuorum returns a publisher that has its term, and commits nothing until restoreQuorum is called.
func startWithoutQuorum(t *testing.T) (active devnet.Node, restoreQuorum func()) {
	network := devnettest.Create(t, 1, 0)
	stops := network.StartAll()
	network.Publish(1)
	stops[1]()
	return network.Nodes[0], func() { network.StartNode(network.GetOptions(1)) }
}

func waitForQueuedCount(t *testing.T, active devnet.Node, count int) {
	devnettest.WaitUntil(t, "the submissions are queued", func() bool {
		return requireReply[node.PublisherStatus](t, active, "GET", "/v1/publisher", "").QueuedCount == count
	})
}

func countPublished(t *testing.T, active devnet.Node) int {
	waitForQueuedCount(t, active, 0)
	return requireReply[api.TokenList](t, active, "GET", api.TokensPath, "", getAuthorization(t, active)...).Tokens[0].PublishedCount
}

func TestConcurrentEqualSubmissionsAreEachPublished(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		const submissionCount = 5
		active, restoreQuorum := startWithoutQuorum(t)
		publisher := client.Publisher{URL: active.APIURL, Token: strings.TrimPrefix(getAuthorization(t, active)[1], "Bearer ")}
		var group errgroup.Group
		var published [submissionCount]client.Publication
		for index := range published {
			group.Go(func() (err error) {
				published[index], err = publisher.Submit(t.Context(), bytes.NewReader([]byte("equal")), client.SubmitOptions{})
				return err
			})
		}
		waitForQueuedCount(t, active, submissionCount)
		restoreQuorum()
		require.NoError(t, group.Wait())
		references := map[client.Reference]bool{}
		for _, publication := range published {
			references[publication.Reference] = true
		}
		require.Len(t, references, submissionCount)
		require.Equal(t, 1+submissionCount, countPublished(t, active))
	})
}

func TestRepeatedCallAfterAFailureIsPublishedOnce(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		active, restoreQuorum := startWithoutQuorum(t)
		publisher := client.Publisher{URL: active.APIURL, Token: strings.TrimPrefix(getAuthorization(t, active)[1], "Bearer ")}
		ctx, cancel := context.WithCancel(t.Context())
		var group errgroup.Group
		group.Go(func() error {
			_, err := publisher.Submit(ctx, strings.NewReader("batch"), client.SubmitOptions{})
			return err
		})
		waitForQueuedCount(t, active, 1)
		cancel()
		require.Error(t, group.Wait())
		restoreQuorum()
		devnettest.WaitUntil(t, "the retry is acknowledged", func() bool {
			_, err := publisher.Submit(t.Context(), bytes.NewBufferString("batch"), client.SubmitOptions{})
			return err == nil
		})
		require.Equal(t, 2, countPublished(t, active))
	})
}

func TestEqualBytesAreANewSubmissionAfterAShutdownThatFollowsTheReply(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 0)
		stops := network.StartAll()
		_, first := network.Publish(100)
		stops[0]()
		network.StartNode(network.GetOptions(0))
		_, second := network.Publish(100)
		require.NotEqual(t, first.Reference, second.Reference)
	})
}
