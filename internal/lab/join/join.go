// Package join measures how one node of a generated network backfills, while new rounds are published.
//
// That node, the subject, is a worker process with default settings behind an emulated link. All other
// nodes run in this process, on the links of the reference network. Every column that is read from the
// subject, and finally its whole store, is compared with the publisher's.
package join

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/harddisk"
	"github.com/cobalt-relay/colonnade/internal/lab/report"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
)

const (
	pollPeriod     = 100 * time.Millisecond
	progressPeriod = 5 * time.Second
	// warmUpTime lets a new node measure its link.
	warmUpTime = 10 * time.Second
)

// Options describe a measurement.
type Options struct {
	// Directory holds a stopped devnet with a generated chain, and NodeName names the subject.
	Directory, NodeName string
	// WorkerCommand starts a worker.
	WorkerCommand []string
	// KeepsStore is false if the subject starts with an empty store.
	KeepsStore bool
	// GroupCount, if not 0, replaces the subject's configured count.
	GroupCount  int
	CoreCount   int
	LinkMbit    float64
	RoundTrip   time.Duration
	HasHardDisk bool
	// RestartPeriod, if not 0, is the time after which the subject is killed and started again.
	RestartPeriod time.Duration
	// RowCount is the size of the new rounds.
	RowCount int
	// ReadRate is the number of random old columns that are read from the subject each second.
	ReadRate float64
	// MinDuration keeps the network running after the backfill.
	MinDuration time.Duration
	// ProfilePath, if not empty, receives a CPU profile of the subject's last process.
	ProfilePath string
	Progress    io.Writer
}

// Result describes the subject, from its first start until it reports that nothing is missing.
type Result struct {
	Seconds float64 `json:"seconds"`
	// FetchedColumnBytes and StoredColumnBytes are the chunk data that backfill has downloaded and stored.
	FetchedColumnBytes int64 `json:"fetched_column_bytes"`
	StoredColumnBytes  int64 `json:"stored_column_bytes"`
	// MetadataBytes are the replies with headers, seals and certificates.
	MetadataBytes int64 `json:"metadata_bytes"`
	// Whole covers that time, and Steady its part after warmUpTime, if there is one.
	Whole            Rate              `json:"whole"`
	Steady           Rate              `json:"steady,omitzero"`
	LinkBytes        int64             `json:"link_bytes"`
	CPUSeconds       float64           `json:"cpu_seconds"`
	MaxResidentBytes int64             `json:"max_resident_bytes"`
	RestartCount     int               `json:"restart_count"`
	Disk             harddisk.Counters `json:"disk"`

	// The fields below cover the whole run. WaitSeconds omits the rounds whose release the subject missed.
	WaitSeconds []float64 `json:"wait_seconds"`
	// ServedReadCount reads returned their column, and RefusedReadCount failed.
	ServedReadCount  int `json:"served_read_count"`
	RefusedReadCount int `json:"refused_read_count"`
}

// Rate is that of the stored columns and the metadata.
type Rate struct {
	Mbit float64 `json:"mbit"`
	// SpareDownlinkShare is their share, with packet headers, of the downlink that the
	// custody and sampled columns of the new rounds leave.
	SpareDownlinkShare float64 `json:"spare_downlink_share"`
}

// progress is what the subject has obtained at one time.
type progress struct {
	at                     time.Time
	usefulBytes, liveBytes int64
}

type run struct {
	Options
	manifest devnet.Manifest
	sources  *sources
	subject  *subject
	// tasks end with the context of Run.
	tasks sync.WaitGroup

	mutex  sync.Mutex
	result Result
	// readError describes the first read with wrong bytes.
	readError error
}

