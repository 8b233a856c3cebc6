package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

const childVariable = "COLONNADE_TEST_IS_CHILD"

// runChild runs a command in a process of its own, and returns the exit status and the output.
func runChild(t *testing.T, run func(context.Context) error) (int, string) {
	return runMarkedChild(t, LimitShutdown, run)
}

func runMarkedChild(t *testing.T, markCommands func(...*cobra.Command) []*cobra.Command, run func(context.Context) error) (int, string) {
	if os.Getenv(childVariable) != "" {
		command := &cobra.Command{Use: "child", RunE: func(command *cobra.Command, _ []string) error { return run(command.Context()) }}
		command.SetArgs([]string{})
		markCommands(command)
		os.Exit(Execute(command))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, _ := child.CombinedOutput()
	return child.ProcessState.ExitCode(), string(output)
}

func TestSignalEndsACommandThatWaitsForAPipe(t *testing.T) {
	exitStatus, output := runChild(t, func(context.Context) error {
		input, unused, err := os.Pipe()
		require.NoError(t, errors.Join(err, syscall.Kill(os.Getpid(), syscall.SIGTERM)))
		defer unused.Close()
		_, err = io.ReadAll(input)
		return err
	})
	require.Equal(t, exitFailure, exitStatus)
	require.Empty(t, output)
}

// interruptedProducer ends as the standard input of a pipeline does on SIGINT.
type interruptedProducer struct{}

func (interruptedProducer) Read([]byte) (int, error) {
	return 0, cmp.Or(syscall.Kill(os.Getpid(), syscall.SIGINT), io.EOF)
}

func TestInputOfACrashedProducerIsNotComplete(t *testing.T) {
	producer := exec.CommandContext(t.Context(), "sh", "-c", "printf part; kill -KILL $$")
	input, err := producer.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, producer.Start())
	data, readErr := io.ReadAll(NewPipeReader(t.Context(), input))
	require.Error(t, producer.Wait())
	require.Equal(t, "part", string(data))
	knownbug.ExpectFailure(t, "W7", func(t testing.TB) { require.Error(t, readErr) })
}

func TestInputThatASignalEndsIsNotComplete(t *testing.T) {
	for range 5 {
		exitStatus, output := runChild(t, func(ctx context.Context) error {
			if _, err := io.ReadAll(NewPipeReader(ctx, strings.NewReader("complete"))); err == nil {
				fmt.Println("complete")
			}
			_, err := io.ReadAll(NewPipeReader(ctx, interruptedProducer{}))
			return err
		})
		require.Equal(t, exitFailure, exitStatus)
		require.Contains(t, output, "complete\nchild: ")
	}
}
