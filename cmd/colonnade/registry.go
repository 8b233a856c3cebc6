package main

import (
	"fmt"
	"io"
	"os"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/operator/registrar"
	"github.com/cobalt-relay/colonnade/internal/operator/roster"
)

// registryFlags are the flags of all registry commands.
type registryFlags struct {
	networkPath, keyPath  string
	isOffline, isJSON     bool
	isDryRun, isConfirmed bool
}

func newRegistryCommand() *cobra.Command {
	var flags registryFlags
	command := &cobra.Command{
		Use:   "registry",
		Short: "Maintain the signed member registry",
		Long: `Maintain registry.bin beside the network file. A change starts from the newest
version on disk or in the network, is signed as the next version, and is sent to
the bootstrap nodes, from which it spreads. Each change prints its effect, and a
harmful one needs confirmation.`,
	}
	command.PersistentFlags().StringVar(&flags.networkPath, "network", "", "Path of the network file.")
	command.PersistentFlags().StringVar(&flags.keyPath, "key-file", "", "Path of the registry key. Default: registry.key beside the network file.")
	command.PersistentFlags().BoolVar(&flags.isOffline, "offline", false, "Use only the local registry file and contact no node.")
	command.PersistentFlags().BoolVar(&flags.isJSON, "json", false, "Print JSON.")
	command.AddCommand(flags.addEditFlags(flags.newAddCommand()), flags.addEditFlags(flags.newRemoveCommand()), flags.addEditFlags(flags.newImportCommand()))
	command.AddCommand(flags.addEditFlags(flags.newConsentCommand()), flags.newListCommand(), flags.newCommitteeCommand(), flags.newSendCommand())
	command.AddCommand(flags.newInviteCommand(), flags.addEditFlags(flags.newUninviteCommand()), flags.newRequestsCommand())
	command.AddCommand(flags.addEditFlags(flags.newAdmitCommand()), flags.addEditFlags(flags.newAnnounceCommand()))
	return command
}

func (f *registryFlags) openRegistrar(command *cobra.Command) (*registrar.Registrar, error) {
	file, err := loadNetworkFile(f.networkPath)
	return &registrar.Registrar{Network: file, KeyPath: f.keyPath, IsOffline: f.isOffline, Progress: command.ErrOrStderr()}, err
}

func parseNodeIDs(arguments []string) ([]identity.NodeID, error) {
	ids := make([]identity.NodeID, len(arguments))
	for index, argument := range arguments {
		if err := ids[index].UnmarshalText([]byte(argument)); err != nil {
			return nil, cli.NewUsageError("node ID %w", err)
		}
	}
	return ids, nil
}

func (f *registryFlags) newAddCommand() *cobra.Command {
	var stake uint64
	var groupCount int
	command := &cobra.Command{
		Use:   "add NODE_ID... --network PATH [--stake N] [--group-count N]",
		Short: "Add members, or change their stake",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			ids, err := parseNodeIDs(arguments)
			if err != nil {
				return err
			}
			consents, err := parseConsents(command, ids, groupCount)
			if err != nil {
				return err
			}
			return f.editRegistry(command, registrar.Edit{Consents: consents, Apply: func(stakes registrar.Stakes) error {
				for _, id := range ids {
					if _, isMember := stakes[id]; !isMember || command.Flags().Changed("stake") {
						stakes[id] = stake
					}
				}
				return nil
			}})
		},
	}
	command.Flags().Uint64Var(&stake, "stake", 0, "Stake of each node. Without it, a new member has stake 0 and an existing one keeps its stake.")
	command.Flags().IntVar(&groupCount, "group-count", 0, "Also consent to this custody count, as 'registry consent' does.")
	return command
}

func (f *registryFlags) newRemoveCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "remove NODE_ID... --network PATH",
		Short: "Remove members",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			ids, err := parseNodeIDs(arguments)
			if err != nil {
				return err
			}
			return f.editRegistry(command, registrar.Edit{RemovedIDs: ids})
		},
	}
}

