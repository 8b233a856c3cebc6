package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/units"
	"github.com/cobalt-relay/colonnade/internal/base/version"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/release"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/budget"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

// Role is what a node does in the network.
type Role string

// The roles.
const (
	RoleMember    Role = "member"
	RoleFull      Role = "full"
	RolePublisher Role = "publisher"
)

// CustodyStep says that GroupCount columns are advertised from FirstRound on.
type CustodyStep struct {
	FirstRound round.Number `json:"first_round"`
	GroupCount int          `json:"group_count"`
}

// BackfillStatus describes what a node still has to download of earlier rounds. Until
// it has their headers, the columns and the bytes are estimated from the rounds so far.
type BackfillStatus struct {
	HeaderCount      int `json:"header_count"`
	ColumnCount      int `json:"column_count"`
	SealCount        int `json:"seal_count"`
	CertificateCount int `json:"certificate_count"`
	// DownloadedBytes counts from the start of this backfill, or of the process.
	DownloadedBytes int64 `json:"downloaded_bytes"`
	RemainingBytes  int64 `json:"remaining_bytes"`
}

// DescribeBackfill returns the nonzero counts of Backfill and the progress, or "" if all are 0.
func (status Status) DescribeBackfill() string {
	s, remainingTime := status.Backfill, time.Duration(status.BackfillSeconds*float64(time.Second))
	var items []string
	for index, count := range []int{s.HeaderCount, s.ColumnCount, s.SealCount, s.CertificateCount} {
		if name := []string{"header", "column", "seal", "certificate"}[index]; count == 1 {
			items = append(items, "1 "+name)
		} else if count > 0 {
			items = append(items, fmt.Sprintf("%d %ss", count, name))
		}
	}
	if len(items) == 0 {
		return ""
	}
	totalBytes, estimate := s.DownloadedBytes+s.RemainingBytes, "nothing is arriving"
	if remainingTime > 0 {
		estimate = fmt.Sprintf("about %s left", max(time.Second, remainingTime.Round(time.Second)))
	}
	return fmt.Sprintf("%s missing; %d%% of %s done, %s", strings.Join(items, ", "), 100*s.DownloadedBytes/max(1, totalBytes), units.FormatBytes(totalBytes), estimate)
}

// Status is a snapshot of a node, and the reply of GET /v1/node.
type Status struct {
	NodeID        identity.NodeID `json:"node_id"`
	NetworkID     round.Hash      `json:"network_id"`
	Version       string          `json:"version"`
	Role          Role            `json:"role"`
	Dissemination core.Design     `json:"dissemination"`
	UptimeSeconds float64         `json:"uptime_seconds"`

	LatestRound round.Number `json:"latest_round"`
	OldestRound round.Number `json:"oldest_round"`
	IsCaughtUp  bool         `json:"is_caught_up"`

	RequiredGroupCount int `json:"required_group_count"`
	// MaxGroupCount is the highest count to which the registry consents.
	MaxGroupCount int `json:"max_group_count"`
	// AdvertisedColumns apply to new rounds, and CustodyHistory to every round.
	// Both are nil while a node with a new or copied disk does not know them.
	AdvertisedColumns []int         `json:"advertised_columns"`
	CustodyHistory    []CustodyStep `json:"custody_history"`
	// ConfigurationVersion is the number of configuration updates that the node has stored.
	ConfigurationVersion uint64 `json:"configuration_version"`
	// IsCustodyProvisional is set until most of a sample of the members have reported this node's newest record.
	IsCustodyProvisional bool `json:"is_custody_provisional"`

	MissingColumnCount  int            `json:"missing_column_count"`
	BackfillSeconds     float64        `json:"backfill_seconds"`
	Backfill            BackfillStatus `json:"backfill"`
	ReceivedColumnBytes int64          `json:"received_column_bytes"`

	Addresses            []string               `json:"addresses"`
	Reachability         transport.Reachability `json:"reachability"`
	PeerCount            int                    `json:"peer_count"`
	DirectoryRecordCount int                    `json:"directory_record_count"`
	// The measured rates are 0 until there is a measurement.
	MeasuredUplinkMbit   float64 `json:"measured_uplink_mbit"`
	MeasuredDownlinkMbit float64 `json:"measured_downlink_mbit"`
	// Traffic is up to healthCheckInterval old.
	Traffic budget.Traffic `json:"traffic"`

	DiskUsedBytes int64 `json:"disk_used_bytes"`
	DiskFreeBytes int64 `json:"disk_free_bytes"`
	// DiskRequiredBytes is the size of a whole retention window at the recent round size.
	DiskRequiredBytes int64 `json:"disk_required_bytes"`
	// DiskBudgetBytes is 0 without a budget.
	DiskBudgetBytes int64 `json:"disk_budget_bytes"`
	// DamagedReadCount counts the reads of stored data that failed since the start.
	DamagedReadCount int `json:"damaged_read_count"`

	// QueuedBytes is the data that waits for a round. It is 0 except on the publisher.
	QueuedBytes int64 `json:"queued_bytes"`
	// Publisher is nil on other nodes.
	Publisher *PublisherStatus `json:"publisher,omitempty"`
	// AnnouncedRelease is nil unless the registry has one. This node may run it already.
	AnnouncedRelease *release.Announcement `json:"announced_release,omitempty"`

	Health health.State `json:"health"`
	// Problems has the most severe first.
	Problems []health.Problem `json:"problems"`
}

