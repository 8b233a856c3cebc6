package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/operator/registrar"
)

// updateFlags are the flags of 'network update'.
type updateFlags struct {
	registryFlags
	update                           registrar.Update
	interval                         network.Duration
	baseRound, baseHash              string
	addedBootstrap, removedBootstrap []string
	resetsOperatorToken              bool
}

func newNetworkUpdateCommand() *cobra.Command {
	var f updateFlags
	command := &cobra.Command{
		Use:   "update --network PATH [--replace-committee [LOST_NODE_ID...]]",
		Short: "Change a key, a limit, the bootstrap list or the committee of a running network",
		Long: `Sign a configuration update with the registry key, append it to updates.bin beside
the network file, and send it. Nodes and clients learn it from each other, and keep
their network files. Without a change, the command prints the current configuration
and sends any update that was signed but not sent.

The node IDs after --replace-committee name members that are gone for good, and
remove them. The command refuses while other silent members may be cut off with
acknowledged rounds, or would keep rounds from being sealed.`,
		Args: cobra.ArbitraryArgs,
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if len(arguments) > 0 && !f.update.ReplacesCommittee {
				return cli.NewUsageError("argument %q needs --replace-committee", arguments[0])
			}
			if f.update.LostMembers, err = parseNodeIDs(arguments); err != nil {
				return err
			}
			return f.runUpdate(command)
		},
	}
	flags := command.Flags()
	flags.StringVar(&f.networkPath, "network", "", "Path of the network file.")
	flags.StringVar(&f.keyPath, "key-file", "", "Path of the registry key. Default: registry.key beside the network file.")
	flags.BoolVar(&f.update.RotatesPublisherKey, "rotate-publisher-key", false, "Revoke the publisher key, and write a new publisher.key beside the network file.")
	flags.BoolVar(&f.update.RotatesRegistryKey, "rotate-registry-key", false, "Revoke the registry key, and write a new one to its file.")
	flags.BoolVar(&f.update.KeepsLocalRegistry, "keep-local-registry", false, "With --rotate-registry-key: discard the registry versions that the local file lacks.")
	flags.BoolVar(&f.update.ReplacesCommittee, "replace-committee", false, "Seat members that are up, without the consent of a committee that is gone for good.")
	flags.StringVar(&f.baseRound, "base-round", "", "Last valid round before a new publisher key or committee, or 'none' to give up all rounds. Default: the newest round.")
	flags.StringVar(&f.baseHash, "base-hash", "", "Header hash of --base-round, if that round has several headers.")
	flags.Uint64Var(&f.update.ReappliedVersion, "reapply", 0, "Version of an update whose base or token discard applies again, which gives up what was acknowledged since.")
	flags.Uint64Var(&f.update.LastDiscardedCertificate, "discard-certificates-through", 0, "Highest round whose certificate a rotation may invalidate because its committee is unknown.")
	flags.BoolVar(&f.resetsOperatorToken, "reset-operator-token", false, "Revoke the operator's token, and write a new one to operator-token beside the network file.")
	flags.BoolVar(&f.update.Change.DiscardsTokens, "discard-tokens", false, "With a new publisher key or committee: give up all tokens, if no node has the token log.")
	flags.IntVar(&f.update.Change.MaxRows, "max-blobs", 0, "New largest row count of a round.")
	flags.Var(&f.interval, "round-interval", "New time between two rounds. The retention window keeps its duration.")
	flags.StringArrayVar(&f.addedBootstrap, "add-bootstrap", nil, "PUBLIC_KEY=HOST:PORT[,HOST:PORT...] of a bootstrap node to add or move. May be repeated.")
	flags.StringArrayVar(&f.removedBootstrap, "remove-bootstrap", nil, "Public key of a bootstrap node to remove. May be repeated.")
	flags.BoolVar(&f.update.IsDryRun, "dry-run", false, "Print the limits, and what a member would need, and change nothing.")
	flags.BoolVar(&f.isConfirmed, "yes", false, "Do not ask before a step that may stop publishing, or that gives up what the other flags name.")
	flags.BoolVar(&f.isJSON, "json", false, "Print JSON.")
	return command
}

func (f *updateFlags) runUpdate(command *cobra.Command) error {
	opened, err := f.openRegistrar(command)
	if err != nil {
		return err
	}
	if err := errors.Join(f.parseBase(command), f.parseLimits(command), f.parseBootstrap()); err != nil {
		return cli.NewUsageError("%w", err)
	}
	f.update.Confirm = func(warning string) bool {
		command.PrintErrln(warning)
		return f.isConfirmed || cli.AskConfirmation(command.Context(), command.InOrStdin(), command.ErrOrStderr(), "Sign the update?")
	}
	var reset *tokenReset
	if f.resetsOperatorToken && !f.update.IsDryRun {
		if reset, err = prepareTokenReset(opened.Network, &f.update.Change); err != nil {
			return err
		}
	}
	earlierKey := opened.Network.PublisherKey
	file, err := opened.UpdateConfiguration(command.Context(), f.update)
	if errors.Is(err, registrar.ErrNotConfirmed) {
		return fmt.Errorf("%w; pass --yes to apply it", err)
	} else if err := reset.finishReset(command, err); err != nil {
		return err
	}
	// A new user's first contact is the list in the file.
	isListChanged := len(f.addedBootstrap) > 0 || !reflect.DeepEqual(file.Bootstrap, file.WithoutUpdates().Bootstrap)
	if isListChanged && !f.update.IsDryRun {
		if err := saveBootstrapList(*file, f.update.Change.AddedBootstrap); err != nil {
			return err
		}
	}
	switch {
	case !f.update.RotatesPublisherKey || f.update.IsDryRun:
	case file.PublisherKey.Equal(earlierKey):
		command.PrintErrln("Warning: this command has not rotated the publisher key again. The publishers need that of the earlier command.")
	default:
		command.PrintErrf("Copy %s over the publisher_key_file of each publisher. None needs a restart.\n", file.GetSiblingPath(network.PublisherKeyFileName))
	}
	return f.writeConfiguration(command.OutOrStdout(), file)
}

