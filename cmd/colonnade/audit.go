package main

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/release"
	"github.com/cobalt-relay/colonnade/internal/operator/roster"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

const (
	defaultAuditTimeout = 10 * time.Second
	defaultCellCount    = 8
	maxCellCount        = 4096
)

// auditThresholds decide the exit status.
type auditThresholds struct{ minCustodianCount, maxFailedCount, minQuorumMargin int }

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit --network PATH",
		Short: "Spot-check the members, and report lost rounds, coverage and margins",
		Long: "Read random cells of retained rounds from the members, without being one, and verify them.\n" +
			"A large network is sampled. Every member is checked before a round is reported as lost.\n" +
			"The exit status is 1 if a round is lost or undecided, if too few members are up to seal, commit or elect,\n" +
			"if publishing is suspended, if a publisher is up and nothing commits, if members have conflicting configuration updates,\n" +
			"or if the result is below --min-custodians or --min-quorum-margin, or above --max-failed.\n" +
			"Otherwise it is 3 if too few voters answered for an election, but the network still commits.",
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command, defaultAuditTimeout)
	command.Flags().Lookup("timeout").Usage = "time that a member has for a connection and for each cell"
	var thresholds auditThresholds
	command.Flags().IntVar(&thresholds.minCustodianCount, "min-custodians", 1, "audited custodians that every column needs")
	command.Flags().IntVar(&thresholds.maxFailedCount, "max-failed", -1, "members that may be up and fail a check (-1: any number)")
	command.Flags().IntVar(&thresholds.minQuorumMargin, "min-quorum-margin", -1, "live voters that the committee needs beyond its quorum (-1: no check)")
	var options reader.AuditOptions
	command.Flags().IntVar(&options.CellCount, "cells", defaultCellCount, "cells to read from each member")
	command.Flags().BoolVar(&options.ChecksAllRounds, "all-rounds", false, "also read cells of every retained round, which takes minutes")
	command.Flags().IntVar(&options.SampleCount, "sample", reader.DefaultAuditSampleCount,
		"random members to check besides publishers, voters and full-custody nodes (0, the default with --max-failed, --down-for and --csv: all)")
	var filter rosterFilter
	command.Flags().Var(&filter.downTime, "down-for", "list only the members that every audit has found down for this long, such as 1d")
	command.Flags().Lookup("down-for").DefValue = ""
	command.Flags().BoolVar(&filter.isOutdated, "outdated", false, "list only the members with a version before the announced one, or else before this program's")
	command.Flags().StringVar(&filter.olderThan, "older-than", "", "list only the members with a version before this one")
	isCSV := command.Flags().Bool("csv", false, "print only the members, as CSV")
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.CellCount < 1 || options.CellCount > maxCellCount {
			return cli.NewUsageError("--cells is %d, expected 1 to %d", options.CellCount, maxCellCount)
		}
		if thresholds.minCustodianCount < 0 {
			return cli.NewUsageError("--min-custodians is %d, expected 0 or more", thresholds.minCustodianCount)
		}
		if options.SampleCount < 0 {
			return cli.NewUsageError("--sample is %d, expected 0 or more", options.SampleCount)
		}
		if filter.hasDownTime = command.Flags().Changed("down-for"); filter.downTime.Duration < 0 || *isCSV && *isJSON {
			return cli.NewUsageError("--down-for must not be negative, and --csv cannot be used with --json")
		}
		if err := release.CheckVersion(filter.olderThan); err != nil && command.Flags().Changed("older-than") {
			return cli.NewUsageError("--older-than: %w", err)
		}
		if (thresholds.maxFailedCount >= 0 || filter.hasDownTime || *isCSV) && !command.Flags().Changed("sample") {
			options.SampleCount = 0 // These concern all members.
		}
		options.MinCustodianCount = thresholds.minCustodianCount
		report, err := runAudit(command, flags, options, filter)
		switch {
		case err != nil:
			return err
		case *isJSON:
			err = cli.WriteJSON(command.OutOrStdout(), report)
		case *isCSV:
			err = report.writeCSV(command.OutOrStdout())
		default:
			err = report.writeText(command.OutOrStdout())
		}
		result := report.Audit
		return cmp.Or(err, errors.Join(checkLosses(result), thresholds.checkAudit(result)), checkElectionConfirmed(result))
	}
	return command
}