// Run returns an error if ctx ends before the backfill, or if the subject serves or stores anything wrong.
func Run(ctx context.Context, options Options) (Result, error) {
	layout, err := devnet.LoadLayout(options.Directory)
	if err != nil || layout == nil {
		return Result{}, cmp.Or(err, fmt.Errorf("%s holds no devnet", options.Directory))
	}
	portLocks := devnet.PortLocks{}
	defer portLocks.Release()
	r := &run{Options: options}
	if r.manifest, _, err = devnet.Prepare(options.Directory, *layout, portLocks); err != nil {
		return Result{}, err
	}
	index := slices.IndexFunc(r.manifest.Nodes, func(described devnet.Node) bool { return described.Name == options.NodeName })
	if index < 0 || r.manifest.Nodes[index].Role == node.RolePublisher {
		return Result{}, fmt.Errorf("the devnet has no member %q", options.NodeName)
	}
	if r.subject, err = newSubject(options, r.manifest.Nodes[index]); err != nil {
		return Result{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	if err = r.startSources(ctx, slices.Delete(slices.Clone(r.manifest.Nodes), index, index+1)); err == nil {
		err = r.measureSubject(ctx)
	}
	cancel()
	r.tasks.Wait()
	return r.result, errors.Join(err, r.readError, r.sources.getError())
}

func (r *run) measureSubject(ctx context.Context) error {
	if !r.KeepsStore {
		if err := os.RemoveAll(filepath.Join(r.subject.DataDirectory, node.StoreDirectoryName)); err != nil {
			return err
		}
	}
	startedAt, lastOldRound := time.Now(), r.sources.getNewestRound()
	if err := r.subject.startProcess(); err != nil {
		return err
	}
	defer r.subject.stopProcess()
	r.tasks.Go(func() { r.readColumns(ctx, lastOldRound) })
	status, err := r.waitForBackfill(ctx, startedAt, lastOldRound)
	if err != nil {
		return err
	}
	if !sleep.For(ctx, r.MinDuration-time.Since(startedAt)) {
		return context.Cause(ctx)
	}
	if err := r.measureWaits(ctx, lastOldRound+1); err != nil {
		return err
	}
	r.subject.stopProcess()
	return r.compareStore(ctx, status, lastOldRound)
}

// waitForBackfill restarts the subject when that is due, and fills in the result once it is complete.
func (r *run) waitForBackfill(ctx context.Context, startedAt time.Time, lastOldRound round.Number) (status node.Status, err error) {
	var reportedAt time.Time
	var warm progress
	restartedAt, restartCount := startedAt, 0
	for sleep.For(ctx, pollPeriod) {
		if status, err = r.subject.GetClient().GetNode(ctx); r.subject.hasExited() {
			return status, fmt.Errorf("the subject has exited; see its %s", devnet.LogFileName)
		} else if err != nil {
			continue // It is starting.
		}
		r.subject.updateSample()
		if time.Since(reportedAt) >= min(progressPeriod, time.Since(startedAt)/2) {
			reportedAt = time.Now()
			fmt.Fprintf(r.Progress, "%5.1f s: %s; %.1f MB received, paced to %.1f Mbit/s\n", time.Since(startedAt).Seconds(), describeStatus(status),
				float64(r.subject.getTotals().LinkBytes)/1e6, float64(r.subject.getProcess().sample.PacedBitsPerSecond)/1e6)
		}
		totals := r.subject.getTotals()
		current := progress{time.Now(), totals.StoredColumnBytes + totals.MetadataBytes, r.sources.countLiveBytes(lastOldRound+1, len(status.AdvertisedColumns))}
		if warm.at.IsZero() && time.Since(startedAt) >= warmUpTime {
			warm = current
		}
		if status.MissingColumnCount == 0 && len(status.AdvertisedColumns) >= r.GroupCount {
			totals.Seconds, totals.RestartCount = time.Since(startedAt).Seconds(), restartCount
			totals.Whole, totals.Steady = r.computeRate(progress{at: startedAt}, current), r.computeRate(warm, current)
			r.recordTotals(totals)
			return status, nil
		}
		if r.RestartPeriod > 0 && time.Since(restartedAt) > r.RestartPeriod {
			r.subject.killProcess()
			if restartedAt, restartCount, err = time.Now(), restartCount+1, r.subject.startProcess(); err != nil {
				return status, err
			}
		}
	}
	return status, fmt.Errorf("the backfill is incomplete (%s): %w", describeStatus(status), context.Cause(ctx))
}

func describeStatus(status node.Status) string {
	return cmp.Or(status.DescribeBackfill(), "nothing is known to be missing")
}

func (r *run) computeRate(start, end progress) Rate {
	if start.at.IsZero() || start.at.Equal(end.at) {
		return Rate{}
	}
	usefulBytes, seconds := float64(end.usefulBytes-start.usefulBytes), end.at.Sub(start.at).Seconds()
	spareBytes := r.LinkMbit*1e6/8*seconds/report.PacketOverhead - float64(end.liveBytes-start.liveBytes)
	return Rate{Mbit: usefulBytes * 8 / 1e6 / seconds, SpareDownlinkShare: usefulBytes / spareBytes}
}

func (r *run) recordTotals(totals Result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	totals.ServedReadCount, totals.RefusedReadCount = r.result.ServedReadCount, r.result.RefusedReadCount
	r.result = totals
}

// measureWaits waits for the subject's verdict on every round from first on.
func (r *run) measureWaits(ctx context.Context, first round.Number) error {
	for number, last := first, r.sources.getNewestRound(); number <= last; {
		verdict, _ := r.subject.GetClient().GetRound(ctx, number) // A failed request is repeated.
		if verdict.Status != node.VerdictAccepted {
			if !sleep.For(ctx, pollPeriod) {
				return fmt.Errorf("the subject has not accepted round %d: %w", number, context.Cause(ctx))
			}
			continue
		}
		if number++; r.subject.wasRunningAt(time.Time(verdict.ReleasedAt)) {
			r.result.WaitSeconds = append(r.result.WaitSeconds, verdict.GetLatency().Seconds())
		}
	}
	return nil
}
