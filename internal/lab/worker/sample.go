package worker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/backfill"
)

const backfillPollPeriod = 100 * time.Millisecond

func (w *worker) sendSample(ctx context.Context) {
	counters := w.conn.GetCounters()
	sample := &Sample{Traffic: history.Traffic{
		ReceivedBytes: int64(counters.Downlink.Bytes), SentBytes: int64(counters.Uplink.Bytes),
		DroppedPacketCount: int64(counters.Downlink.QueueDropCount + counters.Uplink.QueueDropCount), ReceivedByType: map[string]int64{},
	}}
	for name, traffic := range w.daemon.Transport.GetStatus().Traffic {
		sample.Traffic.ReceivedByType[name] = int64(traffic.ReceivedBytes)
	}
	sample.Link.Pings, sample.Disk = w.conn.TakePings(), w.hardDisk.GetCounters()
	inspectError := w.daemon.Inspect(ctx, func(machine *protocol.Machine) {
		sample.Link.MeasuredUplinkBitsPerSecond, sample.Link.MeasuredDownlinkBitsPerSecond = machine.Link.GetUplink(), machine.Link.GetDownlink()
		sample.Usage.PeerCount, sample.RecordCount = len(machine.Peers.List()), len(machine.Directory.ListRecords())
		status := machine.Backfill.GetStatus()
		sample.FetchedBytes, sample.StoredBytes = status.ReceivedBytes, status.CompletedBytes
		sample.PacedBitsPerSecond = machine.Link.GetSpareDownlink()
		for _, id := range w.spec.UncountedNodes {
			if machine.Directory.GetRecord(id) != nil {
				sample.RecordCount--
			}
		}
	})
	if inspectError != nil {
		return // The node is shutting down.
	}
	var diskError error
	sample.Usage.DiskBytes, _, diskError = w.daemon.Store.GetUsage()
	if err := errors.Join(diskError, measureProcess(sample)); err != nil {
		w.daemon.Logger.Warn("resource sample is incomplete", "error", err)
	}
	w.emit(Event{Sample: sample})
}

// measureBackfills reports each period during which the node lacks columns,
// including those shorter than backfillPollPeriod.
func (w *worker) measureBackfills(ctx context.Context) {
	// start is the last poll at which nothing was missing, or the process's start.
	start, wasMissing := history.Backfill{At: history.Now()}, false
	for WaitUntil(ctx, history.Now().Add(backfillPollPeriod)) {
		var status backfill.Status
		if w.daemon.Inspect(ctx, func(machine *protocol.Machine) { status = machine.Backfill.GetStatus() }) != nil {
			return
		}
		current := history.Backfill{
			At: history.Now(), MissingBytes: status.CompletedBytes,
			FetchedBytes: status.ReceivedBytes, LinkBytes: int64(w.conn.GetCounters().Downlink.Bytes),
		}
		if status.MissingColumnCount > 0 {
			wasMissing = true
			continue
		}
		// A download that stored nothing counts too, since it may have repeated a stored column.
		if current.MissingBytes > start.MissingBytes || wasMissing && current.FetchedBytes > start.FetchedBytes {
			w.emit(Event{Backfill: &history.Backfill{
				At: start.At, End: current.At, MissingBytes: current.MissingBytes - start.MissingBytes,
				FetchedBytes: current.FetchedBytes - start.FetchedBytes, LinkBytes: current.LinkBytes - start.LinkBytes,
			}})
		}
		start, wasMissing = current, false
	}
}

func measureProcess(sample *Sample) error {
	var usage syscall.Rusage
	usageError := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	sample.Traffic.CPUSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	descriptors, descriptorError := os.ReadDir("/proc/self/fd")
	sample.Usage.GoroutineCount, sample.Usage.DescriptorCount = runtime.NumGoroutine(), len(descriptors)
	memory, memoryError := os.ReadFile("/proc/self/statm")
	var totalPages, residentPages int64
	if memoryError == nil {
		_, memoryError = fmt.Sscan(string(memory), &totalPages, &residentPages)
	}
	sample.Usage.ResidentBytes = residentPages * int64(os.Getpagesize())
	return errors.Join(usageError, descriptorError, memoryError)
}

// profileCPU writes a CPU profile to path until ctx ends.
func profileCPU(ctx context.Context, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if err = pprof.StartCPUProfile(file); err == nil {
		<-ctx.Done()
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}
