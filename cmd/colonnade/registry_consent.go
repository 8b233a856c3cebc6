package main

import (
	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/operator/registrar"
)

func (f *registryFlags) newConsentCommand() *cobra.Command {
	var groupCount int
	command := &cobra.Command{
		Use:   "consent [NODE_ID... --group-count N] --network PATH",
		Short: "Let members advertise more columns than their stake requires",
		Long: `Let members advertise more columns than their stake requires. Seals wait for most
custodians of each column, so consent only to nodes that you expect to answer.

Members that an earlier release registered have no limit. Every online change, and
this command without arguments, limits them to what they have advertised.`,
		RunE: func(command *cobra.Command, arguments []string) error {
			ids, err := parseNodeIDs(arguments)
			if err != nil {
				return err
			}
			if command.Flags().Changed("group-count") != (len(ids) > 0) {
				return cli.NewUsageError("node IDs and --group-count must be given together")
			}
			consents, err := parseConsents(command, ids, groupCount)
			if err != nil {
				return err
			}
			return f.editRegistry(command, registrar.Edit{Consents: consents})
		},
	}
	command.Flags().IntVar(&groupCount, "group-count", 0, "Highest custody count of each node, 8 to 128.")
	return command
}

// parseConsents returns the consent groupCount for each of ids, or none without the flag --group-count.
func parseConsents(command *cobra.Command, ids []identity.NodeID, groupCount int) (map[identity.NodeID]int, error) {
	consents := map[identity.NodeID]int{}
	if !command.Flags().Changed("group-count") {
		return consents, nil
	}
	if groupCount < custody.MinGroupCount || groupCount > round.ColumnCount {
		return nil, cli.NewUsageError("--group-count is %d, expected %d to %d", groupCount, custody.MinGroupCount, round.ColumnCount)
	}
	for _, id := range ids {
		consents[id] = groupCount
	}
	return consents, nil
}
