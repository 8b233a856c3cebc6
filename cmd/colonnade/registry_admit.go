package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/base/textfile"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/operator/registrar"
)

const defaultWaveTimeout = 5 * time.Minute

func (f *registryFlags) newRequestsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "requests --network PATH",
		Short: "List the nodes that ask for admission, and the size of the next wave; needs no key",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			opened, err := f.openRegistrar(command)
			if err != nil {
				return err
			}
			requests, err := opened.ReadRequests(command.Context())
			if err != nil {
				return err
			}
			if f.isJSON {
				return cli.WriteJSON(command.OutOrStdout(), requests)
			}
			var text bytes.Buffer
			fmt.Fprintf(&text, "%s Open invitations without a request: %d.\n", describeApplicants(requests.Applicants), requests.UnansweredCount)
			fmt.Fprintln(&text, cmp.Or(requests.Wave.Awaited, fmt.Sprintf("The next wave can have %d nodes.", requests.Wave.Size)))
			writeApplicants(&text, requests.Applicants)
			_, err = text.WriteTo(command.OutOrStdout())
			return err
		},
	}
}

func describeApplicants(applicants []registrar.Applicant) string {
	requests := registrar.Requests{Applicants: applicants}
	return fmt.Sprintf("Waiting nodes: %d running, %d not running, %d with another node's code, %d with an unusable code.",
		requests.CountApplicants(registrar.ApplicantRunning), requests.CountApplicants(registrar.ApplicantStopped),
		requests.CountApplicants(registrar.ApplicantDuplicate), requests.CountApplicants(registrar.ApplicantRefused))
}

func writeApplicants(text *bytes.Buffer, applicants []registrar.Applicant) {
	if len(applicants) == 0 {
		return
	}
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE ID\tSTATE\tSTAKE\tNAME")
	for _, applicant := range applicants {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", applicant.NodeID, applicant.State, applicant.Request.Invitation.Stake, cmp.Or(applicant.Name, "-"))
	}
	_ = table.Flush() // A bytes.Buffer never fails.
}

func (f *registryFlags) newAdmitCommand() *cobra.Command {
	var options registrar.AdmitOptions
	var requestsPath string
	timeout := network.Duration{Duration: defaultWaveTimeout}
	command := &cobra.Command{
		Use:   "admit --network PATH",
		Short: "Register the invited nodes that are running, in safe waves, and reseat the committee",
		Long: `Register the invited nodes that are running, the longest waiting first. A wave grows the network by at most
half, and by less while members are down or backfilling. The committee is reseated after each wave.
If the next wave is not safe within --wait, the command says why and ends with status 0. Repeat it later.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if f.isOffline && requestsPath == "" {
				return cli.NewUsageError("--offline needs --requests")
			}
			if timeout.Duration < 0 || command.Flags().Changed("wave-size") && options.WaveSize < 1 {
				return cli.NewUsageError("--wait must not be negative, and --wave-size must be at least 1")
			}
			if requestsPath != "" {
				if options.Collected, err = readRequestsFile(requestsPath); err != nil {
					return err
				}
			}
			options.Timeout = timeout.Duration
			return f.admitNodes(command, options)
		},
	}
	command.Flags().Var(&timeout, "wait", "Longest wait until each wave is safe, such as 0s, 2h or 7d.")
	command.Flags().IntVar(&options.WaveSize, "wave-size", 0, "Admit one wave of up to this many nodes, even if that is not safe.")
	command.Flags().StringVar(&requestsPath, "requests", "", "Admit one wave from this output of 'colonnade registry requests --json'.")
	return command
}

func readRequestsFile(path string) (*registrar.Requests, error) {
	text, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	requests := new(registrar.Requests)
	if err := json.Unmarshal(text, requests); err != nil || requests.RegistryHead == nil || requests.Wave.Size < 0 {
		return nil, fmt.Errorf("%s is not the output of 'colonnade registry requests --json'", path)
	}
	return requests, nil
}

func (f *registryFlags) admitNodes(command *cobra.Command, options registrar.AdmitOptions) error {
	opened, err := f.openRegistrar(command)
	if err != nil {
		return err
	}
	output, errorOutput := command.OutOrStdout(), command.ErrOrStderr()
	options.IsDryRun, options.Confirm = f.isDryRun, func(change registrar.Change) bool {
		return f.isConfirmed || writeImpact(errorOutput, change.Impact) == nil && cli.AskConfirmation(command.Context(), command.InOrStdin(), errorOutput, "Apply this change?")
	}
	var writeError error
	if !f.isJSON {
		options.OnWave = func(wave registrar.AdmittedWave) { writeError = cmp.Or(writeError, writeWave(output, wave)) }
	}
	admission, err := opened.Admit(command.Context(), options)
	if errors.Is(err, registrar.ErrNotConfirmed) {
		err = fmt.Errorf("%w; pass --yes to apply it", err)
	}
	if f.isJSON && (err == nil || len(admission.Waves) > 0) {
		return errors.Join(err, cli.WriteJSON(output, admission))
	} else if err != nil {
		return err
	}
	admittedCount := 0
	for _, wave := range admission.Waves {
		admittedCount += len(wave.Admitted)
	}
	summary := fmt.Sprintf("Admitted nodes: %d. %s", admittedCount, describeApplicants(admission.Remaining))
	if f.isDryRun {
		summary = "Dry run: nothing was written or sent."
	}
	if admission.Awaited != "" {
		summary += "\nThe next wave is not safe yet. " + admission.Awaited
	}
	_, err = fmt.Fprintln(output, summary)
	return cmp.Or(writeError, err)
}

func writeWave(output io.Writer, wave registrar.AdmittedWave) error {
	var text bytes.Buffer
	fmt.Fprintf(&text, "Registry version %d, member count %d: %d admitted.\n", wave.Version, wave.MemberCount, len(wave.Admitted))
	for _, applicant := range wave.Admitted {
		fmt.Fprintf(&text, "  %s  %s\n", applicant.NodeID, cmp.Or(applicant.Name, "-"))
	}
	_ = writeImpact(&text, wave.Impact) // A bytes.Buffer never fails.
	_, err := text.WriteTo(output)
	return err
}
