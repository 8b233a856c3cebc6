package retention

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

func TestPostdatedRoundWithoutAStorageTimeGetsOneBeforeItIsPruned(t *testing.T) {
	now := time.Unix(1e9, 0)
	job := &pruneJob{ages: ages{}.addPostdated(1), oldest: 1, cutoff: now.Add(-time.Hour), postdatedLimit: now, now: now}
	stored := store.Round{Number: 1, Variants: []store.Variant{{ReleasedAt: now.Add(time.Hour)}}}
	require.EqualValues(t, 1, job.findBound([]store.Round{stored}, 1))
	require.Equal(t, []round.Number{1}, job.postdated)
}
