package daemon

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/node"
)

func TestStalledOutputDropsAndCountsLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		config := node.DefaultConfig()
		config.LogFormat = "json"
		logger, flush := StartQueuedLogger(writer, config)
		logger.Debug("below the level")
		for range 1 + logQueueCapacity + 5 {
			logger.Info("line")
			synctest.Wait()
		}
		go func() {
			flush()
			writer.Close()
		}()
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, 1+logQueueCapacity, strings.Count(string(output), `"msg":"line"`))
		require.Contains(t, string(output), `"dropped_line_count":5`)
		require.NotContains(t, string(output), "below the level")
	})
}
