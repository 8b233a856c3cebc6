package runner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/traffic"
	"github.com/cobalt-relay/colonnade/internal/lab/worker"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	product "github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	startTimeout = time.Minute
	stopTimeout  = 15 * time.Second
	// spareProcessorCount is what the product adds to its core count for the event loop and QUIC.
	spareProcessorCount = 2
	// acceptanceQueueLength bounds the acceptances that wait for a probe.
	acceptanceQueueLength = 4
)

// node is one of this host's nodes, across its restarts.
type node struct {
	*scenario.Node
	run *run
	// faults, spec, addressChangeCount, linkOrigin and random belong to the goroutine that
	// launches the node and then applies its faults.
	faults             []scenario.Fault
	spec               worker.Spec
	addressChangeCount int
	linkOrigin         history.Time
	random             *rand.Rand
	// acceptedRounds passes events on to the probes.
	acceptedRounds chan round.Number
	// publisher is nil unless the node has the publisher key.
	publisher *publisher

	// mutex guards the fields below.
	mutex   sync.Mutex
	process *process
	api     traffic.API
	peer    traffic.Peer
	// isServing is set while the process is ready and not paused.
	isServing bool
	// advertised is the node's last answer about its columns.
	advertised round.ColumnSet
	// traffic sums the measured intervals. lastSample is from the current process.
	traffic    history.Traffic
	lastSample worker.Sample
	sampleUse  sampleUse
	probes     probeState
}

func (r *run) newNode(planned *scenario.Node, flooders []identity.NodeID) *node {
	n := &node{
		Node: planned, run: r, random: r.plan.NewRandom("node", planned.Index), advertised: planned.Columns,
		acceptedRounds: make(chan round.Number, acceptanceQueueLength),
		traffic:        history.Traffic{Node: planned.Index, ReceivedByType: map[string]int64{}},
		probes:         probeState{random: r.plan.NewRandom("probe", planned.Index), openColumns: map[columnID]bool{}},
	}
	config := product.DefaultConfig()
	config.NetworkFile, config.APIAddress, config.LogLevel = r.getNetworkPath(), "127.0.0.1:0", r.LogLevel
	if caps := r.plan.GetRateCaps(planned.Link); caps != (core.LinkRates{}) {
		config.UplinkMbit, config.DownlinkMbit = float64(caps.Uplink)/1e6, float64(caps.Downlink)/1e6
	}
	config.GroupCount, config.Dissemination, config.CoreCount = planned.OfferedGroupCount, r.plan.Design, min(planned.CoreCount, r.host.CoreCount)
	n.spec = worker.Spec{
		Index:         planned.Index,
		DataDirectory: filepath.Join(r.Directory, "nodes", planned.Name), Config: config, Behavior: planned.Behavior, UncountedNodes: flooders,
		Endpoint: worker.Endpoint{Link: planned.Link, Position: planned.Position, Geography: r.plan.Geography, HasVirtualAddresses: r.plan.HasNAT},
	}
	n.spec.IsProcessorCountFixed, n.spec.HasHardDisk = r.MemberProcessorCount > 0, planned.HasHardDisk
	n.api = traffic.API{Node: n.Index, TokenPath: product.ResolvePath(n.spec.DataDirectory, config.TokenFile)}
	if planned.Role == scenario.RolePublisher {
		n.spec.Config.PublisherKeyFile = filepath.Join(r.getNetworkDirectory(), network.PublisherKeyFileName)
		n.publisher, n.spec.LastRound = newPublisher(n), r.plan.GetLastRound()
		n.spec.Workload, n.spec.Restrictions = r.source.Settings, behavior.ListRestrictions(r.plan)
	}
	for _, fault := range r.plan.Faults {
		if _, isTarget := slices.BinarySearch(fault.Nodes, planned.Index); isTarget {
			n.faults, n.spec.IsBackfillMeasured = append(n.faults, fault), true
			n.spec.HasDiskFaults = n.spec.HasDiskFaults ||
				fault.Action == scenario.ActionPowerLoss || fault.Action == scenario.ActionFillDisk || fault.Action == scenario.ActionSlowDisk
		}
	}
	return n
}

func (n *node) getStoreDirectory() string {
	return filepath.Join(n.spec.DataDirectory, product.StoreDirectoryName)
}

// countProcessors returns the GOMAXPROCS of the node's process.
func (n *node) countProcessors() int {
	if n.run.MemberProcessorCount > 0 && n.Role == scenario.RoleMember {
		return n.run.MemberProcessorCount
	}
	return n.spec.Config.CoreCount + spareProcessorCount
}

// launch starts the node unless the plan has it down at this time.
func (n *node) launch(ctx context.Context) error {
	if !n.run.isResumed {
		if n.IsAbsent {
			return nil
		}
		return n.start(ctx)
	}
	if n.skipPastFaults() {
		n.applyFault(ctx, scenario.Fault{Action: scenario.ActionStart, Cause: history.CauseHostFailure}, "")
	}
	return nil
}

