package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/base/units"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/node/daemon"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

const recentRoundCount = 5

type statusReport struct {
	node.Status
	RecentRounds []api.Round `json:"recent_rounds"`
}

// nodeFlags select the node whose API a command asks.
type nodeFlags struct{ url, dataDirectory string }

func addNodeFlags(command *cobra.Command) *nodeFlags {
	flags := new(nodeFlags)
	command.Flags().StringVar(&flags.url, "api", "", "URL of the node's HTTP API (default: that of the node in --data-dir, COLONNADE_API_ADDRESS, or http://"+node.DefaultConfig().APIAddress+")")
	command.Flags().StringVar(&flags.dataDirectory, "data-dir", os.Getenv("COLONNADE_DATA_DIR"), "data directory of a node on this host")
	return flags
}

func (f *nodeFlags) findClient(command *cobra.Command) (client api.Client, err error) {
	if client.URL = f.url; !command.Flags().Changed("api") {
		client.URL, err = daemon.FindAPIURL(f.dataDirectory, os.LookupEnv)
		if err != nil && !command.Flags().Changed("data-dir") { // A flag of the node can have overridden the variable.
			client.URL, err = daemon.FindAPIURL("", os.LookupEnv)
		}
		if err != nil {
			return client, fmt.Errorf("cannot find the node's API, so give --api: %w", err)
		}
		if err := f.checkNodeID(command.Context(), client); err != nil {
			return client, err
		}
	}
	return client, validateAPIURL(client.URL)
}

// checkNodeID fails unless the node of the data directory answers. Another one may have its address while it is stopped.
func (f *nodeFlags) checkNodeID(ctx context.Context, client api.Client) error {
	if f.dataDirectory == "" {
		return nil
	}
	key, err := identity.ReadKeyFile(filepath.Join(f.dataDirectory, identity.KeyFileName))
	if err != nil {
		return nil //nolint:nilerr // A gateway has no identity, and another user cannot read it.
	}
	status, err := fetchNodeStatus(ctx, client)
	if id := identity.GetNodeID(key); err == nil && status.NodeID != id {
		return fmt.Errorf("node %s of %s is not running; %s is the API of node %s", id, f.dataDirectory, client.URL, status.NodeID)
	}
	return err
}

func fetchNodeStatus(ctx context.Context, client api.Client) (node.Status, error) {
	status, err := client.GetNode(ctx)
	if err != nil {
		err = fmt.Errorf("no status from %s; is the node running, and is --api its api_address? %w", client.URL, err)
	}
	return status, err
}

func newStatusCommand() *cobra.Command {
	var target *nodeFlags
	var isJSON, isChecking bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show one node's custody, backfill, recent rounds and problems",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			client, err := target.findClient(command)
			if err != nil {
				return err
			}
			report, err := fetchStatusReport(command.Context(), client)
			if refusal, _ := errors.AsType[*api.Error](err); isChecking && refusal != nil && refusal.Code == "not_found" {
				return client.GetJSON(command.Context(), "/readyz", new(any)) // A gateway has no status.
			}
			if err != nil {
				return err
			}
			if isJSON {
				err = cli.WriteJSON(command.OutOrStdout(), report)
			} else {
				err = report.writeText(command.OutOrStdout())
			}
			if err == nil && isChecking && !report.Health.IsReady() {
				return fmt.Errorf("the node is %s", report.Health)
			}
			return err
		},
	}
	target = addNodeFlags(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	command.Flags().BoolVar(&isChecking, "check", false, "exit with status 1 if the node or gateway is not ready, or knows of lost data")
	return command
}

func fetchStatusReport(ctx context.Context, client api.Client) (statusReport, error) {
	status, err := fetchNodeStatus(ctx, client)
	if err != nil {
		return statusReport{}, err
	}
	return statusReport{Status: status, RecentRounds: fetchRecentRounds(ctx, client, status)}, nil
}

// fetchRecentRounds stops at a round that cannot be read, which must not hide the problem that explains it.
func fetchRecentRounds(ctx context.Context, client api.Client, status node.Status) []api.Round {
	rounds := []api.Round{}
	for number := status.LatestRound; number >= max(1, status.OldestRound) && len(rounds) < recentRoundCount; number-- {
		recent, err := client.GetRound(ctx, number)
		if err != nil {
			break
		}
		rounds = append(rounds, recent)
	}
	return rounds
}

func formatLinkRate(mbit float64) string {
	if mbit == 0 {
		return "not measured"
	}
	return fmt.Sprintf("%.1f Mbit/s", mbit)
}

