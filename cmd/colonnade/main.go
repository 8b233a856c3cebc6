// Command colonnade runs a Colonnade node, and manages, publishes to and reads
// from a Colonnade network.
package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/base/version"
)

func main() { os.Exit(cli.Execute(newRootCommand())) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:     "colonnade",
		Short:   "Keep published data provably available without downloading all of it",
		Version: version.Get(),
	}
	root.AddCommand(newDevnetCommand(), newNetworkCommand())
	root.AddCommand(cli.MarkServices(newNodeCommand(), newGatewayCommand(), newAltDACommand(), newArchiveCommand())...)
	root.AddCommand(cli.LimitShutdown(newPublishCommand(), newFetchCommand(), newSampleCommand(), newCertificateCommand(), newVerifyCommand())...)
	root.AddCommand(cli.LimitShutdown(newAuditCommand(), newListCommand(), newTokenCommand(), newStatusCommand())...)
	root.AddCommand(cli.LimitShutdown(newRegistryCommand(), newInitCommand(), newJoinCommand(), newCustodyCommand(), newVerifyReleaseCommand())...)
	root.AddCommand(newVersionCommand())
	return root
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this program's version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(command.OutOrStdout(), version.Get())
			return err
		},
	}
}
