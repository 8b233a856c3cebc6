package fetch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestFullDownlinkAdmitsOneRequestForDueCustody(t *testing.T) {
	config := &core.Config{}
	config.Interval = 12 * time.Second
	context := core.NewContext(config, core.InitialState{Directory: membership.NewDirectory(nil)})
	context.Now = time.Second
	context.Link.MarkDownlinkFull(time.Minute)
	w := window{context: context}
	require.LessOrEqual(t, w.getDelay(PriorityDue), time.Duration(0))
	require.Positive(t, w.getDelay(PriorityRecent))
	w.charge(PriorityDue, 12_000, 100*time.Millisecond)
	context.Now += time.Second
	require.Positive(t, w.getDelay(PriorityDue))
}
