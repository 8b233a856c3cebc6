package worker

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/harddisk"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/link"
	"github.com/cobalt-relay/colonnade/internal/lab/workload"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/daemon"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
)

// eventQueueLength decouples the node's event loop from the pipe to the runner.
const eventQueueLength = 1024

type worker struct {
	spec        Spec
	conn        *link.Conn
	disk        *faultfs.FS
	hardDisk    *harddisk.FS
	daemon      *daemon.Daemon
	environment atomic.Pointer[Environment]
	events      chan Event
	// source is nil except on a publisher.
	source *workload.Source
}

// getPartition maps a side to link.Profile.Partition, where 0 would reach all sides.
func getPartition(side int) uint16 { return uint16(side%math.MaxUint16 + 1) }

// WaitUntil returns true at the given time, or false as soon as ctx ends.
func WaitUntil(ctx context.Context, at history.Time) bool {
	select {
	case <-time.After(at.Sub(history.Now())):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Run runs a worker until input or ctx ends. It takes over the process: it tunes
// the Go runtime, and exits on a power loss.
func Run(ctx context.Context, input io.Reader, output, log io.Writer) (err error) {
	w := &worker{disk: faultfs.New(), events: make(chan Event, eventQueueLength)}
	decoder := json.NewDecoder(input)
	if err := decoder.Decode(&w.spec); err != nil {
		return fmt.Errorf("read worker specification: %w", err)
	}
	if err := w.openNode(log); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	outputDone := make(chan error)
	go func() { outputDone <- w.writeEvents(output) }()
	go func() {
		w.readCommands(ctx, decoder, group)
		cancel()
	}()
	group.Go(func() error { return w.daemon.Run(ctx) })
	if !w.spec.IsRestart {
		_ = w.daemon.Inject(ctx, election.LaunchConfirmed{}) // Inject fails only on a stopping node.
	}
	if w.spec.IsBackfillMeasured {
		group.Go(func() error { w.measureBackfills(ctx); return nil })
	}
	w.emit(Event{APIURL: w.daemon.API.GetURL()})
	err = group.Wait()
	w.events <- Event{}
	return errors.Join(err, <-outputDone)
}

func (w *worker) openNode(log io.Writer) (err error) {
	w.conn, err = w.spec.Endpoint.Listen()
	if err != nil {
		return err
	}
	w.applyEnvironment(w.spec.Environment)
	options := node.Options{
		DataDirectory: w.spec.DataDirectory, Config: w.spec.Config, Logger: daemon.NewLogger(log, w.spec.Config), PacketConn: w.conn,
		Now:         func() time.Time { return time.Now().Add(w.environment.Load().ClockError) },
		WrapMachine: w.wrapMachine,
	}
	if w.spec.LastRound > 0 {
		w.source, err = workload.NewSource(w.spec.Workload)
		if err != nil {
			return err
		}
	}
	if w.spec.HasDiskFaults {
		options.FS = w.disk
		w.disk.SetHook(w.interceptOperation)
	}
	if w.hardDisk = harddisk.New(cmp.Or(options.FS, vfs.OS)); w.spec.HasHardDisk {
		options.FS = w.hardDisk
	}
	w.daemon, err = daemon.Open(options)
	if err != nil {
		return err
	}
	if !w.spec.IsProcessorCountFixed {
		err = os.Unsetenv("GOMAXPROCS")
	}
	w.daemon.TuneRuntime()
	return err
}

func (w *worker) applyEnvironment(environment Environment) {
	w.environment.Store(&environment)
	w.conn.UpdateProfile(func(profile *link.Profile) { profile.Partition = getPartition(environment.Side) })
	w.disk.SetFull(environment.IsDiskFull)
}

// interceptOperation delays reads and syncs, and adds the real fsync that
// faultfs leaves out, since the host itself may lose power.
func (w *worker) interceptOperation(operation faultfs.Operation) error {
	isSync := operation.Kind == faultfs.KindSync || operation.Kind == faultfs.KindSyncDirectory
	if isSync || operation.Kind == faultfs.KindRead {
		time.Sleep(w.environment.Load().DiskDelay)
	}
	if !isSync {
		return nil
	}
	file, err := os.Open(operation.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // The file was deleted while it was open.
	} else if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (w *worker) emit(event Event) {
	event.At = history.Now()
	w.events <- event
}

// writeEvents writes events until the zero Event. After a failure it discards them.
func (w *worker) writeEvents(output io.Writer) (err error) {
	encoder := json.NewEncoder(output)
	for event := <-w.events; event.At != 0; event = <-w.events {
		if err == nil {
			err = encoder.Encode(event)
		}
		if event.written != nil {
			close(event.written)
		}
	}
	return err
}

func (w *worker) readCommands(ctx context.Context, decoder *json.Decoder, group *errgroup.Group) {
	for {
		var command Command
		switch err := decoder.Decode(&command); {
		case err != nil:
			return
		case command.Environment != nil:
			w.applyEnvironment(*command.Environment)
			w.emit(Event{IsApplied: true})
		case command.IsPowerLoss:
			w.losePower()
		case command.LinkOrigin != 0:
			w.conn.StartSchedule(time.UnixMicro(int64(command.LinkOrigin)))
		case command.IsSample:
			go w.sendSample(ctx)
		case command.ProfilePath != "":
			group.Go(func() error { return profileCPU(ctx, command.ProfilePath) })
		case command.FirstReleaseAt != 0:
			_ = w.daemon.Inject(ctx, firstReleaseScheduled{at: command.FirstReleaseAt}) // Inject fails only on a stopping node.
		}
	}
}

// losePower drops all unsynced writes or, half of the time, tears them.
func (w *worker) losePower() {
	w.conn.UpdateProfile(func(profile *link.Profile) { profile.IsSilent = true })
	random := rand.New(rand.NewPCG(w.spec.Endpoint.Seed, 0))
	if random.IntN(2) == 0 {
		random = nil
	}
	if err := w.disk.LosePower(random); err != nil {
		w.daemon.Logger.Error("power loss emulation failed", "error", err)
	}
	os.Exit(0)
}

// observer reports what the lab measures at the machine's boundary.
type observer struct {
	protocol.Stepper
	worker *worker
}

func (w *worker) wrapMachine(machine *protocol.Machine) protocol.Stepper {
	if !machine.Config.IsPublisher {
		return observer{behavior.WrapMember(machine, w.spec.Behavior), w}
	}
	return observer{w.wrapPublisher(machine), w}
}

func (o observer) Step(clock core.Clock, event core.Event) []core.Action {
	if changed, ok := event.(core.AddressesChanged); ok {
		o.worker.emit(Event{Addresses: changed.Addresses})
	}
	startedAt := history.Now()
	actions := o.Stepper.Step(clock, event)
	for _, action := range actions {
		switch action := action.(type) {
		case core.Notice:
			if record := history.ConvertNotice(action.Event, o.worker.spec.Index, history.Now()); record != nil {
				if record.Checkpoint != nil {
					record.Checkpoint.At = startedAt // Its acknowledgements leave before the step ends.
				}
				o.worker.emit(Event{Record: record})
			} else if _, isGrant := action.Event.(election.TermGranted); isGrant {
				o.worker.emit(Event{HasGranted: true})
			}
		case core.Disconnect:
			if action.IsBan {
				o.worker.emit(Event{Ban: &Ban{Peer: action.Peer, Reason: action.Reason}})
			}
		}
	}
	return actions
}
