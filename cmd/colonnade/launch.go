package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/registrar"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
)

const launchTimeout, launchPollInterval = time.Minute, 200 * time.Millisecond

type launchFlags struct {
	publisher   api.Client
	networkPath string
	keyPath     string
	isConfirmed bool
}

func newNetworkLaunchCommand() *cobra.Command {
	f := new(launchFlags)
	command := &cobra.Command{
		Use:   "launch --network PATH --api URL --token-file PATH",
		Short: "Start a new network, or continue after a restore",
		Long: "Start a new network, or continue after most voters were wiped, restored or moved. " +
			"What only absent nodes know is given up, so the command shows what is missing and asks first. It applies to one election, " +
			"and signs a configuration update that supersedes all that a restore has lost.",
		Args: cobra.NoArgs, RunE: f.launchNetwork,
	}
	flags := command.Flags()
	flags.StringVar(&f.networkPath, "network", "", "Network file, with the newest registry.bin and updates.bin beside it.")
	flags.StringVar(&f.keyPath, "key-file", "", "Path of the registry key. Default: registry.key beside the network file.")
	flags.StringVar(&f.publisher.URL, "api", "", "URL of the publisher's HTTP API.")
	flags.StringVar(&f.publisher.TokenFile, "token-file", "", "File that holds that publisher's API token.")
	flags.BoolVar(&f.isConfirmed, "yes", false, "Do not ask for confirmation.")
	return command
}

func (f *launchFlags) launchNetwork(command *cobra.Command, _ []string) error {
	if err := validatePublisherFlags([]string{f.publisher.URL}, f.publisher.TokenFile); err != nil {
		return err
	}
	file, err := loadNetworkFile(f.networkPath)
	if err != nil {
		return err
	}
	registry, err := file.ReadRegistry()
	if err != nil {
		return err
	}
	ctx := command.Context()
	status, err := f.publisher.GetNode(ctx)
	if err != nil {
		return err
	}
	if !registry.HasMember(status.NodeID) {
		return fmt.Errorf("%s is missing, or does not list the publisher %s", file.GetSiblingPath(network.RegistryFileName), status.NodeID)
	}
	signer := &registrar.Registrar{Network: file, KeyPath: f.keyPath, Progress: command.ErrOrStderr()}
	if err := election.CheckConfigurationVersion(status.ConfigurationVersion, signer.GetMinLaunchVersion()); err != nil {
		return err
	}
	var confirmedDescription, launchSecret string
	// A publisher that learns a newer checkpoint drops the confirmation, so it may be needed again.
	for deadline := time.Now().Add(launchTimeout); ; {
		pending, isActive, err := f.waitForPendingLaunch(ctx, deadline)
		if err != nil {
			return err
		}
		if pending == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), "A publisher is active.")
			return err
		}
		if err := pending.CheckRegistryVersion(registry.GetHead().Version); err != nil {
			// 'registry send' refuses a new registry while the voters cannot rule out later ones.
			if err := signer.SendLaunchRegistry(ctx); err != nil {
				return err
			}
			time.Sleep(launchPollInterval)
			continue
		}
		askedAt := time.Now()
		if description := describePendingLaunch(pending); description != confirmedDescription {
			command.PrintErr(description)
			if !f.isConfirmed && !cli.AskConfirmation(ctx, command.InOrStdin(), command.ErrOrStderr(), "Launch the network?") {
				return errors.New("the launch is not confirmed; start the absent members, or add --yes")
			}
			confirmedDescription = description // The status is read again, because it may have changed during the prompt.
		} else if !isActive && (launchSecret == "" || signer.Network.LaunchRound != pending.DecidedRound) {
			// An update would end an active term, and too few voters may be up for another.
			err = f.signUpdate(ctx, signer, pending)
			launchSecret = signer.GetLaunchSecret()
		} else {
			err = f.publisher.ConfirmLaunch(ctx, registry.GetHead().Version, signer.Network.GetConfigurationVersion(), launchSecret)
		}
		if err != nil {
			return err
		}
		deadline = deadline.Add(time.Since(askedAt))
	}
}

// signUpdate signs the launch's update, and waits until the publisher has stored it.
func (f *launchFlags) signUpdate(ctx context.Context, signer *registrar.Registrar, pending *election.PendingLaunch) error {
	before, err := f.publisher.GetNode(ctx)
	if err != nil {
		return err
	}
	if err := signer.SignLaunchUpdate(ctx, before.ConfigurationVersion, pending.GetChange()); err != nil {
		return err
	}
	version := signer.Network.GetConfigurationVersion()
	for deadline := time.Now().Add(launchTimeout); time.Now().Before(deadline); time.Sleep(launchPollInterval) {
		if status, err := f.publisher.GetNode(ctx); err != nil || status.ConfigurationVersion >= version {
			return err
		}
	}
	return fmt.Errorf("the publisher has not received configuration %d from the bootstrap nodes after %s", version, launchTimeout)
}

// waitForPendingLaunch returns nil once a publisher is active and awaits no confirmation.
func (f *launchFlags) waitForPendingLaunch(ctx context.Context, deadline time.Time) (pending *election.PendingLaunch, isActive bool, err error) {
	for ; time.Now().Before(deadline); time.Sleep(launchPollInterval) {
		status, err := f.publisher.GetPublisher(ctx)
		if err != nil || status.PendingLaunch != nil || status.State != election.StateElecting {
			return status.PendingLaunch, status.State == election.StateActive, err
		}
	}
	return nil, false, fmt.Errorf("the publisher is not elected after %s, and lacks more than a confirmation; 'colonnade status' shows what", launchTimeout)
}

func describePendingLaunch(pending *election.PendingLaunch) string {
	var text strings.Builder
	if pending.NewestRound == 0 {
		text.WriteString("The publisher knows no round, and would start a new chain.\n")
	} else {
		fmt.Fprintf(&text, "The publisher would continue after round %d.\n", pending.NewestRound)
	}
	silent := slices.Concat(pending.SilentVoters, pending.SilentPublishers)
	if len(silent) > 0 {
		text.WriteString("These voters and publishers have not answered. The rounds, token changes, updates and custody rises " +
			"that only they know would be given up, even if they were confirmed:\n")
	}
	for _, id := range silent {
		fmt.Fprintf(&text, "  %s\n", id)
	}
	if len(pending.SilentHolders) > 0 {
		fmt.Fprintf(&text, "These rounds may have been acknowledged, but would never be listed: %s. Only these silent nodes may have their certificates:\n",
			formatNumbers(pending.UncertifiedRounds))
	}
	for _, id := range pending.SilentHolders {
		fmt.Fprintf(&text, "  %s\n", id)
	}
	if pending.UnstartedMemberCount > 0 {
		fmt.Fprintf(&text, "It has no record of %d of the registered members, and would not count them as custodians.\n", pending.UnstartedMemberCount)
	}
	return text.String()
}
