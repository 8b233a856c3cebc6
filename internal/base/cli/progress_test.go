package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProgressLine(t *testing.T) {
	progress := &Progress{Label: "Uploading", WaitingLabel: "waiting"}
	_, err := progress.Write(make([]byte, 2_000_000))
	require.NoError(t, err)
	require.Equal(t, "Uploading 2.0 MB, 1.0 MB/s", progress.formatLine(2*time.Second))
	progress.TotalBytes = 8_000_000
	require.Equal(t, "Uploading [======                  ]  25% 2.0 MB of 8.0 MB, 1.0 MB/s", progress.formatLine(2*time.Second))
	progress.MarkTransferred()
	require.Equal(t, "Uploading 2.0 MB: waiting (3s)", progress.formatLine(3*time.Second))
}