func runAudit(command *cobra.Command, flags *clientFlags, options reader.AuditOptions, filter rosterFilter) (auditReport, error) {
	if err := flags.validate(); err != nil {
		return auditReport{}, err
	}
	file, err := network.Load(flags.networkPath)
	if err != nil {
		return auditReport{}, err
	}
	source, err := reader.Open(reader.Options{Network: file, Timeout: flags.timeout})
	if err != nil {
		return auditReport{}, err
	}
	defer source.Close()
	startedAt := time.Now()
	result, err := source.Audit(command.Context(), options)
	if err != nil {
		return auditReport{}, err
	}
	stored, err := recordAudit(command.Context(), file, result, startedAt)
	if err != nil && filter.hasDownTime {
		return auditReport{}, fmt.Errorf("--down-for needs the roster: %w", err)
	}
	// An audit needs no operator's directory, so one that is read-only and has no roster gives no warning.
	if err != nil && (stored == nil || len(stored.Members) > 0) {
		command.PrintErrf("Warning: this audit is not recorded in the roster: %v\n", err)
	}
	if err := filter.resolveVersion(result.AnnouncedRelease); err != nil {
		return auditReport{}, err
	}
	return newAuditReport(result, cmp.Or(stored, &roster.Roster{}), filter, startedAt), nil
}

// checkLosses returns the failures that no flag can allow.
func checkLosses(result reader.Audit) (err error) {
	if len(result.LostRounds) > 0 {
		err = fmt.Errorf("rounds that cannot be recovered: %s", formatNumbers(result.LostRounds))
	}
	if len(result.UndecidedRounds) > 0 {
		err = errors.Join(err, fmt.Errorf("rounds that cannot be recovered and may have been acknowledged: %s",
			formatNumbers(result.UndecidedRounds)))
	}
	if len(result.ConflictingMembers) > 0 {
		err = errors.Join(err, fmt.Errorf("these members count as down, because their updates conflict with this client's; "+
			"see configuration_conflict in docs/running-a-member.md: %v", result.ConflictingMembers))
	}
	if result.AreCommitsStalled {
		err = errors.Join(err, errors.New("no round is being committed, although enough voters answer; see 'colonnade status' on the publishers and the voters"))
	}
	for _, risk := range result.Risks {
		switch {
		case !risk.IsLost():
		case risk.Kind == coverage.RiskCommitting && result.Quorum.State != coverage.QuorumLost:
			err = errors.Join(err, errors.New("a configuration update has suspended publishing"))
		default:
			err = errors.Join(err, fmt.Errorf("too few members are up for %s, or reachable from this machine", risk.Kind))
		}
	}
	return err
}

func checkElectionConfirmed(result reader.Audit) error {
	if quorum := result.Quorum; quorum.ElectionState == coverage.QuorumUnconfirmed {
		return cli.NewUnconfirmedError("the election margin is unconfirmed: the network commits, but only %d voters answered this machine, and an election needs %d",
			quorum.LiveCount, quorum.ElectionQuorum)
	}
	return nil
}

func (t auditThresholds) checkAudit(result reader.Audit) error {
	var thinColumns []int
	kind := "audited"
	if result.RoundCount == 0 {
		kind = "live"
	}
	for _, column := range result.Columns {
		if result.CountCustodians(column) < t.minCustodianCount {
			thinColumns = append(thinColumns, column.Index)
		}
	}
	if len(thinColumns) > 0 {
		return fmt.Errorf("%d columns have fewer %s custodians than --min-custodians %d: %v", len(thinColumns), kind, t.minCustodianCount, thinColumns)
	}
	downCount := result.Members.Advertised - result.Members.Live
	if result.Sample != nil {
		downCount -= result.Sample.UncheckedCount
	}
	if failedCount := result.Members.Failed - downCount; t.maxFailedCount >= 0 && failedCount > t.maxFailedCount {
		return fmt.Errorf("%d members are up and failed a check, more than --max-failed %d", failedCount, t.maxFailedCount)
	}
	quorum := result.Quorum
	hasQuorum := quorum.State != coverage.QuorumLost && quorum.State != coverage.QuorumUnknown
	if t.minQuorumMargin >= 0 && (quorum.Margin < t.minQuorumMargin || !hasQuorum) {
		return fmt.Errorf("the quorum is %s with a margin of %d, expected --min-quorum-margin %d", quorum.State, quorum.Margin, t.minQuorumMargin)
	}
	return nil
}
