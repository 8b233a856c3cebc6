package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func newCustodyCommand() *cobra.Command {
	var nodeID string
	var groupCount int
	var isJSON bool
	command := &cobra.Command{
		Use:   "custody --node-id 0xHEX [--groups N]",
		Short: "Print the columns of any node ID",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// The ID is an integer here, so leading zeros may be omitted.
			var id identity.NodeID
			digits := strings.TrimPrefix(strings.ToLower(nodeID), "0x")
			if digits == "" || id.UnmarshalText([]byte(strings.Repeat("0", max(0, 2*len(id)-len(digits)))+digits)) != nil {
				return cli.NewUsageError("--node-id is %.80q, expected 0x followed by up to 64 hex digits", nodeID)
			}
			if groupCount < 0 || groupCount > round.ColumnCount {
				return cli.NewUsageError("--groups is %d, expected 0 to %d", groupCount, round.ColumnCount)
			}
			columns := custody.GetColumns(id, groupCount).List()
			if isJSON {
				return cli.WriteJSON(command.OutOrStdout(), map[string][]int{"columns": columns})
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), joinColumns(columns))
			return err
		},
	}
	command.Flags().StringVar(&nodeID, "node-id", "", "Node ID in hex.")
	command.Flags().IntVar(&groupCount, "groups", custody.MinGroupCount, "Custody group count.")
	command.Flags().BoolVar(&isJSON, "json", false, "Print JSON.")
	return command
}

func joinColumns(columns []int) string { return strings.Trim(fmt.Sprint(columns), "[]") }
