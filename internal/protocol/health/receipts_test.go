package health_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// The result of GetLag is Observations.SealLag, the only symptom of missing receipts.
func TestSampledRoundWithoutReceiptsStillLagsAfterALaterAcceptance(t *testing.T) {
	var progress health.Progress
	progress.RecordHeader(1, 0, 0)
	progress.RecordHeader(2, time.Minute, 0)
	expected := health.Lag{Round: 1, Duration: time.Hour}
	require.Equal(t, expected, progress.GetLag(time.Hour, 0))
	progress.RecordAcceptance(2)
	knownbug.ExpectFailure(t, "H97", func(t testing.TB) { require.Equal(t, expected, progress.GetLag(time.Hour, 0)) })
}
