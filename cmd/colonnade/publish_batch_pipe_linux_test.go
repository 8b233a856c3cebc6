package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterruptedPipeIsNoCompleteEntryOfABatch(t *testing.T) {
	for _, expected := range []error{nil, context.Canceled} {
		output, input, err := os.Pipe()
		require.NoError(t, err)
		_, err = input.WriteString("the first half")
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		entry := newBatchEntry(ctx, fmt.Sprint("/dev/fd/", output.Fd()))
		_, err = entry.Read(make([]byte, 1)) // That opens the pipe while it has a writer.
		require.NoError(t, err)
		if expected != nil {
			cancel()
		}
		require.NoError(t, input.Close())
		_, err = io.ReadAll(entry)
		require.ErrorIs(t, err, expected)
		cancel()
		require.NoError(t, output.Close())
	}
}
