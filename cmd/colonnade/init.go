package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/base/units"
	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

type initOptions struct {
	dataDirectory                 string
	isCoveringThinColumns, isJSON bool
	// stakeGroupCount is the count that the node's stake will require, or 0 if that is not known.
	stakeGroupCount int
	config          node.Config
}

type initReport struct {
	NodeID        identity.NodeID `json:"node_id"`
	PublicKey     round.Hash      `json:"public_key"`
	DataDirectory string          `json:"data_dir"`
	Columns       []int           `json:"columns"`
	node.Resources
	FreeBytes int64 `json:"free_bytes"`
}

func newInitCommand() *cobra.Command {
	var options *initOptions
	command := &cobra.Command{
		Use:   "init --data-dir PATH --network PATH",
		Short: "Create a data directory and identity",
		Long: `Create a data directory with an identity key, config.toml and a copy of the network
file, and print the node ID, its columns and the resources that it will need. The other
flags set the keys of config.toml. An identity.key that is already in the directory is kept.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.config.ApplyOverrides(command.Flags(), os.LookupEnv); err != nil {
				return cli.NewUsageError("%w", err)
			}
			// An override is always an absolute path, and the default is not.
			if options.dataDirectory == "" || !filepath.IsAbs(options.config.NetworkFile) {
				return cli.NewUsageError("--data-dir and --network are required")
			}
			report, err := options.initializeNode(command.Context())
			if err != nil {
				return err
			}
			if options.isJSON {
				return cli.WriteJSON(command.OutOrStdout(), report)
			}
			return report.writeText(command.OutOrStdout(), "Have the cooperative register the node ID, then run")
		},
	}
	options = addInitFlags(command)
	return command
}

func addInitFlags(command *cobra.Command) *initOptions {
	options, flags := &initOptions{config: node.DefaultConfig()}, command.Flags()
	flags.StringVar(&options.dataDirectory, "data-dir", os.Getenv("COLONNADE_DATA_DIR"), "Data directory.")
	flags.BoolVar(&options.isCoveringThinColumns, "cover-thin-columns", false, "Download the directory and choose an identity that covers the thinnest columns.")
	flags.BoolVar(&options.isJSON, "json", false, "Print JSON.")
	node.AddFlags(flags)
	flags.Lookup("network-file").Usage += " Also --network."
	flags.SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		if name == "network" {
			name = "network-file"
		}
		return pflag.NormalizedName(name)
	})
	return options
}

func (o *initOptions) initializeNode(ctx context.Context) (*initReport, error) {
	file, err := network.Load(o.config.NetworkFile)
	if err != nil {
		return nil, err
	}
	if o.config.PublisherKeyFile != "" {
		if _, err := file.ReadPublisherKey(o.config.PublisherKeyFile); err != nil {
			return nil, err
		}
	}
	key, err := o.prepareIdentity(ctx, file, o.getGroupCount())
	if err != nil {
		return nil, err
	}
	if err := node.CompleteDataDirectory(vfs.OS, o.dataDirectory, o.config, file); err != nil {
		return nil, err
	}
	return o.describeNode(file, key)
}

func (o *initOptions) getGroupCount() int {
	if o.config.PublisherKeyFile != "" {
		return round.ColumnCount
	}
	return max(o.config.GroupCount, o.stakeGroupCount, custody.MinGroupCount)
}

func (o *initOptions) describeNode(file *network.File, key ed25519.PrivateKey) (*initReport, error) {
	codec, err := schemes.New(file.Scheme)
	if err != nil {
		return nil, err
	}
	groupCount := o.getGroupCount()
	report := &initReport{
		NodeID: identity.GetNodeID(key), PublicKey: round.Hash(identity.GetPublicKey(key)), DataDirectory: o.dataDirectory,
		Columns:   custody.GetColumns(identity.GetNodeID(key), groupCount).List(),
		Resources: node.EstimateResources(file.Parameters, codec.ProofBytes(), groupCount, o.config.PublisherKeyFile != ""),
	}
	report.FreeBytes, err = vfs.OS.GetFreeBytes(o.dataDirectory)
	return report, err
}

// prepareIdentity returns a restored key, or else creates one.
func (o *initOptions) prepareIdentity(ctx context.Context, file *network.File, groupCount int) (ed25519.PrivateKey, error) {
	key, err := identity.Load(o.dataDirectory, file.NetworkID)
	if err == nil {
		if _, err := node.LoadConfig(o.dataDirectory); !errors.Is(err, node.ErrNoConfig) {
			return nil, fmt.Errorf("%s is already the data directory of node %s (public key %s); edit its %s to change settings",
				o.dataDirectory, identity.GetNodeID(key), round.Hash(identity.GetPublicKey(key)), node.ConfigFileName)
		}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	createKey := func(seed provision.Seed) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(seed[:]) }
	if o.isCoveringThinColumns {
		coverage, err := downloadCoverage(ctx, file)
		if err != nil {
			return nil, fmt.Errorf("--cover-thin-columns: %w", err)
		}
		createKey = func(seed provision.Seed) ed25519.PrivateKey { return provision.ChooseKey(seed, coverage, groupCount) }
	}
	// The registry commands can then tell the node ID from the public key.
	for key == nil || identity.GetNodeID(key).IsValidPublicKey() {
		var seed provision.Seed
		rand.Read(seed[:])
		key = createKey(seed)
	}
	return key, identity.Create(o.dataDirectory, file.NetworkID, key)
}

// downloadCoverage counts the custodians of each column, also those that are
// registered but have not started yet.
func downloadCoverage(ctx context.Context, file *network.File) (coverage custody.Coverage, err error) {
	isDownloaded := false
	err = remote.VisitBootstrapNodes(ctx, file, func(ctx context.Context, connection remote.Connection) error {
		if isDownloaded {
			return nil
		}
		registry, directory, err := remote.DownloadDirectory(ctx, connection, file)
		for _, member := range registry.ListMembers() {
			if record := directory.GetRecord(member.NodeID); record != nil {
				coverage.Add(record.Columns, 1)
			} else {
				coverage.Add(custody.GetColumns(member.NodeID, custody.GetStakeGroupCount(member.Stake, file.StakePerGroup)), 1)
			}
		}
		isDownloaded = err == nil
		return err
	})
	return coverage, err
}

func (r *initReport) writeText(output io.Writer, nextStep string) error {
	columns, shortage := joinColumns(r.Columns), ""
	if len(r.Columns) == round.ColumnCount {
		columns = "all"
	}
	if r.DiskBytes > r.FreeBytes {
		shortage = ", which is not enough"
	}
	_, err := fmt.Fprintf(output, `Node ID:      %s
Public key:   %s
Columns:      %s
Disk needed:  %s if every round is full (%s free%s)
Traffic:      %s a month or more at full rounds, download and upload together
Memory:       %s
CPU cores:    %d

Back up %s. %s:
  colonnade node --data-dir %s
`, r.NodeID, r.PublicKey, columns, units.FormatBytes(r.DiskBytes), units.FormatBytes(r.FreeBytes), shortage,
		units.FormatBytes(r.MonthlyTrafficBytes), units.FormatBytes(r.MemoryBytes), r.CoreCount,
		filepath.Join(r.DataDirectory, identity.KeyFileName), nextStep, r.DataDirectory)
	return err
}
