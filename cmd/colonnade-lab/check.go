package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/lab/checker"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/report"
)

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check HISTORY_FILE",
		Short: "Check the six promises over a recorded history",
		Args:  cobra.ExactArgs(1),
	}
	outputs := addOutputFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		recorded, err := history.Load(arguments[0])
		if err != nil {
			return err
		}
		return outputs.checkHistory(command, recorded)
	}
	return command
}

// checkHistory checks a sorted history and writes the results.
func (f *outputFlags) checkHistory(command *cobra.Command, recorded *history.History) error {
	checked, err := checker.Check(recorded)
	if err != nil {
		return fmt.Errorf("check history: %w", err)
	}
	result := report.Build(recorded, checked.Violations)
	result.SkippedRules = checked.SkippedRules
	return f.writeResults(command, recorded, result)
}
