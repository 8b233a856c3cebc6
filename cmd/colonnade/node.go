package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/daemon"
)

func newNodeCommand() *cobra.Command {
	var dataDirectory string
	command := &cobra.Command{
		Use:   "node --data-dir PATH",
		Short: "Run a member, a full-custody node or the publisher",
		Long: `Run the node that 'colonnade init' created, until SIGINT or SIGTERM.

Settings come from config.toml in the data directory. An environment variable
(COLONNADE_UPLINK_MBIT) overrides the file, and a flag (--uplink-mbit) both.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if dataDirectory == "" {
				return cli.NewUsageError("--data-dir or COLONNADE_DATA_DIR is required")
			}
			// A wrong command line is reported before a wrong data directory.
			if err := new(node.DefaultConfig()).ApplyOverrides(command.Flags(), os.LookupEnv); err != nil {
				return cli.NewUsageError("%w", err)
			}
			config, err := node.LoadConfig(dataDirectory)
			if err != nil {
				return err
			}
			configuredPath := config.NetworkFile
			if err := config.ApplyOverrides(command.Flags(), os.LookupEnv); err != nil {
				return cli.NewUsageError("%w", err)
			}
			logger, flushLog := daemon.StartQueuedLogger(command.ErrOrStderr(), config)
			defer flushLog()
			if config.NetworkFile == configuredPath && node.IsNetworkFileLost(dataDirectory, config) {
				logger.Warn("network_file is missing or empty; using the copy in the data directory", "network_file", configuredPath)
				config.NetworkFile = network.FileName
			}
			running, err := daemon.Open(node.Options{DataDirectory: dataDirectory, Config: config, Logger: logger})
			if err != nil {
				return err
			}
			if err := node.RefreshNetworkFileCopy(vfs.OS, dataDirectory, config); err != nil {
				logger.Warn("cannot add the bootstrap nodes to the data directory's copy of the network file", "error", err)
			}
			running.TuneRuntime()
			return running.Run(command.Context())
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", os.Getenv("COLONNADE_DATA_DIR"), "Data directory.")
	node.AddFlags(command.Flags())
	return command
}
