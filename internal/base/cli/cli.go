// Package cli holds what the commands share: exit statuses, signals and JSON output.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

const (
	exitFailure     = 1
	exitUsage       = 2
	exitUnconfirmed = 3
)

// UsageError marks an error in the command line, which exits with status 2.
type UsageError struct{ error }

// NewUsageError formats a UsageError.
func NewUsageError(format string, arguments ...any) error {
	return UsageError{fmt.Errorf(format, arguments...)}
}

// UnconfirmedError marks a result that is usable but rests on silent nodes, which exits with status 3.
type UnconfirmedError struct{ error }

// NewUnconfirmedError formats an UnconfirmedError.
func NewUnconfirmedError(format string, arguments ...any) error {
	return UnconfirmedError{fmt.Errorf(format, arguments...)}
}

// Execute runs root with a context that SIGINT and SIGTERM cancel, and returns
// the exit status. An error raised before a command's RunE is wrong usage.
func Execute(root *cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	hasStarted := false
	markStart(root, &hasStarted)
	useDecimalIntegers(root)
	root.SilenceErrors, root.SilenceUsage = true, true
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	root.PrintErrf("%s: %v\n", root.Name(), err)
	if !hasStarted || errors.As(err, new(UsageError)) {
		root.PrintErrf("Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	if errors.As(err, new(UnconfirmedError)) {
		return exitUnconfirmed
	}
	return exitFailure
}

func markStart(command *cobra.Command, hasStarted *bool) {
	run := command.RunE
	if run == nil {
		run = rejectMissingSubcommand
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := checkTildes(command.Flags()); err != nil {
			return err
		}
		*hasStarted = true
		defer handleSignals(command)()
		defer enforceShutdownLimit(command)()
		return run(command, arguments)
	}
	for _, child := range command.Commands() {
		markStart(child, hasStarted)
	}
}

func rejectMissingSubcommand(command *cobra.Command, arguments []string) error {
	if len(arguments) > 0 {
		return NewUsageError("unknown command %q for %q", arguments[0], command.CommandPath())
	}
	command.PrintErr(command.UsageString())
	return NewUsageError("%q needs a command", command.CommandPath())
}

// WriteJSON writes value as indented JSON and a newline.
func WriteJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
