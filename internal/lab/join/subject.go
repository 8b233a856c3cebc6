package join

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/worker"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
)

// startupTime is the time after a start in which a release counts as missed.
const startupTime = 2 * time.Second

// metadataTypes are the messages that carry old headers, seals and certificates.
var metadataTypes = []string{"HeadersReply", "AttachmentsReply", "Seals", "CertificateReply"}

// subject is the measured node.
type subject struct {
	devnet.Node
	options Options
	spec    worker.Spec
	// processes has the running one last.
	processes []*process
}

type process struct {
	command   *exec.Cmd
	input     io.WriteCloser
	startedAt time.Time
	// samples is closed when the process has exited.
	samples chan *worker.Sample
	// sample is the last one, and maxResidentBytes the peak of all.
	sample           worker.Sample
	maxResidentBytes int64
	hasExited        bool
}

func newSubject(options Options, described devnet.Node) (*subject, error) {
	config, err := node.LoadConfig(described.DataDirectory)
	if err != nil {
		return nil, err
	}
	defaults := node.DefaultConfig()
	config.UplinkMbit, config.DownlinkMbit, config.IsLinkMeasured = defaults.UplinkMbit, defaults.DownlinkMbit, defaults.IsLinkMeasured
	config.GroupCount, config.CoreCount = cmp.Or(options.GroupCount, config.GroupCount), options.CoreCount
	endpoint, err := newEndpoint(config, options.LinkMbit, options.RoundTrip)
	return &subject{Node: described, options: options, spec: worker.Spec{
		DataDirectory: described.DataDirectory, Config: config, Endpoint: endpoint,
		Behavior: scenario.BehaviorHonest, HasHardDisk: options.HasHardDisk, IsRestart: true,
	}}, err
}

func (s *subject) getProcess() *process { return s.processes[len(s.processes)-1] }

func (s *subject) startProcess() error {
	log, err := os.OpenFile(filepath.Join(s.DataDirectory, devnet.LogFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	p := &process{command: exec.Command(s.options.WorkerCommand[0], s.options.WorkerCommand[1:]...), startedAt: time.Now(), samples: make(chan *worker.Sample)}
	p.command.Stderr, p.command.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	input, inputErr := p.command.StdinPipe()
	output, outputErr := p.command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, p.command.Start()); err != nil {
		return err
	}
	p.input, s.processes = input, append(s.processes, p)
	go p.readEvents(output)
	p.send(s.spec)
	if s.options.ProfilePath != "" {
		p.send(worker.Command{ProfilePath: s.options.ProfilePath})
	}
	return nil
}

// send ignores a failure, since the process has then exited.
func (p *process) send(value any) { _ = json.NewEncoder(p.input).Encode(value) }

func (p *process) readEvents(output io.Reader) {
	defer close(p.samples)
	for decoder := json.NewDecoder(output); ; {
		var event struct{ Sample *worker.Sample }
		if decoder.Decode(&event) != nil {
			_ = p.command.Wait() // The log has the cause of a failure.
			return
		}
		if event.Sample != nil {
			p.samples <- event.Sample
		}
	}
}

func (s *subject) updateSample() {
	p := s.getProcess()
	p.send(worker.Command{IsSample: true})
	if sample, isRunning := <-p.samples; isRunning {
		p.sample, p.maxResidentBytes = *sample, max(p.maxResidentBytes, sample.Usage.ResidentBytes)
	}
}

// hasExited must not be called while a sample is awaited.
func (s *subject) hasExited() bool {
	p := s.getProcess()
	select {
	case <-p.samples:
		p.hasExited = true
	default:
	}
	return p.hasExited
}

// stopProcess shuts the subject down, unless it has exited.
func (s *subject) stopProcess() {
	_ = s.getProcess().input.Close() // It may be closed already.
	<-s.getProcess().samples
}

func (s *subject) killProcess() {
	_ = s.getProcess().command.Process.Kill() // It fails only for a process that has exited.
	s.stopProcess()
}

// wasRunningAt is false for the time in which a process starts, and for the round that its start interrupts.
func (s *subject) wasRunningAt(at time.Time) bool {
	return !slices.ContainsFunc(s.processes, func(p *process) bool { return at.Sub(p.startedAt).Abs() < startupTime })
}

// getTotals sums the last samples of all processes.
func (s *subject) getTotals() (totals Result) {
	for _, p := range s.processes {
		sample := p.sample
		totals.FetchedColumnBytes, totals.StoredColumnBytes = totals.FetchedColumnBytes+sample.FetchedBytes, totals.StoredColumnBytes+sample.StoredBytes
		totals.LinkBytes, totals.CPUSeconds = totals.LinkBytes+sample.Traffic.ReceivedBytes, totals.CPUSeconds+sample.Traffic.CPUSeconds
		totals.MaxResidentBytes = max(totals.MaxResidentBytes, p.maxResidentBytes)
		totals.Disk.SeekCount += sample.Disk.SeekCount
		totals.Disk.SyncCount += sample.Disk.SyncCount
		totals.Disk.BusyTime += sample.Disk.BusyTime
		for _, name := range metadataTypes {
			totals.MetadataBytes += sample.Traffic.ReceivedByType[name]
		}
	}
	return totals
}
