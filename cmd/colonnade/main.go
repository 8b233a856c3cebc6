// Command colonnade runs a Colonnade node, and manages, publishes to and reads
// from a Colonnade network.
package main

import (
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/cli"
)

// releaseVersion is set by scripts/release.sh.
var releaseVersion string

func main() { os.Exit(cli.Execute(newRootCommand())) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:     "colonnade",
		Short:   "Keep published data provably available without downloading all of it",
		Version: getVersion(),
	}
	root.AddCommand(newDevnetCommand(), newNodeCommand(), newStatusCommand())
	root.AddCommand(newPublishCommand(), newFetchCommand(), newSampleCommand(), newAuditCommand())
	root.AddCommand(newNetworkCommand(), newRegistryCommand(), newInitCommand(), newCustodyCommand())
	return root
}

// getVersion returns the release, or else the module version that the Go toolchain recorded.
func getVersion() string {
	if info, isKnown := debug.ReadBuildInfo(); isKnown && releaseVersion == "" {
		return info.Main.Version
	}
	return releaseVersion
}
