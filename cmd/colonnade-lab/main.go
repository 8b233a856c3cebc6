// Command colonnade-lab runs Colonnade networks on emulated links, injects
// faults, measures confirmation and checks the six promises.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
)

func main() { os.Exit(cli.Execute(newRootCommand())) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "colonnade-lab",
		Short: "Measure a Colonnade network on emulated links and check its promises under faults",
	}
	root.AddCommand(newRunCommand(), newSimulateCommand(), newSweepCommand(), newHostCommand(), newMergeCommand(), newCheckCommand(), newGenerateCommand(), newJoinCommand(), newWorkerCommand())
	return root
}