func (f *registryFlags) newImportCommand() *cobra.Command {
	var isReplacing bool
	command := &cobra.Command{
		Use:   "import FILE --network PATH",
		Short: "Add or update members from a CSV file with the columns Node ID and Stake",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var skippedRows []uint64
			onMissingID := func(rowNumber int) { skippedRows = append(skippedRows, uint64(rowNumber)) }
			if isReplacing {
				onMissingID = nil // A cell that was cleared by accident would remove a member.
			}
			members, err := parseSheetFile(arguments[0], command.InOrStdin(), func(input io.Reader) ([]registrar.SheetMember, error) {
				return registrar.ParseMembersCSV(input, onMissingID)
			})
			if err != nil {
				return fmt.Errorf("nothing was imported from %s:\n%w", arguments[0], err)
			}
			if len(skippedRows) > 0 {
				command.PrintErrf("Skipped the rows without a node ID: %s.\n", formatNumbers(skippedRows))
			}
			err = f.editRegistry(command, registrar.Edit{IsReplacement: isReplacing, Apply: func(stakes registrar.Stakes) error {
				for _, member := range members {
					stakes[member.NodeID] = member.Stake
				}
				return nil
			}})
			if err != nil || f.isDryRun {
				return err
			}
			return f.storeNames(command, members)
		},
	}
	command.Flags().BoolVar(&isReplacing, "replace", false, "Also remove the members that the file does not list.")
	return command
}

// parseSheetFile calls parse with the file at path, or with input if path is "-".
func parseSheetFile[T any](path string, input io.Reader, parse func(io.Reader) (T, error)) (parsed T, _ error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return parsed, err
		}
		defer file.Close()
		input = file
	}
	return parse(input)
}

// storeNames writes the names and contacts of members to the roster, if any has one.
func (f *registryFlags) storeNames(command *cobra.Command, members []registrar.SheetMember) error {
	if !slices.ContainsFunc(members, func(member registrar.SheetMember) bool { return member.Person != roster.Person{} }) {
		return nil
	}
	file, err := loadNetworkFile(f.networkPath)
	if err != nil {
		return err
	}
	misdecodedCount := 0
	err = roster.Update(command.Context(), file, func(stored *roster.Roster) error {
		for _, member := range members {
			if member.IsMisdecoded() {
				misdecodedCount++
			} else {
				stored.SetPerson(member.NodeID, member.Person)
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("the registry is changed, but the names were not stored: %w", err)
	}
	if misdecodedCount > 0 {
		command.PrintErrf("Warning: %d names are not Unicode text, and were not stored. Save the sheet as CSV UTF-8, and import it again.\n", misdecodedCount)
	}
	return nil
}

func (f *registryFlags) newListCommand() *cobra.Command {
	type entry struct {
		membership.Member
		GroupCount int `json:"group_count"`
	}
	return &cobra.Command{
		Use:   "list --network PATH",
		Short: "List the members, their stake, the custody count that it requires, and the highest that has consent",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			opened, err := f.openRegistrar(command)
			if err != nil {
				return err
			}
			registry, err := opened.LoadRegistry(command.Context())
			if err != nil {
				return err
			}
			entries := []entry{}
			for _, member := range registry.ListMembers() {
				entries = append(entries, entry{member, custody.GetStakeGroupCount(member.Stake, opened.Network.StakePerGroup)})
			}
			if f.isJSON {
				return cli.WriteJSON(command.OutOrStdout(), map[string]any{"version": registry.GetHead().Version, "members": entries})
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintf(table, "Registry version %d, member count %d.\nNODE ID\tSTAKE\tGROUPS\tMAX GROUPS\n", registry.GetHead().Version, len(entries))
			for _, entry := range entries {
				fmt.Fprintf(table, "%s\t%d\t%d\t%d\n", entry.NodeID, entry.Stake, entry.GroupCount, entry.GetConsentedCount())
			}
			return table.Flush()
		},
	}
}

func (f *registryFlags) newSendCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "send --network PATH",
		Short: "Send the local registry file to the network; needs no key",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if f.isOffline {
				return cli.NewUsageError("--offline cannot be used with send")
			}
			opened, err := f.openRegistrar(command)
			if err != nil {
				return err
			}
			return opened.SendRegistry(command.Context())
		},
	}
}
