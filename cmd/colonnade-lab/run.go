package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/lab/runner"
	"github.com/cobalt-relay/colonnade/internal/lab/worker"
	"github.com/cobalt-relay/colonnade/internal/node"
)

const workerCommandName = "worker"

func newWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    workerCommandName,
		Short:  "Run one node for the process that started it",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return worker.Run(command.Context(), command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr())
		},
	}
}

// addRunnerFlags returns options that completeOptions must complete.
func addRunnerFlags(command *cobra.Command, launchRate float64) *runner.Options {
	options, flags := &runner.Options{}, command.Flags()
	if cacheRoot, err := os.UserCacheDir(); err == nil {
		options.CacheDirectory = filepath.Join(cacheRoot, "colonnade-lab")
	}
	flags.StringVar(&options.CacheDirectory, "cache-dir", options.CacheDirectory, "keep KZG-encoded rows in `DIR` across runs")
	flags.StringVar(&options.LogLevel, "log-level", "info", "log level of the nodes: debug, info, warn or error")
	flags.StringVar(&options.ProfiledNode, "profile", "", "write a CPU profile of the live rounds of `NODE`, such as member-0, to --dir")
	flags.IntVar(&options.MemberProcessorCount, "member-threads", 0, "GOMAXPROCS of the members; 1 saves CPU in dense runs (default: as in the product)")
	flags.BoolVar(&options.IsDirectoryPreloaded, "preload-directory", false, "give every node all records before it starts, which skips discovery")
	flags.Float64Var(&options.LaunchRate, "launch-rate", launchRate, "nodes launched per second beyond 8 per core; 0 launches all at once")
	return options
}

func completeOptions(command *cobra.Command, options *runner.Options) error {
	config := node.DefaultConfig()
	config.LogLevel = options.LogLevel
	if err := config.Validate(); err != nil {
		return cli.NewUsageError("%w", err)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	options.WorkerCommand, options.Progress = []string{executable, workerCommandName}, command.ErrOrStderr()
	return nil
}

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run SCENARIO_FILE",
		Short: "Run a scenario with one real process per node on this machine",
		Args:  cobra.ExactArgs(1),
	}
	plans, outputs, options := addPlanFlags(command), addOutputFlags(command), addRunnerFlags(command, float64(runtime.NumCPU())/4)
	command.Flags().StringVar(&options.Directory, "dir", "", "keep data directories, logs and the history in `DIR` (default: a temporary one, kept only after a failure)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, err := plans.loadPlan(command, arguments[0])
		if err != nil {
			return err
		}
		if err := completeOptions(command, options); err != nil {
			return err
		}
		isTemporary := options.Directory == ""
		if isTemporary {
			options.Directory, err = os.MkdirTemp("", "colonnade-lab-")
			if err != nil {
				return err
			}
		}
		sharePath, err := runner.Run(command.Context(), plan, *options)
		if err == nil {
			err = mergeShares(command, outputs, []string{sharePath}, nil)
		}
		switch {
		case isTemporary && (err == nil && options.ProfiledNode == "" || command.Context().Err() != nil):
			return errors.Join(err, os.RemoveAll(options.Directory))
		case isTemporary:
			command.PrintErrf("The history and the nodes' logs are in %s\n", options.Directory)
		}
		return err
	}
	return command
}

const hostDetails = `Nodes launch at --start, by host 0's clock. The warm-up follows after --startup,
and hosts stay up for --linger after the end. A host uses its base UDP port, and the
next two for each of its nodes. Consecutive runs need different values of --seed, or
a late host's nodes join the next network.

Hosts send each other no commands. A trigger fires only on the host that sees its
signal, and times out on the others. Clients read from their own host's nodes, and
the customer submits only to the publishers of host 0.

Shares are synced every second. After a power loss, repeat the command on that host:
its nodes restart on their disks, and 'merge' records a power loss. The nodes of a
lost host count as down from the end of its share. Declare a real partition with
'merge --partition 3,4/START/END'.`

func newHostCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "host SCENARIO_FILE --hosts LIST --index N --start TIME --dir DIR",
		Short: "Run this machine's part of a scenario that is spread over several machines",
		Long: "Run this machine's part of a scenario that is spread over several machines.\n\n" +
			"Give every host the same arguments, apart from --index and the directories, and\n" +
			"collect their shares for 'merge', which needs at least those of the publishers.\n\n" + hostDetails,
		Args: cobra.ExactArgs(1),
	}
	var cluster runner.Cluster
	var hosts []string
	var start string
	plans, options, flags := addPlanFlags(command), addRunnerFlags(command, 0), command.Flags()
	flags.StringSliceVar(&hosts, "hosts", nil, fmt.Sprintf("all hosts in order, comma-separated, each HOST or HOST:BASE_PORT (default port %d)", runner.DefaultBasePort))
	flags.IntVar(&cluster.HostIndex, "index", 0, "index of this host in --hosts, from 0; host 0 runs the publisher")
	flags.IntVar(&cluster.DedicatedCount, "dedicated", 0, "give each of the first `N` nodes (the publisher, then the full-custody nodes) its own host")
	flags.StringVar(&start, "start", "", "`TIME` at which all hosts launch their nodes, in Unix seconds or RFC 3339")
	flags.DurationVar(&cluster.StartupTime, "startup", time.Minute, "time from --start to the scenario's warm-up")
	flags.DurationVar(&cluster.LingerTime, "linger", time.Minute, "time for the final recoveries after the scenario's end")
	flags.StringVar(&options.Directory, "dir", "", "keep data directories and logs in `DIR`")
	flags.StringVar(&options.ShareDirectory, "share-dir", "", "write this host's share of the history to `DIR` (default: --dir)")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if len(hosts) == 0 || options.Directory == "" || !flags.Changed("index") || start == "" {
			return cli.NewUsageError("--hosts, --index, --start and --dir are required")
		}
		cluster.StartAt, err = parseTime(start)
		if err != nil {
			return cli.NewUsageError("--start: %w", err)
		}
		for _, host := range hosts {
			address, err := runner.ResolveHost(host)
			if err != nil {
				return err
			}
			cluster.Hosts = append(cluster.Hosts, address)
		}
		plan, err := plans.loadPlan(command, arguments[0])
		if err != nil {
			return err
		}
		if err := completeOptions(command, options); err != nil {
			return err
		}
		options.Cluster = &cluster
		sharePath, err := runner.Run(command.Context(), plan, *options)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), sharePath)
		}
		return err
	}
	return command
}

func parseTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds > 0 && seconds < 1e11 {
		return time.UnixMicro(int64(seconds * 1e6)), nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return time.Time{}, fmt.Errorf("%q is neither Unix seconds nor an RFC 3339 time", text)
	}
	return parsed, nil
}