// start returns once the node's API answers.
func (n *node) start(ctx context.Context) error {
	address := n.run.getPublicAddress(n.Index, n.addressChangeCount)
	n.spec.Endpoint.Address, n.spec.Endpoint.Seed = n.run.cluster.getBindAddress(address.Port()), n.random.Uint64()
	if n.Link.NAT == access.NATNone {
		n.spec.Config.AnnounceAddresses = []string{address.String()}
	}
	n.run.setReleaseAges(n.spec.Restrictions)
	started, output, err := startProcess(n.run.WorkerCommand, filepath.Join(n.spec.DataDirectory, "log"), n.countProcessors(), n.spec)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.spec.IsRestart = true
	n.mutex.Lock()
	n.process, n.lastSample = started, worker.Sample{}
	n.peer = traffic.Peer{Node: n.Index, Dial: core.Dial{Peer: n.ID, PublicKey: identity.GetPublicKey(n.Key), Addresses: []string{transport.FormatAddress(address)}}}
	n.mutex.Unlock()
	n.sendLinkOrigin()
	var exitText string
	go func() {
		defer close(started.exited)
		exitError := started.readEvents(output, func(event worker.Event) { n.handleEvent(started, event) })
		n.setServing(false)
		if n.publisher != nil {
			n.publisher.handleExit()
		}
		if !started.isEnding.Load() {
			exitText = started.describeExit(exitError)
			n.run.writer.Write(history.Record{Process: &history.Process{At: history.Now(), Node: n.Index, State: history.ProcessCrashed, Error: exitText}})
			n.run.printProgress("%s crashed: %s", n.Name, exitText)
		}
	}()
	select {
	case <-started.ready:
		return nil
	case <-started.exited:
		return fmt.Errorf("%s exited at its start: %s", n.Name, exitText)
	case <-time.After(startTimeout):
		return fmt.Errorf("%s did not start within %v; see %s", n.Name, startTimeout, started.logPath)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (n *node) handleEvent(source *process, event worker.Event) {
	write := n.run.writer.Write
	switch {
	case event.APIURL != "":
		n.mutex.Lock()
		n.api.URL, n.isServing = event.APIURL, true
		n.mutex.Unlock()
		write(history.Record{Process: &history.Process{At: event.At, Node: n.Index, State: history.ProcessReady}})
		close(source.ready)
	case event.Addresses != nil:
		n.mutex.Lock()
		n.peer.Addresses = event.Addresses
		n.mutex.Unlock()
	case event.IsApplied:
		offer(source.applied, struct{}{})
	case event.Record != nil:
		write(*event.Record)
		if acceptance := event.Record.Acceptance; acceptance != nil {
			n.run.addAcceptance(n, acceptance.Round, acceptance.At)
			offer(n.acceptedRounds, acceptance.Round)
		}
	case event.HasGranted:
		n.run.triggers.observeSignal(scenario.SignalGrant, 0, event.At)
	case event.Disclosure != nil:
		event.Disclosure.At = event.At
		write(history.Record{Disclosure: event.Disclosure})
	case event.Backfill != nil:
		event.Backfill.Node = n.Index
		write(history.Record{Backfill: event.Backfill})
	case event.Ban != nil:
		peer, isNode := n.run.nodeIndexes[event.Ban.Peer]
		if !isNode {
			peer = -1
		}
		write(history.Record{Ban: &history.Ban{At: event.At, Node: n.Index, Peer: peer, Reason: event.Ban.Reason}})
	case event.Sample != nil:
		n.addSample(event.At, event.Sample)
	}
	if n.publisher != nil {
		n.publisher.handleEvent(event)
	}
}

// offer sends value unless queue is full.
func offer[T any](queue chan<- T, value T) {
	select {
	case queue <- value:
	default:
	}
}

func (n *node) setServing(isServing bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isServing = isServing
}

// getProcess returns the latest process, or nil, and whether it is serving.
func (n *node) getProcess() (*process, bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process, n.isServing
}

// getInterfaces returns the node's addresses and whether it is serving.
func (n *node) getInterfaces() (traffic.API, traffic.Peer, bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.api, n.peer, n.isServing
}

func (n *node) getLastSample() worker.Sample {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.lastSample
}

// sendCommand does nothing unless the node is serving.
func (n *node) sendCommand(command worker.Command) {
	if current, isServing := n.getProcess(); isServing {
		current.send(command)
	}
}

// endProcess calls end and waits for the exit. It kills a process that takes
// longer than stopTimeout, and then fails.
func (n *node) endProcess(end func(*process)) error {
	current, _ := n.getProcess()
	if current == nil {
		return nil
	}
	n.setServing(false)
	current.isEnding.Store(true)
	end(current)
	defer n.run.forgetPeer(n.ID)
	select {
	case <-current.exited:
		return nil
	case <-time.After(stopTimeout):
		killProcess(current)
		<-current.exited
		return fmt.Errorf("process did not exit within %v", stopTimeout)
	}
}

func killProcess(target *process) { target.signal(syscall.SIGKILL) }

// shutDown ends the node at the end of the run, cleanly only if it writes a profile.
func (n *node) shutDown() {
	end := killProcess
	if n.Name == n.run.ProfiledNode {
		end = (*process).closeInput
	}
	if err := n.endProcess(end); err != nil {
		n.run.printProgress("%s: %v", n.Name, err)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.run.writer.Write(history.Record{Traffic: &n.traffic})
}