// GetStatus returns the node's current status.
func (n *Node) GetStatus(ctx context.Context) (status Status, err error) {
	var observations health.Observations
	err = n.Inspect(ctx, func(machine *protocol.Machine) {
		status = n.readMachine(machine)
		observations = n.readObservations(machine, status)
	})
	if err != nil {
		return status, err
	}
	connections := n.Transport.GetStatus()
	status.Addresses = append([]string{}, connections.Addresses...)
	status.Reachability = connections.Reachability
	status.OldestRound, _ = n.Store.GetBounds()
	status.DiskUsedBytes, status.DiskFreeBytes, err = n.Store.GetUsage()
	observations.StoreError = cmp.Or(observations.StoreError, err)
	if n.publisher != nil {
		for _, usage := range n.publisher.GetUsage() {
			status.QueuedBytes += usage.Queued.Bytes
		}
	}
	status.Traffic, status.DiskBudgetBytes = *n.traffic.Load(), n.config.Budget.DiskBytes
	status.AnnouncedRelease = release.Read(n.registry.Load())
	n.diagnoseNode(&status, observations, connections)
	return status, nil
}

func (n *Node) readMachine(machine *protocol.Machine) Status {
	membership, backfill := machine.Discovery.GetStatus(), machine.Backfill.GetStatus()
	groupCount, rates := machine.Custody.GetCurrentCount(), machine.Link.GetMeasuredRates()
	meanRowCount, _ := n.observed.roundSizes.getMeanRowCount()
	status := Status{
		NodeID: n.config.NodeID, NetworkID: n.config.NetworkID, Version: version.Get(), Role: n.getRole(), Dissemination: n.config.Design,
		UptimeSeconds: machine.Now.Seconds(), LatestRound: machine.GetChainHeight(), IsCaughtUp: machine.Headers.IsCaughtUp(),
		RequiredGroupCount:   min(membership.RequiredGroupCount, membership.PromisedHistory.GetCurrentCount()),
		MaxGroupCount:        membership.MaxGroupCount,
		IsCustodyProvisional: membership.IsCustodyUnconfirmed, ConfigurationVersion: machine.Config.GetConfigurationVersion(),
		MissingColumnCount: backfill.MissingColumnCount, BackfillSeconds: backfill.RemainingTime.Seconds(),
		Backfill: BackfillStatus{
			HeaderCount: backfill.Missing.Headers, ColumnCount: backfill.Missing.Columns, SealCount: backfill.Missing.Seals,
			CertificateCount: backfill.Missing.Certificates, DownloadedBytes: backfill.DownloadedBytes, RemainingBytes: backfill.MissingBytes,
		},
		ReceivedColumnBytes: n.observed.receivedColumnBytes - machine.Fetch.GetStatus().ReadBytes,
		PeerCount:           len(machine.Peers.List()), DirectoryRecordCount: membership.RecordCount,
		MeasuredUplinkMbit: float64(rates.Uplink) / 1e6, MeasuredDownlinkMbit: float64(rates.Downlink) / 1e6,
		DiskRequiredBytes: custody.GetStorageBytes(groupCount, machine.Config.GetStoredRoundCount(), meanRowCount, n.config.ProofBytes),
		DamagedReadCount:  n.disk.GetDamageCount(),
	}
	if n.publisher != nil {
		status.Publisher = new(readPublisherStatus(machine))
	}
	if machine.CustodyState.IsUnknown() {
		return status
	}
	status.AdvertisedColumns = custody.GetColumns(n.config.NodeID, membership.PromisedHistory.GetCurrentCount()).List()
	for _, step := range membership.PromisedHistory {
		status.CustodyHistory = append(status.CustodyHistory, CustodyStep(step))
	}
	return status
}

// getRole runs on the event loop.
func (n *Node) getRole() Role {
	switch {
	case n.config.IsPublisher:
		return RolePublisher
	case n.machine.Custody.GetCurrentCount() == round.ColumnCount:
		return RoleFull
	default:
		return RoleMember
	}
}

const offerTimeout = 10 * time.Second

// ErrOfferPending reports a custody offer that is still queued after offerTimeout.
var ErrOfferPending = errors.New("the offer is queued until this node's disk, most of a sample of the members and half of the voters have stored it")

// OfferGroupCount sets the custody count that the operator offers, and returns
// once that is durable. A rise that the disk cannot hold gives
// discovery.ErrInsufficientSpace, and one beyond a budget gives budget.ErrExceeded.
func (n *Node) OfferGroupCount(ctx context.Context, groupCount int) error {
	ctx, cancel := context.WithTimeoutCause(ctx, offerTimeout, ErrOfferPending)
	defer cancel()
	return n.injectAndWait(ctx, func(onFinished func(error)) core.Event {
		return discovery.CustodyOffered{GroupCount: groupCount, OnFinished: onFinished}
	})
}
