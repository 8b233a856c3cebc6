package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

var (
	// ErrNotPublisher reports a request for the publisher to a node without its key.
	ErrNotPublisher = errors.New("node is not the publisher")
	// ErrStandby reports a submission to a publisher while another one is active.
	ErrStandby = errors.New("this publisher is a standby, and another one is active")
)

func (n *Node) openPublisher() (err error) {
	if !n.config.IsPublisher {
		return nil
	}
	n.publisher, err = publisher.Open(publisher.Options{
		FS: n.FS, Directory: filepath.Join(n.DataDirectory, PublisherDirectoryName), Store: n.Store, ProofBytes: n.config.ProofBytes,
		Parameters: n.config.Parameters, MaxQueueBytes: n.Config.GetMaxQueueBytes(), Now: n.Now,
		Inject: n.Inject,
	})
	return err
}

// isAwaitingRelease reports whether the publisher stored a round and stopped
// before its release time. The machine must not serve that round until then.
func (n *Node) isAwaitingRelease(number round.Number) bool {
	rounds, err := n.Store.ListRounds(number, number)
	if err != nil || len(rounds) == 0 {
		return false // An unreadable round cannot be served either.
	}
	variant := rounds[0].Variants[0]
	return !variant.IsAccepted && variant.ReleasedAt.After(n.Now())
}

// informPublisher handles the notices that concern the queue. It runs on the event loop.
func (n *Node) informPublisher(notice core.Event) {
	switch notice := notice.(type) {
	case core.ConfigurationChanged:
		n.publisher.SetParameters(notice.Config.Parameters)
	case core.CheckpointLearned:
		n.publisher.SetCommittedRound(notice.Proof.Checkpoint.Round.Number)
		n.observed.loggedSubmissionCount = 0
	case publishing.RoundSkipped:
		n.Logger.Error("committed round is unreadable; its retry keys may be missing",
			"round", notice.Number, "error", notice.Err)
	case tokens.OwnTokenRefused:
		n.authenticator.refused.Store(&notice.Credential)
	case tokens.OperatorTokenDerived:
		n.authenticator.derived.Store(&notice.Credential)
	case tokens.TableChanged:
		n.publisher.SetTokens(notice.Table)
	case publishing.Acknowledged:
		n.logAcknowledgement(notice.Acknowledgement)
	case publishing.SubmissionDropped:
		n.Logger.Log(context.Background(), n.limitLogLevel(slog.LevelError), "submission dropped", "namespace", notice.Namespace, "bytes", notice.Length, "sha256", notice.Digest, "error", notice.Err)
	case publishing.EncodingFailed:
		n.Logger.Error("encoding failed", "error", notice.Err)
	}
}

// maxLoggedSubmissionCount bounds the submissions that are logged above the debug level between two checkpoints.
const maxLoggedSubmissionCount = 16

// limitLogLevel counts a line about one submission, and returns its level.
func (n *Node) limitLogLevel(level slog.Level) slog.Level {
	if n.observed.loggedSubmissionCount++; n.observed.loggedSubmissionCount > maxLoggedSubmissionCount {
		return slog.LevelDebug
	}
	return level
}

func (n *Node) logAcknowledgement(published publishing.Acknowledgement) {
	level, message := slog.LevelInfo, "published"
	if published.IsRetry {
		message = "queued data was published earlier"
	}
	if published.IsDurabilityReduced {
		level = slog.LevelWarn
	}
	n.Logger.Log(context.Background(), n.limitLogLevel(level), message, "namespace", published.Namespace, "entries", len(published.References), "bytes", published.Length,
		"sha256", published.Digest, "reference", published.Reference, "is_durability_reduced", published.IsDurabilityReduced)
}

// GetMaxWaiterCount returns how many submissions may wait for their result. It is 0 unless the node is a publisher.
func (n *Node) GetMaxWaiterCount() int {
	if n.publisher == nil {
		return 0
	}
	return cmp.Or(n.MaxWaiterCount, publisher.GetMaxWaiterCount())
}

// CountShares returns the number of equal shares of a publisher's limits.
func (n *Node) CountShares() int { return n.publisher.CountShares() }

// PublisherStatus is the reply of GET /v1/publisher.
type PublisherStatus struct {
	State election.State `json:"state"`
	// Term is the highest term that the publisher knows.
	Term round.Term `json:"term"`
	// PendingLaunch is nil unless the publisher waits for ConfirmLaunch.
	PendingLaunch *election.PendingLaunch `json:"pending_launch,omitempty"`
	// RowLimit is the size to which back-pressure limits rounds, or 0 without a term.
	RowLimit int `json:"row_limit"`
	// IsReady is set while the publisher is active and has read the retry keys and tokens.
	IsReady bool `json:"is_ready"`
	// Stall is the reason why an active publisher acknowledges nothing.
	Stall publishing.Stall `json:"stall,omitempty"`
	// QueuedCount counts the complete submissions that are not acknowledged yet.
	QueuedCount         int     `json:"queued_count"`
	OldestQueuedSeconds float64 `json:"oldest_queued_seconds"`
	// LastAcknowledgedRound ends the newest acknowledged submission of any publisher. It is
	// 0 if there is none since an hour before the start.
	LastAcknowledgedRound round.Number `json:"last_acknowledged_round,omitzero"`
	LastAcknowledgedAt    time.Time    `json:"last_acknowledged_at,omitzero"`
}

// GetPublisherStatus returns the state of this node's publisher.
func (n *Node) GetPublisherStatus(ctx context.Context) (status PublisherStatus, err error) {
	if n.publisher == nil {
		return status, ErrNotPublisher
	}
	err = n.Inspect(ctx, func(machine *protocol.Machine) { status = readPublisherStatus(machine) })
	return status, err
}

func readPublisherStatus(machine *protocol.Machine) PublisherStatus {
	candidate, queue := machine.Candidate.GetStatus(), machine.Publishing.GetStatus()
	return PublisherStatus{
		State: candidate.State, Term: candidate.Term, RowLimit: queue.RowLimit, IsReady: queue.IsReady, Stall: queue.Stall,
		QueuedCount: queue.QueuedCount, OldestQueuedSeconds: queue.OldestQueuedFor.Seconds(), PendingLaunch: candidate.PendingLaunch,
		LastAcknowledgedRound: queue.LastAcknowledgedRound, LastAcknowledgedAt: queue.LastAcknowledgedAt.UTC(),
	}
}

// checkNotStandby returns ErrStandby or ErrNotPublisher if requests belong to another node.
func (n *Node) checkNotStandby(ctx context.Context) error {
	status, err := n.GetPublisherStatus(ctx)
	if err == nil && status.State == election.StateStandby {
		return ErrStandby
	}
	return err
}

// Publish queues data and returns once a committed checkpoint counts it, and it is as durable as the members allow.
func (n *Node) Publish(ctx context.Context, request publisher.Request, data io.Reader) (publishing.Acknowledgement, error) {
	if err := n.checkNotStandby(ctx); err != nil {
		return publishing.Acknowledgement{}, err
	}
	published, err := n.publisher.Submit(ctx, request, data)
	if err != nil {
		return published, err
	}
	return n.awaitDurability(ctx, published)
}

// PublishBatch is Publish for several entries.
func (n *Node) PublishBatch(ctx context.Context, request publisher.Request, entries publisher.EntrySource) (publishing.Acknowledgement, error) {
	if err := n.checkNotStandby(ctx); err != nil {
		return publishing.Acknowledgement{}, err
	}
	published, err := n.publisher.SubmitBatch(ctx, request, entries)
	if err != nil {
		return published, err
	}
	return n.awaitDurability(ctx, published)
}
