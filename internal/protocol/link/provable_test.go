package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

func TestOneProbeLowersARaisedInitialRateByHalfAtMost(t *testing.T) {
	config := &core.Config{Parameters: round.Parameters{Interval: time.Second, MaxRows: 64}, IsPublisher: true}
	context := core.NewContext(config, core.InitialState{Directory: membership.NewDirectory(nil)})
	scheduler := upload.NewScheduler(context)
	meter, finished := NewMeter(context, scheduler), &probe{context: context, direction: uplink, totalBytes: 1000}
	require.Equal(t, config.GetInitialLinkRate()/2, meter.getLowestProvableRate(finished, true))
	scheduler.SentBytes += finished.totalBytes
	require.Equal(t, config.GetInitialLinkRate(), meter.getLowestProvableRate(finished, true), "the burst shared the uplink with chunks")
}

func TestRetransmittedBurstDoesNotLowerARaisedInitialRate(t *testing.T) {
	current := estimate{probeBytes: 400 << 10, initialRate: 500e6}
	current.addProbe(0, probeResult{dispersion: dispersion{span: 5 * burstTime}, arrivedBytes: 2 << 20})
	require.Zero(t, current.getRate(0))
}
