package cli

import (
	"cmp"
	"context"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
)

const (
	limitedShutdownAnnotation = "has_limited_shutdown"
	// shutdownTimeout is the time that LimitShutdown leaves a command to return.
	shutdownTimeout = 3 * time.Second
	// cancellationDelay covers the time from a signal's delivery to the cancellation of the context.
	cancellationDelay = 100 * time.Millisecond
)

// LimitShutdown makes the process exit if one of commands is still running shutdownTimeout
// after a signal, and returns them. No context ends a read or a write of an inherited pipe.
func LimitShutdown(commands ...*cobra.Command) []*cobra.Command {
	for _, command := range commands {
		command.Annotations = map[string]string{limitedShutdownAnnotation: "true"}
		LimitShutdown(command.Commands()...)
	}
	return commands
}

// enforceShutdownLimit exits without a message, because standard error may be the pipe that is full.
func enforceShutdownLimit(command *cobra.Command) (stop func() bool) {
	return context.AfterFunc(command.Context(), func() {
		if command.Annotations[limitedShutdownAnnotation] != "" {
			time.Sleep(shutdownTimeout)
			os.Exit(exitFailure)
		}
	})
}

// NewPipeReader returns a reader that ends with the error of ctx, the context of Execute, instead
// of io.EOF if a signal arrived first. Ctrl-C also kills a pipe's writer, whose data then looks complete.
func NewPipeReader(ctx context.Context, pipe io.Reader) io.Reader {
	return io.MultiReader(pipe, pipeEnd{ctx})
}

type pipeEnd struct{ ctx context.Context }

func (e pipeEnd) Read([]byte) (int, error) {
	waitForPendingSignals(e.ctx)
	time.Sleep(cancellationDelay)
	return 0, cmp.Or(e.ctx.Err(), io.EOF)
}
