package client

import (
	"context"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// maxQueuedEntryCount entries make ListData and FollowData read their data before they list further rounds.
const maxQueuedEntryCount = 4096

// FetchAll calls visit with the verified bytes of each of references, in order. visit may keep them. For many small
// entries in the order of a list, it is much faster than Fetch. It holds each entry in memory whole.
func (c *Client) FetchAll(ctx context.Context, references []Reference, visit func(index int, data []byte) error) error {
	values := make([]round.Reference, len(references))
	for index, reference := range references {
		values[index] = reference.value
	}
	var received []byte
	return c.source.FetchAll(ctx, values, func(index int, data []byte) error {
		if received = append(received, data...); int64(len(received)) < values[index].Length {
			return nil
		}
		complete := received
		received = nil
		return visit(index, complete)
	})
}

// ListData is List that also passes each entry's bytes, as FetchAll does. If those are
// unavailable, it fails, unless options.OnLost is set and the members claim too few columns of their round.
func (c *Client) ListData(ctx context.Context, namespace string, options ListOptions, visit func(Entry, []byte) error) (nextRound uint64, err error) {
	return c.newList(namespace, options, true, visit).listOnce(ctx)
}

// FollowData is Follow that also passes each entry's bytes, as FetchAll does.
func (c *Client) FollowData(ctx context.Context, namespace string, options ListOptions, visit func(Entry, []byte) error) error {
	return c.newList(namespace, options, true, visit).followRounds(ctx)
}
