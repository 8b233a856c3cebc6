package main

import (
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/operator/registrar"
	"github.com/cobalt-relay/colonnade/internal/operator/roster"
)

const defaultInvitationValidity, maxInvitationValidity = 30 * 24 * time.Hour, 366 * 24 * time.Hour

type inviteFlags struct {
	sheetPath, contact string
	stake              uint64
	validity           network.Duration
	isAdditional       bool
}

func (f *registryFlags) newInviteCommand() *cobra.Command {
	flags := inviteFlags{validity: network.Duration{Duration: defaultInvitationValidity}}
	command := &cobra.Command{
		Use:   "invite (NAME | --sheet FILE) --network PATH",
		Short: "Make a single-use, expiring code for a volunteer, or for each row of a sheet",
		Long: `Print a code for 'colonnade join'. For a sheet, print CSV with each row's name, contact and code.
A code is a secret. Repeating the command prints the open invitations again, and skips those who have joined.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			invitees, err := flags.listInvitees(command, arguments)
			if err == nil {
				err = cli.RestrictOutput(command.OutOrStdout())
			}
			if err != nil {
				return err
			}
			opened, err := f.openRegistrar(command)
			if err != nil {
				return err
			}
			codes, skipped, err := opened.Invite(command.Context(), registrar.InviteOptions{Invitees: invitees, Validity: flags.validity.Duration, IsAdditional: flags.isAdditional})
			if err != nil {
				return err
			}
			if flags.sheetPath == "" && len(skipped) > 0 {
				return fmt.Errorf("%q is a member or has used a code; pass --again for a further one", skipped[0].Name)
			}
			printInvitationCounts(command, codes, len(skipped))
			switch {
			case f.isJSON:
				return cli.WriteJSON(command.OutOrStdout(), map[string]any{"invitations": append([]registrar.IssuedCode{}, codes...), "skipped_count": len(skipped)})
			case flags.sheetPath != "":
				return writeCodes(command.OutOrStdout(), codes)
			}
			command.PrintErrf("Send this code only to %s, who runs 'colonnade join CODE' before %s.\n", codes[0].Name, codes[0].ExpiresAt.Format(time.RFC3339))
			_, err = fmt.Fprintln(command.OutOrStdout(), codes[0].Code)
			return err
		},
	}
	command.Flags().StringVar(&flags.sheetPath, "sheet", "", "CSV file with a Name column, and optionally Email and Stake. - is standard input.")
	command.Flags().StringVar(&flags.contact, "contact", "", "The volunteer's e-mail address or other contact, for the roster.")
	command.Flags().Uint64Var(&flags.stake, "stake", 0, "The stake with which the node is admitted, unless the sheet has that column.")
	command.Flags().Var(&flags.validity, "expires-in", "Time within which the node must be admitted, such as 30d or 12h.")
	command.Flags().Lookup("expires-in").DefValue = "30d"
	command.Flags().BoolVar(&flags.isAdditional, "again", false, "Also invite those who are members or have used a code.")
	return command
}

func (f inviteFlags) listInvitees(command *cobra.Command, arguments []string) ([]roster.Invitation, error) {
	switch {
	case (f.sheetPath == "") == (len(arguments) == 0) || f.sheetPath != "" && f.contact != "":
		return nil, cli.NewUsageError("give either NAME, with an optional --contact, or --sheet")
	case f.validity.Duration < time.Second || f.validity.Duration > maxInvitationValidity:
		return nil, cli.NewUsageError("--expires-in is %s, expected 1s to 366d", f.validity)
	case f.stake > membership.MaxStake:
		return nil, cli.NewUsageError("--stake is %d, expected at most %d", f.stake, uint64(membership.MaxStake))
	case f.sheetPath == "":
		person := roster.NewPerson(arguments[0], f.contact)
		if person.Name == "" || person.IsMisdecoded() {
			return nil, cli.NewUsageError("NAME is %q, expected Unicode text that is not empty", arguments[0])
		}
		return []roster.Invitation{{Person: person, Stake: f.stake}}, nil
	}
	sheet, err := parseSheetFile(f.sheetPath, command.InOrStdin(), func(input io.Reader) (registrar.InviteeSheet, error) {
		return registrar.ParseInviteesCSV(input, f.stake)
	})
	if err != nil {
		return nil, fmt.Errorf("nobody was invited from %s:\n%w", f.sheetPath, err)
	}
	if !sheet.HasStakes {
		command.PrintErrf("The sheet has no column named Stake, so each stake is %d.\n", f.stake)
	} else if command.Flags().Changed("stake") {
		return nil, cli.NewUsageError("--stake cannot be used with a sheet that has a Stake column")
	}
	if len(sheet.RowsWithNodeID) > 0 {
		command.PrintErrf("Skipped the rows with a node ID: %s.\n", formatNumbers(sheet.RowsWithNodeID))
	}
	if len(sheet.TotalRows) > 0 {
		command.PrintErrf("Skipped the rows of totals: %s.\n", formatNumbers(sheet.TotalRows))
	}
	return sheet.Invitees, nil
}

func printInvitationCounts(command *cobra.Command, codes []registrar.IssuedCode, skippedCount int) {
	newCount := 0
	for _, code := range codes {
		if code.IsNew {
			newCount++
		}
	}
	command.PrintErrf("Invitations: %d new, %d still open, %d skipped because they have joined.\n", newCount, len(codes)-newCount, skippedCount)
}

func writeCodes(output io.Writer, codes []registrar.IssuedCode) error {
	rows := [][]string{{"name", "contact", "stake", "expires_at", "code"}}
	for _, code := range codes {
		rows = append(rows, []string{
			roster.QuoteCell(code.Name), roster.QuoteCell(code.Contact), strconv.FormatUint(code.Stake, 10), formatTime(code.ExpiresAt), code.Code,
		})
	}
	return roster.WriteCSV(output, rows)
}

func (f *registryFlags) newUninviteCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "uninvite (NAME | CONTACT | CODE)... --network PATH",
		Short: "Revoke codes that have not been used",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			opened, err := f.openRegistrar(command)
			if err != nil {
				return err
			}
			edit, removeFromRoster := opened.NewRevocation(arguments)
			if err := f.editRegistry(command, edit); err != nil || f.isDryRun {
				return err
			}
			command.PrintErrf("Revoked codes: %d.\n", len(arguments))
			return removeFromRoster(command.Context())
		},
	}
}