// saveBootstrapList writes the network file without the earlier addresses of the added nodes.
func saveBootstrapList(file network.File, added []network.BootstrapNode) error {
	file.Bootstrap = slices.Clone(file.Bootstrap)
	for _, node := range added {
		if err := file.SetBootstrapNode(node); err != nil {
			return err
		}
	}
	return file.Save()
}

func (f *updateFlags) parseBase(command *cobra.Command) (err error) {
	update, isBaseSet := &f.update, command.Flags().Changed("base-round")
	if update.RevokesAllRounds = f.baseRound == "none"; !update.RevokesAllRounds && isBaseSet {
		update.Base.Number, err = strconv.ParseUint(f.baseRound, 10, 64)
	}
	switch {
	case err != nil || isBaseSet && !update.RevokesAllRounds && update.Base.Number == 0:
		return fmt.Errorf("--base-round is %q, expected a round number from 1 on, or 'none' to keep no round", f.baseRound)
	case update.RevokesAllRounds && !update.RotatesPublisherKey:
		return errors.New("--base-round none needs --rotate-publisher-key")
	case update.KeepsLocalRegistry && !update.RotatesRegistryKey:
		return errors.New("--keep-local-registry needs --rotate-registry-key")
	case update.Base.Number > 0 && !update.RotatesPublisherKey && !update.ReplacesCommittee:
		return errors.New("--base-round needs --rotate-publisher-key or --replace-committee")
	case update.Change.DiscardsTokens && !update.RotatesPublisherKey && !update.ReplacesCommittee:
		return errors.New("--discard-tokens needs --rotate-publisher-key or --replace-committee")
	case f.baseHash == "":
		return nil
	case update.Base.Number == 0:
		return errors.New("--base-hash needs --base-round with a round number")
	default:
		return update.Base.Hash.UnmarshalText([]byte(f.baseHash))
	}
}

func (f *updateFlags) parseLimits(command *cobra.Command) error {
	change := &f.update.Change
	change.Interval = f.interval.Duration
	if command.Flags().Changed("max-blobs") && change.MaxRows == 0 || command.Flags().Changed("round-interval") && change.Interval == 0 {
		return errors.New("--max-blobs and --round-interval must not be 0")
	}
	return nil
}

func (f *updateFlags) parseBootstrap() error {
	change := &f.update.Change
	for _, text := range f.removedBootstrap {
		var publicKey round.Hash
		if err := publicKey.UnmarshalText([]byte(text)); err != nil {
			return fmt.Errorf("--remove-bootstrap: %w", err)
		}
		change.RemovedBootstrap = append(change.RemovedBootstrap, publicKey[:])
	}
	for _, text := range f.addedBootstrap {
		var publicKey round.Hash
		keyText, addresses, _ := strings.Cut(text, "=")
		err := publicKey.UnmarshalText([]byte(keyText))
		node := network.BootstrapNode{PublicKey: publicKey[:]}
		for address := range strings.SplitSeq(addresses, ",") {
			node.Addresses = append(node.Addresses, network.ConvertAddress(address))
			err = cmp.Or(err, network.ValidateAddress(network.ConvertAddress(address)))
		}
		if err != nil {
			return fmt.Errorf("--add-bootstrap: %w", err)
		}
		change.AddedBootstrap = append(change.AddedBootstrap, node)
	}
	return nil
}

func (f *updateFlags) writeConfiguration(output io.Writer, file *network.File) error {
	profile, err := computeProfile(file)
	if err != nil {
		return err
	}
	var baseRound round.Number
	if file.Base.Header != nil {
		baseRound = file.Base.Header.Number
	}
	if f.isJSON {
		return cli.WriteJSON(output, profile.addFields(map[string]any{
			"configuration_version": file.GetConfigurationVersion(), "publisher_key": round.Hash(file.PublisherKey), "registry_key": round.Hash(file.RegistryKey),
			"max_blobs": file.MaxRows, "round_interval": file.Interval.String(), "bootstrap_count": len(file.Bootstrap),
			"base_round": baseRound, "sent": !f.update.IsDryRun,
		}))
	}
	_, err = fmt.Fprintf(output, "Configuration:    %d\nPublisher key:    %s\nRegistry key:     %s\nRounds:           up to %d blobs every %s\n%sBootstrap nodes:  %d\n",
		file.GetConfigurationVersion(), round.Hash(file.PublisherKey), round.Hash(file.RegistryKey), file.MaxRows, file.Interval, profile.formatLines(), len(file.Bootstrap))
	if err == nil && baseRound > 0 {
		_, err = fmt.Fprintf(output, "Base round:       %d\n", baseRound)
	}
	return err
}
