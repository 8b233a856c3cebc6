package main

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/base/units"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/operator/registrar"
)

// maxPrintedRiseCount bounds the members whose disks the text output lists.
const maxPrintedRiseCount = 10

// addEditFlags adds the flags of a command that calls editRegistry.
func (f *registryFlags) addEditFlags(command *cobra.Command) *cobra.Command {
	command.Flags().BoolVar(&f.isDryRun, "dry-run", false, "Show the effect of the change, and write and send nothing.")
	command.Flags().BoolVarP(&f.isConfirmed, "yes", "y", false, "Apply the change even if it is harmful.")
	return command
}

func (f *registryFlags) editRegistry(command *cobra.Command, edit registrar.Edit) error {
	opened, err := f.openRegistrar(command)
	if err != nil {
		return err
	}
	output, errorOutput := command.OutOrStdout(), command.ErrOrStderr()
	isImpactShown := false
	edit.IsDryRun, edit.Confirm = f.isDryRun, func(change registrar.Change) bool {
		if f.isConfirmed {
			return true
		}
		isImpactShown = true
		return writeImpact(errorOutput, change.Impact) == nil && cli.AskConfirmation(command.Context(), command.InOrStdin(), errorOutput, "Apply this change?")
	}
	change, err := opened.EditRegistry(command.Context(), edit)
	if errors.Is(err, registrar.ErrNotConfirmed) {
		err = fmt.Errorf("%w; pass --yes to apply it", err)
	} else if err != nil {
		return err
	}
	switch {
	case f.isJSON:
		return errors.Join(err, cli.WriteJSON(output, change))
	case err != nil:
		return err
	case f.isDryRun:
		fmt.Fprintln(output, "Dry run: nothing was written or sent.")
	}
	_, err = fmt.Fprintf(output, "Registry version %d, member count %d: %d added, %d changed, %d removed.\n",
		change.Version, change.MemberCount, change.AddedCount, change.ChangedCount, change.RemovedCount)
	if err != nil || isImpactShown {
		return err
	}
	return writeImpact(output, change.Impact)
}

func formatComparison(counts registrar.Comparison[int]) string {
	if counts.Before == counts.After {
		return fmt.Sprint(counts.After)
	}
	return fmt.Sprintf("%d -> %d", counts.Before, counts.After)
}

func writeImpact(output io.Writer, impact registrar.Impact) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	basis, started := "by stake alone", ""
	if impact.HasRecords {
		basis, started = "members that have started", "; voters that have started "+formatComparison(impact.StartedVoterCount)
	}
	fmt.Fprintf(table, "Coverage:\tcustodians of the thinnest column %s; columns on ordinary members %s of %d (%s)\n",
		formatComparison(impact.MinCustodianCount), formatComparison(impact.OrdinaryColumnCount), round.ColumnCount, basis)
	if settled := impact.SettledOrdinaryColumnCount; settled != impact.OrdinaryColumnCount {
		fmt.Fprintf(table, "Later:\tcolumns on ordinary members %s, once the lower counts take effect\n", formatComparison(settled))
	}
	fmt.Fprintf(table, "Committee:\tvoters %s; quorum %s%s\n", formatComparison(impact.VoterCount), formatComparison(impact.Quorum), started)
	if len(impact.Rises) == 0 {
		fmt.Fprintln(table, "Disks:\tno member needs more space")
	}
	for _, rise := range impact.Rises[:min(len(impact.Rises), maxPrintedRiseCount)] {
		fmt.Fprintf(table, "Disk:\t%s: %s columns, %s -> %s at full rounds\n",
			rise.NodeID, formatComparison(rise.GroupCount), units.FormatBytes(rise.DiskBytes.Before), units.FormatBytes(rise.DiskBytes.After))
	}
	if len(impact.Rises) > maxPrintedRiseCount {
		fmt.Fprintf(table, "Disks:\t%d more members need more space; --json lists all\n", len(impact.Rises)-maxPrintedRiseCount)
	}
	for _, consent := range impact.Consents {
		fmt.Fprintf(table, "Consent:\t%s: up to %d columns\n", consent.NodeID, consent.MaxGroupCount.After)
	}
	for _, warning := range impact.Warnings {
		fmt.Fprintf(table, "Warning:\t%s\n", warning)
	}
	for _, hazard := range impact.Hazards {
		fmt.Fprintf(table, "Harmful:\t%s\n", hazard)
	}
	return table.Flush()
}
