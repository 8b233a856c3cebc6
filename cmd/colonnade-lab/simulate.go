package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator"
)

func newSimulateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "simulate SCENARIO_FILE",
		Short: "Run a scenario on the real protocol code in virtual time",
		Long: `Run a scenario on the real protocol code in virtual time.

A trace follows the summary, and is under "simulation" in the JSON report. It covers
the honest nodes that no fault hit: the time at which a member passes each stage,
traffic and CPU time by role, and messages by type.

In a chunk's path, "held by its sender" is the time from its arrival there until it is
sent on. "In transit" includes congestion control, both link queues and retransmission.
"After the last chunk" is verification and the fsync.`,
		Args: cobra.ExactArgs(1),
	}
	var options simulator.Options
	plans, outputs, flags := addPlanFlags(command), addOutputFlags(command), command.Flags()
	flags.IntVar(&options.WorkerCount, "workers", 0, "cores to use, which does not affect the result (default: all)")
	flags.IntVar(&options.TimelineCount, "timelines", 0, "list every chunk of `N` slow members, from the slowest to the 99th percentile")
	flags.Uint64Var(&options.TraceRound, "trace-round", 0, "restrict the stages and timelines to round `NUMBER` (default: all live rounds)")
	addHostFlags(command, &options.Hosts)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, err := plans.loadPlan(command, arguments[0])
		if err != nil {
			return err
		}
		options.Progress = command.ErrOrStderr()
		simulator.TuneRuntime()
		result, err := simulator.Run(command.Context(), plan, options)
		if errors.Is(err, simulator.ErrGossipsub) || errors.Is(err, simulator.ErrInvalidHosts) {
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

// addHostFlags adds the flags that describe the machines of a real run.
func addHostFlags(command *cobra.Command, layout *simulator.HostLayout) {
	flags := command.Flags()
	flags.IntVar(&layout.Count, "host-count", 0, "run the nodes on `N` shared hosts, placed as by 'host' (default: a machine for each node)")
	flags.IntVar(&layout.CoreCount, "host-cores", 0, "cores of each host; required with --host-count")
	flags.IntVar(&layout.DedicatedCount, "dedicated", 0, "give each of the first `N` nodes a host to itself")
	flags.Float64Var(&layout.Slowdown, "host-slowdown", 0, "a host's CPU time for the same work, relative to the modeled costs (default 1)")
	flags.Float64Var(&layout.SlowdownDeviation, "host-deviation", 0, "standard deviation of the logarithm of the hosts' slowdowns")
	flags.DurationVar(&layout.Delay, "host-delay", 0, "one-way delay that the real network adds between hosts")
	flags.DurationVar(&layout.TunnelCPU, "tunnel-cpu", 0, "CPU time of a single-threaded tunnel for each datagram that a host sends or receives")
	flags.BoolVar(&layout.HasSingleThreadedMembers, "single-threaded-members", false, "limit each member to one core, like 'run --member-threads 1'")
}
