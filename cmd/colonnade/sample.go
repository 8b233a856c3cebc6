package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// defaultSampleTimeout outlasts one default round interval, because the newest
// round may still be spreading.
const defaultSampleTimeout = 15 * time.Second

func newSampleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sample [REFERENCE | --round N] --network PATH",
		Short: "Check that data or a round is available, without being a member",
		Long: "Read and verify random columns of a round, and print the verdict and its confidence.\n" +
			"With REFERENCE, do so for each of its rounds and verify their certificates and its index entry.\n" +
			"The exit status is 1 if a round is not available.",
		Args: cobra.MaximumNArgs(1),
	}
	flags := addClientFlags(command, defaultSampleTimeout)
	var options client.SampleOptions
	command.Flags().Uint64Var(&options.Round, "round", 0, "round number (default: the newest)")
	command.Flags().IntVar(&options.ColumnCount, "samples", client.DefaultSampleCount, "number of columns to sample")
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.ColumnCount < 1 || options.ColumnCount > round.ColumnCount {
			return cli.NewUsageError("--samples is %d, expected 1 to %d", options.ColumnCount, round.ColumnCount)
		}
		if options.Round == 0 && command.Flags().Changed("round") {
			return cli.NewUsageError("--round is 0, but rounds count from 1")
		}
		var reference client.Reference
		if len(arguments) > 0 {
			if options.Round > 0 {
				return cli.NewUsageError("REFERENCE and --round exclude each other")
			}
			if err := reference.UnmarshalText([]byte(arguments[0])); err != nil {
				return cli.NewUsageError("%w", err)
			}
		}
		reader, err := flags.openClient()
		if err != nil {
			return err
		}
		defer reader.Close()
		if len(arguments) > 0 {
			return sampleReference(command, reader, reference, options.ColumnCount, *isJSON)
		}
		verdict, err := reader.Sample(command.Context(), options)
		unconfirmed, err := splitUnconfirmed(err)
		if err != nil {
			return err
		}
		printConfigurationNote(command, verdict.Configuration)
		if *isJSON {
			err = cli.WriteJSON(command.OutOrStdout(), verdict)
		} else {
			err = writeVerdict(command.OutOrStdout(), verdict)
		}
		if err == nil && !verdict.IsAvailable {
			return fmt.Errorf("round %d is %w", verdict.Round, client.ErrUnavailable)
		}
		return cmp.Or(err, unconfirmed)
	}
	return command
}

func sampleReference(command *cobra.Command, reader *client.Client, reference client.Reference, columnCount int, isJSON bool) error {
	total, err := reader.SampleReference(command.Context(), reference, columnCount)
	unconfirmed, err := splitUnconfirmed(err)
	if err != nil {
		return err
	}
	printConfigurationNote(command, total.Configuration)
	if isJSON {
		err = cli.WriteJSON(command.OutOrStdout(), total)
	} else {
		err = writeRoundVerdicts(command.OutOrStdout(), total.Rounds)
	}
	if err == nil && !total.IsAvailable {
		return fmt.Errorf("the data or its certificate is %w", client.ErrUnavailable)
	}
	return cmp.Or(err, unconfirmed)
}

func writeRoundVerdicts(output io.Writer, verdicts []client.RoundVerdict) error {
	for _, verdict := range verdicts {
		certificate := "No certificate was found"
		if verdict.IsCertified {
			certificate = "Its certificate is valid"
		} else if !verdict.NeedsCertificate {
			certificate = "It was released before the network had certificates"
		}
		if _, err := fmt.Fprintf(output, "Round %d is %s. %s.\n", verdict.Round, summarizeVerdict(verdict.Verdict), certificate); err != nil {
			return err
		}
	}
	return nil
}

func summarizeVerdict(verdict client.Verdict) (summary string) {
	sampleCount := len(verdict.SampledColumns)
	switch {
	case verdict.HasEquivocation:
		summary = "unavailable: the publisher signed two headers for it"
	case !verdict.IsAvailable:
		summary = fmt.Sprintf("unavailable: %d of %d sampled columns did not arrive: %v", len(verdict.MissingColumns), sampleCount, verdict.MissingColumns)
	case verdict.RowCount == 0:
		summary = "available with confidence 100%: it has no rows"
	default:
		const scale = 1e4 // Rounding down never overstates the confidence.
		summary = fmt.Sprintf("available with confidence %g%%: %d of %d sampled columns verified", math.Floor(100*scale*verdict.Confidence)/scale, sampleCount, sampleCount)
	}
	return summary
}

func writeVerdict(output io.Writer, verdict client.Verdict) error {
	_, err := fmt.Fprintf(output, "Round %d is %s.\nHeader %s, %d rows, released at %s.\n",
		verdict.Round, summarizeVerdict(verdict), verdict.HeaderHash, verdict.RowCount, verdict.ReleasedAt.Format(time.RFC3339Nano))
	return err
}
