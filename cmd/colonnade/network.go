package main

import (
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
)

func newNetworkCommand() *cobra.Command {
	command := &cobra.Command{Use: "network", Short: "Create a network and change its configuration"}
	command.AddCommand(newNetworkCreateCommand(), newNetworkLaunchCommand(), newNetworkUpdateCommand(), newAddBootstrapCommand(), newRemoveBootstrapCommand())
	return command
}

func newNetworkCreateCommand() *cobra.Command {
	var outputDirectory string
	var options provision.Options
	var isJSON bool
	interval, retention := network.Duration{Duration: network.DefaultInterval}, network.Duration{Duration: network.DefaultRetention}
	command := &cobra.Command{
		Use:   "create --dir PATH",
		Short: "Create a network file, a publisher key, a registry key and an empty registry",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if outputDirectory == "" {
				return cli.NewUsageError("--dir is required")
			}
			options.Interval, options.Retention = interval.Duration, retention.Duration
			if options.MaxRows == 0 || options.Interval == 0 || options.Retention == 0 || options.StakePerGroup == 0 {
				return cli.NewUsageError("--max-blobs, --round-interval, --retention and --stake-per-group must not be 0")
			}
			rand.Read(options.Seed[:])
			created, err := provision.Generate(options)
			if err != nil {
				return cli.NewUsageError("%w", err)
			}
			profile, err := computeProfile(created.File)
			if err == nil {
				err = created.Write(outputDirectory)
			}
			if err != nil {
				return err
			}
			file := created.File
			publisherKey, registryKey := file.GetSiblingPath(network.PublisherKeyFileName), file.GetSiblingPath(network.RegistryKeyFileName)
			if isJSON {
				return cli.WriteJSON(command.OutOrStdout(), profile.addFields(map[string]any{
					"network_id": file.NetworkID, "network_file": file.Path, "publisher_key_file": publisherKey, "registry_key_file": registryKey,
				}))
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Network ID:       %s\nNetwork file:     %s (public)\nPublisher key:    %s (secret)\nRegistry key:     %s (secret)\n%s",
				file.NetworkID, file.Path, publisherKey, registryKey, profile.formatLines())
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&outputDirectory, "dir", "", "Output directory.")
	flags.StringVar(&options.Scheme, "scheme", network.DefaultScheme, "Commitment scheme: kzg or sha256.")
	flags.IntVar(&options.MaxRows, "max-blobs", network.DefaultMaxRows, "Largest row count of a round.")
	flags.IntVar(&options.StripeRows, "stripe-rows", network.DefaultStripeRows, "Row count of a stripe.")
	flags.Var(&interval, "round-interval", "Time between two rounds.")
	flags.Var(&retention, "retention", "Retention window, such as 18d or 10m.")
	flags.Uint64Var(&options.StakePerGroup, "stake-per-group", network.DefaultStakePerGroup, "Stake that requires one custody group.")
	flags.BoolVar(&isJSON, "json", false, "Print JSON.")
	return command
}

func newAddBootstrapCommand() *cobra.Command {
	var addresses []string
	command := newBootstrapCommand(func(file *network.File, publicKey round.Hash) error {
		node := network.BootstrapNode{PublicKey: publicKey[:]}
		for _, address := range addresses {
			node.Addresses = append(node.Addresses, network.ConvertAddress(address))
		}
		if err := file.SetBootstrapNode(node); err != nil {
			return cli.NewUsageError("--address: %w", err)
		}
		if err := node.CheckDialable(); err != nil {
			return cli.NewUsageError("%w", err)
		}
		return nil
	})
	command.Use = "add-bootstrap --network PATH --public-key 0xHEX --address HOST:PORT"
	command.Short = "List a node in the network file, or replace its addresses"
	command.Flags().StringSliceVar(&addresses, "address", nil, "HOST:PORT or multiaddress at which the node is reachable. May be repeated.")
	return command
}

func newRemoveBootstrapCommand() *cobra.Command {
	command := newBootstrapCommand(func(file *network.File, publicKey round.Hash) error {
		index := slices.IndexFunc(file.Bootstrap, func(node network.BootstrapNode) bool { return round.Hash(node.PublicKey) == publicKey })
		if index < 0 {
			return fmt.Errorf("%s has no bootstrap node with public key %s", file.Path, publicKey)
		}
		file.Bootstrap = slices.Delete(file.Bootstrap, index, index+1)
		return nil
	})
	command.Use = "remove-bootstrap --network PATH --public-key 0xHEX"
	command.Short = "Remove a node from the network file"
	return command
}

func newBootstrapCommand(editFile func(*network.File, round.Hash) error) *cobra.Command {
	var networkPath, publicKeyText string
	command := &cobra.Command{
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var publicKey round.Hash
			if err := publicKey.UnmarshalText([]byte(publicKeyText)); err != nil {
				return cli.NewUsageError("--public-key: %w", err)
			}
			file, err := loadNetworkFile(networkPath)
			if err != nil {
				return err
			}
			if registry, _ := file.ReadRegistry(); registry.HasMember([32]byte(publicKey)) {
				return cli.NewUsageError("--public-key is a member's node ID, expected the public key that 'colonnade init' printed")
			}
			if err := editFile(file, publicKey); err != nil {
				return err
			}
			if err := checkBootstrapEdit(file, publicKey); err != nil {
				return err
			}
			if err := file.Save(); err != nil {
				return err
			}
			command.PrintErrf("Wrote %s. Bootstrap nodes: %d.\n", file.Path, len(file.Bootstrap))
			return nil
		},
	}
	command.Flags().StringVar(&networkPath, "network", "", "Path of the network file.")
	command.Flags().StringVar(&publicKeyText, "public-key", "", "The node's public key, as 'colonnade init' printed it.")
	return command
}

// checkBootstrapEdit fails if the updates would undo the addition or removal of publicKey at the next load.
func checkBootstrapEdit(edited *network.File, publicKey round.Hash) error {
	saved := *edited.WithoutUpdates()
	saved.Bootstrap = edited.Bootstrap
	loaded, err := saved.ApplyUpdates(edited.EncodeUpdates())
	hasKey := func(node network.BootstrapNode) bool { return round.Hash(node.PublicKey) == publicKey }
	if err == nil && slices.ContainsFunc(loaded.Bootstrap, hasKey) != slices.ContainsFunc(edited.Bootstrap, hasKey) {
		return fmt.Errorf("a signed update overrides this change of %s; use 'colonnade network update' with --add-bootstrap or --remove-bootstrap", publicKey)
	}
	return err
}

func loadNetworkFile(path string) (*network.File, error) {
	if path == "" {
		return nil, cli.NewUsageError("--network is required")
	}
	return network.Load(path)
}
