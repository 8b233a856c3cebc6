package main

import (
	"context"
	"encoding/json"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/lab/join"
)

func newJoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "join DEVNET_DIRECTORY",
		Short: "Measure one node's backfill of a generated chain",
		Long: `Measure one node's backfill of a generated chain.

The devnet must be stopped. The node's store is deleted, and the node runs as a process
behind an emulated link, while new rounds are published. The result is printed as JSON.
The command fails if the node serves or stores anything that the publisher does not have.`,
		Args: cobra.ExactArgs(1),
	}
	var options join.Options
	flags := command.Flags()
	flags.StringVar(&options.NodeName, "node", "member-0", "name of the measured node")
	flags.BoolVar(&options.KeepsStore, "keep-store", false, "start the node with its stored rounds")
	flags.IntVar(&options.GroupCount, "group-count", 0, "raise the node's custody count to `N`, for later runs too")
	flags.IntVar(&options.CoreCount, "cores", 2, "cores of the node's worker pools")
	flags.Float64Var(&options.LinkMbit, "mbit", 25, "rate of the node's link")
	flags.DurationVar(&options.RoundTrip, "round-trip", 60*time.Millisecond, "round trip between any two nodes")
	flags.BoolVar(&options.HasHardDisk, "hard-disk", false, "give the node a disk with 100 IOPS and a 20 ms fsync")
	flags.DurationVar(&options.RestartPeriod, "restart-every", 0, "kill the node after this time, and start it again")
	flags.IntVar(&options.RowCount, "rows", 48, "rows of each new round")
	flags.Float64Var(&options.ReadRate, "reads", 0, "random old columns to read from the node each second")
	flags.DurationVar(&options.MinDuration, "min-duration", 0, "keep measuring new rounds and reads for this long")
	flags.StringVar(&options.ProfilePath, "cpu-profile", "", "write a CPU profile of the node to `FILE`")
	timeout := flags.Duration("timeout", time.Hour, "fail after this time")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.LinkMbit <= 0 || options.ReadRate < 0 {
			return cli.NewUsageError("--mbit is %v and --reads is %v, expected more than 0 and at least 0", options.LinkMbit, options.ReadRate)
		}
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		options.Directory, options.WorkerCommand, options.Progress = arguments[0], []string{executable, workerCommandName}, command.ErrOrStderr()
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		result, err := join.Run(ctx, options)
		if err != nil {
			return err
		}
		return json.NewEncoder(command.OutOrStdout()).Encode(result)
	}
	return command
}