func (r statusReport) writePublisherRows(table io.Writer) {
	publisher := r.Publisher
	state, acknowledged, queue := string(publisher.State), "nothing within the last hour", "empty"
	if health.HasProblem(r.Problems, health.PublisherKeyRevoked.Code) {
		state = "its key is revoked"
	} else if publisher.Stall != "" {
		state += ", but stalled: " + strings.ReplaceAll(string(publisher.Stall), "_", " ")
	}
	if publisher.LastAcknowledgedRound > 0 {
		acknowledged = fmt.Sprintf("last in round %d, at %s", publisher.LastAcknowledgedRound, publisher.LastAcknowledgedAt.Format(time.RFC3339))
	}
	if publisher.QueuedCount > 0 {
		queue = fmt.Sprintf("%d waiting, %s, the oldest for %s",
			publisher.QueuedCount, units.FormatBytes(r.QueuedBytes), time.Duration(publisher.OldestQueuedSeconds)*time.Second)
	}
	fmt.Fprintf(table, "Publisher\t%s\nAcknowledged\t%s\nQueue\t%s\n", state, acknowledged, queue)
}

func (r statusReport) writeText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	uptime := time.Duration(r.UptimeSeconds) * time.Second
	fmt.Fprintf(table, "Node\t%s (%s, version %s, up %s)\n", r.NodeID, r.Role, r.Version, uptime)
	fmt.Fprintf(table, "Health\t%s\n", r.Health)
	if r.Publisher != nil {
		r.writePublisherRows(table)
	}
	fmt.Fprintf(table, "Peers\t%d connected, %d members known; reachability: %s\n", r.PeerCount, r.DirectoryRecordCount, r.Reachability)
	fmt.Fprintf(table, "Link\tdownlink %s, uplink %s\n", formatLinkRate(r.MeasuredDownlinkMbit), formatLinkRate(r.MeasuredUplinkMbit))
	columns := strings.Trim(fmt.Sprint(r.AdvertisedColumns), "[]")
	if len(r.AdvertisedColumns) == round.ColumnCount {
		columns = "all"
	}
	if r.AdvertisedColumns == nil {
		fmt.Fprintf(table, "Custody\tnot known until more members answer, %d required\n", r.RequiredGroupCount)
	} else {
		fmt.Fprintf(table, "Custody\t%d columns advertised, %d required: %s\n", len(r.AdvertisedColumns), r.RequiredGroupCount, columns)
	}
	fmt.Fprintf(table, "Backfill\t%s\n", describeBackfill(r.Status))
	fmt.Fprintf(table, "Disk\t%s used, %s free; grows to %s at the recent round size%s\n",
		units.FormatBytes(r.DiskUsedBytes), units.FormatBytes(r.DiskFreeBytes), units.FormatBytes(max(r.DiskUsedBytes, r.DiskRequiredBytes)), describeBudget(r.DiskBudgetBytes))
	fmt.Fprintf(table, "Traffic\t%s since %s; about %s by %s%s\n", units.FormatBytes(r.Traffic.UsedBytes), r.Traffic.MonthStart.Format(time.DateOnly),
		units.FormatBytes(r.Traffic.ForecastBytes), r.Traffic.MonthEnd.Format(time.DateOnly), describeBudget(r.Traffic.BudgetBytes))
	for _, recent := range r.RecentRounds {
		fmt.Fprintf(table, "Round %d\t%s", recent.Round, recent.Status)
		if recent.Status == node.VerdictAccepted {
			fmt.Fprintf(table, " after %.2f s", recent.GetLatency().Seconds())
		}
		if recent.IsCatchUp {
			fmt.Fprint(table, " (catch-up)")
		}
		fmt.Fprintln(table)
	}
	if len(r.Problems) == 0 {
		fmt.Fprintln(table, "\nNo problems.")
	}
	for _, problem := range r.Problems {
		fmt.Fprintf(table, "\nProblem (%s): %s\n  What to do: %s\n", problem.Code, problem.Message, problem.Remedy)
	}
	return table.Flush()
}

func describeBudget(budgetBytes int64) string {
	if budgetBytes == 0 {
		return ""
	}
	return "; budget " + units.FormatBytes(budgetBytes)
}

func describeBackfill(status node.Status) string {
	switch progress := status.DescribeBackfill(); {
	case progress != "":
		return progress
	case status.MissingColumnCount == 1: // The count is at least 1 until the node is known to be complete.
		return "not known to be complete"
	default:
		return fmt.Sprintf("%d columns missing", status.MissingColumnCount)
	}
}
