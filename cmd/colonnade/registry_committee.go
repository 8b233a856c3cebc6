package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/operator/registrar"
)

func (f *registryFlags) newCommitteeCommand() *cobra.Command {
	var isReseating bool
	command := &cobra.Command{
		Use:   "committee --network PATH [--reseat]",
		Short: "Show the registry's committee, or seat it again",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if isReseating {
				return f.editRegistry(command, registrar.Edit{IsReseating: true})
			}
			return f.showCommittee(command)
		},
	}
	command.Flags().BoolVar(&isReseating, "reseat", false, "Sign a new committee of members that are up.")
	return f.addEditFlags(command)
}

func (f *registryFlags) showCommittee(command *cobra.Command) error {
	opened, err := f.openRegistrar(command)
	if err != nil {
		return err
	}
	committee, err := opened.DescribeCommittee(command.Context())
	if err != nil {
		return err
	}
	output := command.OutOrStdout()
	if f.isJSON {
		return cli.WriteJSON(output, committee)
	}
	_, err = fmt.Fprintf(output, "Voter count %d, quorum %d.\n", len(committee.Voters), committee.Quorum)
	for _, voter := range committee.Voters {
		note := ""
		if committee.HasRecords && !voter.HasRecord {
			note = "  has never started"
		}
		_, err = fmt.Fprintf(output, "%s%s\n", voter.NodeID, note)
	}
	return err
}
