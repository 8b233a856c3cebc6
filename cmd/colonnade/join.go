package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/base/textfile"
	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/invitation"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

// maxCodeBytes bounds the code that is read from standard input.
const maxCodeBytes = 64 << 10

type joinReport struct {
	initReport
	// IsMember is set if the data directory's node is registered already. The code is then not used.
	IsMember bool `json:"is_member"`
	// HolderCount bootstrap nodes have taken the first request.
	HolderCount int       `json:"holder_count"`
	ExpiresAt   time.Time `json:"expires_at"`
}

func newJoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "join CODE [--data-dir PATH]",
		Short: "Create a node with the cooperative's invitation code, and ask for its admission",
		Long: `Download the network file, check it against the code, create a data directory as 'colonnade init'
does, and ask for admission. Then start the node, because the cooperative admits only running ones.

With - as CODE, the code is read from standard input. A node that is already in the data directory
keeps its identity and settings. --network adds that file's bootstrap nodes to those in the code.`,
		Args: cobra.MinimumNArgs(1),
	}
	options := addInitFlags(command)
	command.Flags().Lookup("data-dir").Usage = "Data directory. Default: colonnade in the home directory."
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := options.config.ApplyOverrides(command.Flags(), os.LookupEnv); err != nil {
			return cli.NewUsageError("%w", err)
		}
		code, err := readCode(arguments, command.InOrStdin())
		if err != nil {
			return err
		}
		if options.dataDirectory == "" {
			home, err := os.UserHomeDir()
			if err != nil {
				return cli.NewUsageError("--data-dir is required: %w", err)
			}
			options.dataDirectory = filepath.Join(home, "colonnade")
		}
		report, err := options.joinNetwork(command.Context(), code, command.ErrOrStderr())
		if err != nil {
			return err
		}
		if options.isJSON {
			return cli.WriteJSON(command.OutOrStdout(), report)
		}
		if report.IsMember {
			return report.writeText(command.OutOrStdout(), "This node is a member already. To start it, run")
		}
		return report.writeText(command.OutOrStdout(), fmt.Sprintf(
			"The cooperative admits the node only while it runs, and before %s. Start it now, and leave it running", report.ExpiresAt.Format(time.RFC3339)))
	}
	return command
}

// readCode joins arguments, because a shell splits a code that an e-mail has wrapped.
func readCode(arguments []string, input io.Reader) (invitation.Code, error) {
	text := fmt.Sprint(arguments)
	if len(arguments) == 1 && arguments[0] == "-" {
		content, err := io.ReadAll(io.LimitReader(textfile.NewReader(input), maxCodeBytes))
		if err != nil {
			return invitation.Code{}, err
		}
		text = string(content)
	}
	code, err := invitation.ParseCode(text)
	if err != nil {
		return code, cli.NewUsageError("%w", err)
	}
	return code, nil
}

// joinNetwork writes nothing until it has authenticated the network and checked the code. It can be repeated after any failure.
func (o *initOptions) joinNetwork(ctx context.Context, code invitation.Code, progress io.Writer) (*joinReport, error) {
	inviting, err := o.downloadInvitingNetwork(ctx, code)
	if err != nil {
		return nil, err
	}
	key, err := identity.Load(o.dataDirectory, code.NetworkID)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	report := &joinReport{IsMember: key != nil && inviting.Registry.HasMember(identity.GetNodeID(key)), ExpiresAt: code.Invitation.ID.GetExpiry()}
	ledger, err := invitation.ReadLedger(inviting.Registry)
	if err != nil {
		return nil, err
	}
	if err := ledger.CheckOpen(code.Invitation.ID, time.Now()); err != nil && !report.IsMember {
		return nil, fmt.Errorf("%w; ask the cooperative for a new one", err)
	}
	o.stakeGroupCount = custody.GetStakeGroupCount(code.Invitation.Stake, inviting.File.StakePerGroup)
	initialized, err := o.ensureNode(ctx, inviting, key, progress)
	if err != nil {
		return nil, err
	}
	if report.initReport = *initialized; report.IsMember {
		return report, nil
	}
	request := code.SignRequest(report.PublicKey[:])
	if err := node.WriteJoinRequest(o.dataDirectory, request); err != nil {
		return nil, err
	}
	if report.HolderCount, _, err = remote.SubmitJoinRequest(ctx, inviting.File, request, nil); err != nil {
		fmt.Fprintf(progress, "Warning: no bootstrap node has taken the request, so the node will repeat it: %v\n", err)
	}
	return report, ctx.Err()
}

func (o *initOptions) downloadInvitingNetwork(ctx context.Context, code invitation.Code) (remote.InvitingNetwork, error) {
	var extraContacts []network.BootstrapNode
	if filepath.IsAbs(o.config.NetworkFile) { // An override is always an absolute path, and the default is not.
		file, err := network.Load(o.config.NetworkFile)
		if err == nil {
			extraContacts, err = file.Bootstrap, code.CheckParameters(file)
		}
		if err != nil {
			return remote.InvitingNetwork{}, fmt.Errorf("--network: %w", err)
		}
	}
	inviting, err := remote.DownloadInvitingNetwork(ctx, code, extraContacts)
	if errors.Is(err, remote.ErrUnreachable) {
		err = fmt.Errorf("%w; allow outgoing UDP, or ask the cooperative to print the code again, which names other nodes", err)
	} else if errors.Is(err, invitation.ErrInvalid) {
		err = fmt.Errorf("%w; ask the cooperative for a new code", err)
	}
	return inviting, err
}

// ensureNode creates the node, unless key, which may be nil, has a configuration already.
func (o *initOptions) ensureNode(ctx context.Context, inviting remote.InvitingNetwork, key ed25519.PrivateKey, progress io.Writer) (*initReport, error) {
	file := inviting.File
	if config, err := node.LoadConfig(o.dataDirectory); key != nil && !errors.Is(err, node.ErrNoConfig) {
		if err != nil {
			return nil, err
		}
		fmt.Fprintf(progress, "%s has a node already. It keeps its identity and the settings in %s.\n", o.dataDirectory, node.ConfigFileName)
		o.config = config
		return o.describeNode(file, key)
	}
	file.Path = filepath.Join(o.dataDirectory, network.FileName)
	if existing, err := network.Load(file.Path); err == nil && existing.NetworkID != file.NetworkID {
		return nil, fmt.Errorf("%s belongs to another network; choose another --data-dir", file.Path)
	}
	if err := vfs.MakeDirectories(vfs.OS, o.dataDirectory); err != nil {
		return nil, err
	}
	err := errors.Join(file.Save(), file.SaveUpdates())
	if err == nil && inviting.Registry != nil {
		err = network.WriteRegistry(file.GetSiblingPath(network.RegistryFileName), inviting.Registry)
	}
	if err != nil {
		return nil, err
	}
	o.config.NetworkFile = file.Path
	return o.initializeNode(ctx)
}
