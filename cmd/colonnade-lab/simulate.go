package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/cli"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator"
)

func newSimulateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "simulate SCENARIO_FILE",
		Short: "Run a scenario on the real protocol code in virtual time",
		Args:  cobra.ExactArgs(1),
	}
	var options simulator.Options
	plans, outputs, flags := addPlanFlags(command), addOutputFlags(command), command.Flags()
	flags.IntVar(&options.WorkerCount, "workers", 0, "cores to use, which does not affect the result (default: all)")
	flags.IntVar(&options.TimelineCount, "timelines", 0, "list every chunk of `N` slow members, from the slowest to the 99th percentile")
	flags.Uint64Var(&options.TraceRound, "trace-round", 0, "restrict the stages and timelines to round `NUMBER` (default: all live rounds)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, err := plans.loadPlan(command, arguments[0])
		if err != nil {
			return err
		}
		options.Progress = command.ErrOrStderr()
		result, err := simulator.Run(command.Context(), plan, options)
		if errors.Is(err, simulator.ErrGossipsub) {
			return cli.NewUsageError("%w", err)
		} else if err != nil {
			return err
		}
		err = outputs.writeResults(command, result.History, result.Report)
		if !outputs.isJSON {
			err = errors.Join(err, result.Figures.WriteSummary(command.OutOrStdout()))
		}
		return err
	}
	return command
}
