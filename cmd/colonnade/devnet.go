package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
)

func newDevnetCommand() *cobra.Command {
	var options devnet.Options
	var isJSON bool
	retention := network.Duration{Duration: network.DefaultRetention}
	command := &cobra.Command{
		Use:   "devnet",
		Short: "Run a local network and show each round's confirmation",
		Long: `Run a publisher, full-custody nodes and members on loopback, one process each.

When all nodes are ready, DIR/devnet.json lists their APIs, tokens and commands.
A node that dies is not restarted. The same --dir resumes the same network.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Layout.Retention, options.Layout.MaxRows = retention.Duration, cmp.Or(options.Layout.MaxRows, max(network.DefaultMaxRows, options.RowCount))
			if err := adoptExistingLayout(command, &options); err != nil {
				return err
			}
			if err := options.Validate(); err != nil {
				return cli.NewUsageError("%w", err)
			}
			return runDevnet(command, options, isJSON)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "directory of the network (default: a temporary one, deleted on exit)")
	flags.IntVar(&options.Layout.MemberCount, "members", 24, "number of members, with 8 columns each")
	flags.IntVar(&options.Layout.FullCount, "full", 2, "number of full-custody nodes besides the publisher")
	flags.BoolVar(&options.Layout.HasStandby, "standby", false, "also run a standby publisher, which takes over if the publisher stops")
	flags.DurationVar(&options.Layout.Interval, "round-interval", network.DefaultInterval, "time between rounds")
	flags.TextVar(&retention, "retention", retention, "retention window, such as 10m or 18d")
	flags.StringVar(&options.Layout.Scheme, "scheme", network.DefaultScheme, "commitment scheme: kzg or sha256")
	flags.IntVar(&options.RowCount, "blobs", 2, "random rows published in each round; 0 leaves publishing to you")
	flags.IntVar(&options.Layout.MaxRows, "max-blobs", 0, "largest row count of a round (default: 48, or --blobs if that is more)")
	flags.IntVar(&options.RoundCount, "rounds", 0, "stop after this many rounds, with status 0 only if every node accepted each")
	flags.StringVar((*string)(&options.Dissemination), "dissemination", "", "dissemination design: gossipsub, pull or forest (default: each node's configuration)")
	flags.BoolVar(&isJSON, "json", false, "print each round as one line of JSON")
	return command
}

// adoptExistingLayout makes options resume the network in their directory, if
// there is one and no flag contradicts it.
func adoptExistingLayout(command *cobra.Command, options *devnet.Options) error {
	if options.Directory == "" {
		return nil
	}
	existing, err := devnet.LoadLayout(options.Directory)
	if existing == nil {
		return err
	}
	for _, setting := range []struct {
		flag                string
		requested, existing any
	}{
		{"members", options.Layout.MemberCount, existing.MemberCount},
		{"full", options.Layout.FullCount, existing.FullCount},
		{"standby", options.Layout.HasStandby, existing.HasStandby},
		{"round-interval", options.Layout.Interval, existing.Interval},
		{"retention", options.Layout.Retention, existing.Retention},
		{"max-blobs", options.Layout.MaxRows, existing.MaxRows},
		{"scheme", options.Layout.Scheme, existing.Scheme},
	} {
		if command.Flags().Changed(setting.flag) && setting.requested != setting.existing {
			return cli.NewUsageError("--%s is %v, but the network in %s was created with %v", setting.flag, setting.requested, options.Directory, setting.existing)
		}
	}
	options.Layout = *existing
	return nil
}

func runDevnet(command *cobra.Command, options devnet.Options, isJSON bool) (err error) {
	options.Executable, err = os.Executable()
	if err != nil {
		return err
	}
	options.Progress = command.ErrOrStderr()
	options.OnRound = func(report devnet.RoundReport) error {
		if isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(report)
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), time.Now().Format(time.TimeOnly), report)
		return err
	}
	if options.Directory != "" {
		return devnet.Run(command.Context(), options)
	}
	options.Directory, err = os.MkdirTemp("", "colonnade-devnet-")
	if err != nil {
		return err
	}
	if err = devnet.Run(command.Context(), options); err != nil && command.Context().Err() == nil {
		return fmt.Errorf("%w\nThe nodes' logs are kept in %s", err, options.Directory)
	}
	return errors.Join(err, os.RemoveAll(options.Directory))
}
