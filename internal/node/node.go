package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/base/version"
	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/net/transport/gossip"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/budget"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// The subdirectories of a data directory.
const (
	StoreDirectoryName     = "store"
	PublisherDirectoryName = "publisher"
)

// Node is a member, a full-custody node or the publisher. Its methods are safe
// for concurrent use, and its exported fields do not change after Open.
type Node struct {
	Options
	// Network is the configuration at the start. GetNetwork returns the newest.
	Network   *network.File
	Codec     commitment.Codec
	Store     store.Store
	Transport *transport.Transport
	Reader    *reader.Reader
	Metrics   *prometheus.Registry
	// CoreCount is the number of cores that jobs use.
	CoreCount int

	sizedGroupCount atomic.Int32

	// config is the machine's at the start, and currentConfig its newest.
	config        *core.Config
	currentConfig atomic.Pointer[core.Config]
	// machine and observed belong to the event loop.
	machine  *protocol.Machine
	observed observations

	disk        *store.Disk
	readMonitor *vfs.ReadMonitor
	loop        *eventLoop
	pools       [core.QueueCount]*jobPool
	gossip      *gossip.Service
	publisher   *publisher.Publisher
	// authenticator is safe for concurrent use.
	authenticator authenticator
	registry      atomic.Pointer[membership.Registry]
	directory     atomic.Pointer[membership.Directory]
	// admissionProblem is what a node with a join request awaited at its last attempt, or nil.
	admissionProblem atomic.Pointer[health.Problem]
	// traffic is not nil once the event loop runs.
	traffic     atomic.Pointer[budget.Traffic]
	feed        noticeFeed
	load        loadView
	instruments *instruments
	// columnReads is a semaphore, so that API clients leave disk capacity for peers.
	columnReads chan struct{}
	closers     []func() error
}

// Open locks the data directory, loads the node's state and binds its socket.
// The caller must call Close, after Run if it calls that.
func Open(options Options) (*Node, error) {
	options.applyDefaults()
	n := &Node{Options: options, columnReads: make(chan struct{}, maxColumnReads)}
	for _, step := range []func() error{n.Config.Validate, n.loadIdentity, n.checkStoreVolume, n.openStore, n.createMachine, n.openTransport, n.openPublisher} {
		if err := step(); err != nil {
			if n.Transport == nil && n.PacketConn != nil {
				_ = n.PacketConn.Close() // A failed transport.Open has closed it already.
			}
			return nil, errors.Join(err, n.Close())
		}
	}
	return n, nil
}

func (n *Node) loadIdentity() (err error) {
	if _, err := os.Stat(n.DataDirectory); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("data directory %s does not exist; 'colonnade init' creates one", n.DataDirectory)
	}
	lock, err := vfs.LockDirectory(vfs.OS, n.DataDirectory)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, lock.Close)
	n.Network, err = network.Load(ResolvePath(n.DataDirectory, n.Config.NetworkFile))
	if err != nil {
		return err
	}
	n.Codec, err = schemes.New(n.Network.Scheme)
	if err != nil {
		return err
	}
	n.config = &core.Config{
		Parameters: n.Network.Parameters, Network: n.Network, ProofBytes: n.Codec.ProofBytes(),
		Design: cmp.Or(n.Config.Dissemination, core.DefaultDesign), OfferedGroupCount: n.Config.GroupCount,
		UplinkBitsPerSecond: int64(n.Config.UplinkMbit * 1e6), DownlinkBitsPerSecond: int64(n.Config.DownlinkMbit * 1e6),
		AreLinkRatesFixed: !n.Config.IsLinkMeasured, Budget: n.Config.GetBudget(),
	}
	n.config.SoftwareVersion = fmt.Sprintf("%.*s", membership.MaxSoftwareVersionBytes, version.Get())
	rand.Read(n.config.Seed[:])
	n.config.PrivateKey, err = identity.Load(n.DataDirectory, n.Network.NetworkID)
	if err != nil {
		return err
	}
	n.config.NodeID = identity.GetNodeID(n.config.PrivateKey)
	return n.loadPublisherKey()
}

func (n *Node) loadPublisherKey() error {
	if n.Config.PublisherKeyFile == "" {
		return nil
	}
	key, err := identity.ReadKeyFile(n.getPublisherKeyPath())
	if err != nil {
		return fmt.Errorf("publisher_key_file: %w", err)
	}
	n.config.IsPublisher, n.config.PublisherPrivateKey = true, key
	return nil
}

func (n *Node) openStore() error {
	n.readMonitor = vfs.NewReadMonitor(n.FS)
	disk, err := store.Open(n.readMonitor, filepath.Join(n.DataDirectory, StoreDirectoryName), store.Options{
		NetworkID: n.Network.NetworkID, RetentionRounds: n.Network.RetentionRounds, ReadTimeout: n.StoreReadTimeout,
		IsOwnCustody: custody.NewColumnCache(n.config.NodeID).IsCustodySet,
	})
	if err != nil {
		return err
	}
	n.Store, n.disk, n.closers = disk, disk, append(n.closers, disk.Close)
	return nil
}

