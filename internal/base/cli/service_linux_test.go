package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestServiceOutlivesTheReaderOfItsLog(t *testing.T) {
	exitStatus, output := runMarkedChild(t, MarkServices, func(context.Context) error {
		reader, writer, err := os.Pipe()
		require.NoError(t, errors.Join(err, reader.Close(), unix.Dup2(int(writer.Fd()), unix.Stderr)))
		_, err = fmt.Fprintln(os.Stderr, "log line")
		fmt.Println(errors.Is(err, syscall.EPIPE))
		return nil
	})
	require.Zero(t, exitStatus)
	require.Equal(t, "true\n", output)
}

func TestHangupStopsAServiceWithACause(t *testing.T) { requireCancellationByHangup(t, MarkServices) }

func TestHangupLetsACommandCleanUp(t *testing.T) { requireCancellationByHangup(t, LimitShutdown) }

func requireCancellationByHangup(t *testing.T, markCommands func(...*cobra.Command) []*cobra.Command) {
	if signal.Ignored(syscall.SIGHUP) { // The child of a test under nohup would ignore the signal too.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	exitStatus, output := runMarkedChild(t, markCommands, func(ctx context.Context) error {
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
		<-ctx.Done()
		fmt.Println(context.Cause(ctx))
		return nil
	})
	require.Zero(t, exitStatus)
	require.Contains(t, output, "hangup")
}
