package engine

import (
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/netmodel"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// Costs are the CPU and disk times that the engine charges in place of the work.
type Costs struct {
	// ProofBytes and CommitmentBytes are the sizes of the modeled scheme.
	ProofBytes, CommitmentBytes int
	// A verification costs VerifyBatch, plus VerifyColumn for each distinct column
	// and VerifyCell for each cell.
	VerifyBatch, VerifyColumn, VerifyCell time.Duration
	EncodeRow                             time.Duration
	// GetRecoveryTime returns the cost of recovering missingCount cells of one row.
	GetRecoveryTime func(missingCount int) time.Duration

	// VerifySignature is the cost of each signature of a core.SignatureJob.
	VerifySignature time.Duration
	// These are the costs of each of core.Operations. CountTag includes the event loop's work for the attestation.
	VerifyAggregatedSignature, CountTag, DeriveTagKey time.Duration
	// Step is the cost of one event of the machine.
	Step      time.Duration
	Transport netmodel.TransportCosts

	// Sync is the duration of an fsync, and Seek the latency of a read.
	Sync, Seek         time.Duration
	DiskBytesPerSecond int64
	hasHardDisk        bool
}

// GetCosts returns the measured costs of a commitment scheme, "kzg" or "sha256".
// journal/runs/simulator-agreement.md says how they were measured.
func GetCosts(scheme string) (Costs, error) {
	costs := Costs{
		Step: 22 * time.Microsecond, VerifySignature: 70 * time.Microsecond,
		VerifyAggregatedSignature: 35 * time.Microsecond, CountTag: 4 * time.Microsecond, DeriveTagKey: 70 * time.Microsecond,
		Transport: netmodel.TransportCosts{
			SocketCosts: netmodel.SocketCosts{Burst: 65 * time.Microsecond, SentPacket: 2 * time.Microsecond, Read: 220 * time.Microsecond, ReceivedPacket: 12 * time.Microsecond},
			Datagram:    netmodel.SocketCosts{Burst: 18 * time.Microsecond, SentPacket: 3 * time.Microsecond, Read: 55 * time.Microsecond, ReceivedPacket: 6 * time.Microsecond},
			Handshake:   time.Millisecond,
		},
		Sync: 4 * time.Millisecond, Seek: 100 * time.Microsecond, DiskBytesPerSecond: 500e6,
	}
	switch scheme {
	case "kzg":
		costs.ProofBytes, costs.CommitmentBytes = 48, 48
		// Fitted to a CPU with AVX2 and without IFMA. See journal/decisions/kzg-vectors.md.
		costs.EncodeRow = 130 * time.Millisecond
		costs.VerifyBatch, costs.VerifyColumn, costs.VerifyCell = 1800*time.Microsecond, 80*time.Microsecond, 58*time.Microsecond
		costs.GetRecoveryTime = func(missingCount int) time.Duration { return time.Duration(3000+750*missingCount) * time.Microsecond }
	case "sha256":
		costs.ProofBytes, costs.CommitmentBytes = 224, 32
		costs.EncodeRow = 500 * time.Microsecond
		costs.VerifyCell = 2900 * time.Nanosecond
		costs.GetRecoveryTime = func(int) time.Duration { return 500 * time.Microsecond }
	default:
		return Costs{}, fmt.Errorf("no costs for commitment scheme %q, expected kzg or sha256", scheme)
	}
	return costs, nil
}

func (c *Costs) getTransferTime(bytes int) time.Duration {
	return time.Duration(int64(bytes) * int64(time.Second) / c.DiskBytesPerSecond)
}

func (c *Costs) getOperationTime(counts core.Operations) time.Duration {
	return time.Duration(counts.AggregatedSignatures)*c.VerifyAggregatedSignature +
		time.Duration(counts.Tags)*c.CountTag + time.Duration(counts.TagKeys)*c.DeriveTagKey
}