func (n *Node) createMachine() error {
	initial, err := discovery.LoadInitialState(n.config, n.Store)
	if err = cmp.Or(err, n.checkPublisherKey()); err != nil {
		return err
	}
	n.Network = n.config.Network
	n.currentConfig.Store(n.config)
	if n.config.IsPublisher && n.isAwaitingRelease(initial.NewestRound) {
		initial.NewestRound--
	}
	n.registry.Store(initial.Registry)
	n.directory.Store(initial.Directory)
	n.chooseInitialSize(initial)
	n.config.CoreCount = n.CoreCount
	n.machine = protocol.NewMachine(n.config, initial)
	n.Metrics, n.instruments = newMetrics(n)
	var stepper protocol.Stepper = n.machine
	if n.WrapMachine != nil {
		stepper = n.WrapMachine(n.machine)
	}
	n.loop = newEventLoop(stepper, n.Now, n.performAction, n.observeStep)
	resources := core.Resources{Store: n.Store, Codec: n.Codec}
	for queue := range core.QueueCount {
		n.pools[queue] = &jobPool{workerLimit: queue.CountWorkers(n.CoreCount), run: func(job core.RunJob) {
			n.instruments.timeJob(queue, func() { job.Job.Run(resources) })
			n.loop.reportJobFinished(job.ID)
		}}
	}
	return nil
}

func (n *Node) openTransport() (err error) {
	if n.PacketConn == nil && n.Sockets != nil {
		if n.PacketConn, err = n.Sockets.ListenUDP(n.Config.ListenAddress); err != nil {
			return err
		}
	}
	n.Transport, err = transport.Open(transport.Options{
		PrivateKey: n.config.PrivateKey, NetworkID: n.Network.NetworkID, ParametersDigest: n.Network.GetDigest(), Limits: n.getConnectionLimits(), Logger: n.Logger,
		ListenAddress: n.Config.ListenAddress, PacketConn: n.PacketConn,
		AdvertisedAddresses: n.Config.AnnounceAddresses, EnablePortMapping: n.Config.IsPortMappingEnabled,
		ListBootstrapNodes: func() []network.BootstrapNode { return n.GetNetwork().Bootstrap },
		IsMember:           n.isMember, EnableDatagrams: transport.IsDatagramPathEnabled(), IsFlushExplicit: true,
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.Transport.Close)
	n.Transport.SetUplinkRate(n.machine.Link.GetAdvertisedUplink())
	n.openReader()
	if n.config.Design != core.DesignGossipsub {
		return nil
	}
	n.gossip, err = gossip.Start(n.Transport, gossip.Options{
		Parameters: n.Network.Parameters, Codec: n.Codec, IsMember: n.isMember, CoreCount: n.CoreCount, Logger: n.Logger,
	})
	if err == nil {
		n.closers = append(n.closers, func() error { n.gossip.Close(); return nil })
	}
	return err
}

func (n *Node) isMember(id identity.NodeID) bool { return n.registry.Load().HasMember(id) }

// Run runs the node until ctx ends or the publisher fails. It may be called once.
func (n *Node) Run(ctx context.Context) error {
	n.Logger.Info("node started", "version", version.Get(), "node_id", n.config.NodeID, "role", n.getRole(), "group_count", n.machine.Custody.GetCurrentCount(),
		"latest_round", n.machine.NewestRound, "dissemination", n.config.Design, "addresses", n.Transport.GetAddresses())
	group, ctx := errgroup.WithContext(ctx)
	if n.config.IsPublisher {
		group.Go(func() error { n.watchPublisherKey(ctx); return nil })
	}
	if n.publisher != nil {
		group.Go(func() error { return n.publisher.Run(ctx) })
	}
	n.loadProgress()
	trafficMonitor := n.openTrafficMonitor()
	group.Go(func() error { trafficMonitor.run(ctx); return nil })
	group.Go(func() error { n.logProblems(ctx); return nil })
	group.Go(func() error { n.forwardStoreChanges(ctx); return nil })
	group.Go(func() error { n.recheckStoreFiles(ctx); return nil })
	group.Go(func() error { n.monitorLoss(ctx); return nil })
	group.Go(func() error { n.requestAdmission(ctx); return nil })
	n.loop.run(ctx, countingSource{n.Transport, &n.observed})
	for _, pool := range n.pools {
		pool.stop()
	}
	err := group.Wait()
	n.Logger.Info("node stopped", "cause", context.Cause(ctx))
	return err
}

// Close closes the socket and the store, and unlocks the data directory.
func (n *Node) Close() (err error) {
	for _, closeResource := range slices.Backward(n.closers) {
		err = errors.Join(err, closeResource())
	}
	n.closers = nil
	return err
}

// Inject passes event to the machine. It blocks only while the loop's inbox is full.
func (n *Node) Inject(ctx context.Context, event core.Event) error { return n.loop.post(ctx, event) }

// Inspect runs read on the event loop, after the events injected earlier. read
// must not block or modify the machine.
func (n *Node) Inspect(ctx context.Context, read func(*protocol.Machine)) error {
	return n.loop.call(ctx, func() { read(n.machine) })
}

func (n *Node) performAction(action core.Action) {
	switch action := action.(type) {
	case core.RunJob:
		n.pools[action.Job.GetQueue()].submit(action)
		return
	case core.Notice:
		n.handleNotice(action.Event)
		return
	case core.Disconnect:
		n.logDisconnect(action)
	}
	if !n.Transport.Perform(action) && n.gossip != nil {
		n.gossip.Perform(action)
	}
}
