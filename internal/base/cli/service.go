package cli

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

const serviceAnnotation = "is_service"

// MarkServices returns commands, which run until a signal. SIGHUP then stops one as SIGTERM does, and it outlives
// the reader of its standard error. By default, both events end a process without a message.
func MarkServices(commands ...*cobra.Command) []*cobra.Command {
	for _, command := range commands {
		command.Annotations = map[string]string{serviceAnnotation: "true"}
	}
	return commands
}

// handleSignals applies MarkServices to command. SIGHUP also cancels a command of LimitShutdown, which then deletes its temporary files.
func handleSignals(command *cobra.Command) (stop func()) {
	if command.Annotations[serviceAnnotation] != "" {
		// The handler stays until the exit, so that the last message cannot change the exit status.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	} else if command.Annotations[limitedShutdownAnnotation] == "" {
		return func() {}
	}
	if signal.Ignored(syscall.SIGHUP) { // As under nohup.
		return func() {}
	}
	ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGHUP)
	command.SetContext(ctx)
	return stop
}
