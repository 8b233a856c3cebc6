package reader

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/protocol/configuration"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

// maxConnections is the count above which a client closes its least recently used connection.
const maxConnections = 256

// Options configure a client.
type Options struct {
	Network *network.File
	// Timeout is how long a call continues without progress before it fails with
	// ErrUnavailable. Zero means DefaultTimeout.
	Timeout time.Duration
	// PacketConn, if not nil, is used instead of a new UDP socket. Close closes it.
	PacketConn net.PacketConn
	// CacheBytes, if positive, is the memory for recently read cells and headers, which concurrent reads then share too.
	CacheBytes int
	// Logger defaults to no logging.
	Logger *slog.Logger
}

// client is the host of a reader that is not a member.
type client struct {
	// The machine's context belongs to runLoop.
	*clientMachine
	transport  *transport.Transport
	inbox      chan core.Event
	stopped    chan struct{}
	congestion congestionMonitor
	// initialVersion is the configuration version of Options.Network.
	initialVersion uint64
}

// clientMachine is a client's protocol logic.
type clientMachine struct {
	context *core.Context
	network atomic.Pointer[network.File]
	link    *linkMonitor
	// firstProgress is that of the reader's directoryCache.
	firstProgress *progressClock
	// refusers holds the peers whose last dial ended with core.DialFailed.IsRefused.
	refusers sync.Map
}

func newClientMachine(config *core.Config, timeout time.Duration) *clientMachine {
	c := &clientMachine{context: core.NewContext(config, core.InitialState{Directory: membership.NewDirectory(nil)})}
	c.link = newLinkMonitor(cmp.Or(timeout, DefaultTimeout))
	c.network.Store(config.Network)
	c.context.AddComponents(c, configuration.NewFollower(c.context), fetch.NewEngine(c.context))
	return c
}

// Open binds a socket with a temporary identity. It contacts no node.
func Open(options Options) (*Reader, error) {
	file := options.Network
	codec, err := schemes.New(file.Scheme)
	if err != nil {
		return nil, err
	}
	config := &core.Config{Parameters: file.Parameters, Network: file, ProofBytes: codec.ProofBytes(), CoreCount: runtime.GOMAXPROCS(0)}
	rand.Read(config.Seed[:])
	c := &client{clientMachine: newClientMachine(config, options.Timeout), inbox: make(chan core.Event), stopped: make(chan struct{})}
	c.congestion.peers, c.initialVersion = map[identity.NodeID]*replyTimes{}, file.GetConfigurationVersion()
	c.transport, err = transport.Open(transport.Options{
		NetworkID: file.NetworkID, ParametersDigest: file.GetDigest(), IsDialOnly: true, Logger: options.Logger,
		PacketConn: options.PacketConn, ListenAddress: chooseListenAddress(file),
		ListBootstrapNodes: func() []network.BootstrapNode { return c.network.Load().Bootstrap },
	})
	if err != nil {
		return nil, fmt.Errorf("open transport: %w", err)
	}
	r := Attach(Host{Inject: c.injectEvent, GetNetwork: c.network.Load, Codec: codec})
	r.client, r.link, r.timeout = c, c.link, cmp.Or(options.Timeout, DefaultTimeout)
	if options.CacheBytes > 0 {
		r.cache = newReadCache(options.CacheBytes)
	}
	c.firstProgress = &r.directory.firstProgress
	go c.runLoop(r.lifetime, core.Resources{Codec: codec})
	return r, nil
}

// GetTransportStatus returns a client's connection count and its traffic since Open.
func (r *Reader) GetTransportStatus() transport.Status { return r.client.transport.GetStatus() }

// WasRefusedBy reports whether a client's last dial of id met that node's connection limit, which proves that it was up.
func (r *Reader) WasRefusedBy(id identity.NodeID) (wasRefused bool) {
	if r.client != nil {
		_, wasRefused = r.client.refusers.Load(id)
	}
	return wasRefused
}

// chooseListenAddress keeps the client of a loopback network on loopback.
func chooseListenAddress(file *network.File) string {
	listenAddress := ""
	for _, node := range file.Bootstrap {
		for _, address := range node.Addresses {
			if !strings.HasPrefix(address, "/ip4/127.") {
				return ""
			}
			listenAddress = "127.0.0.1:0"
		}
	}
	return listenAddress
}

func (c *client) injectEvent(ctx context.Context, event core.Event) error {
	select {
	case c.inbox <- event:
		return nil
	case <-ctx.Done():
		return ErrClosed
	}
}

func (c *client) runLoop(ctx context.Context, resources core.Resources) {
	defer close(c.stopped)
	origin, timer := time.Now(), time.NewTimer(0)
	for event := core.Event(core.Started{}); ctx.Err() == nil; {
		c.congestion.recordEvent(event, time.Now())
		for _, action := range c.context.Step(core.Clock{Now: time.Since(origin), Wall: time.Now()}, event) {
			if run, isJob := action.(core.RunJob); isJob {
				go func() { // The engine bounds its jobs by the core count.
					run.Job.Run(resources)
					_ = c.injectEvent(ctx, core.JobFinished{ID: run.ID}) // It fails only after Close.
				}()
			} else {
				c.congestion.recordAction(action, time.Now())
				c.transport.Perform(action)
			}
		}
		if deadline, hasDeadline := c.context.GetDeadline(); hasDeadline {
			timer.Reset(deadline - time.Since(origin))
		}
		select {
		case event = <-c.inbox:
		case <-c.transport.Ready():
			event = c.transport.NextEvent()
		case <-timer.C:
			event = core.TimerExpired{}
		case <-ctx.Done():
		}
	}
}

// HandleEvent implements core.Component.
func (c *clientMachine) HandleEvent(event core.Event) {
	peers := c.context.Peers
	switch event := event.(type) {
	case core.ConfigurationChanged:
		c.network.Store(event.Config.Network)
	case core.MessageReceived:
		c.link.recordMessage(c.context.Wall)
		if _, isUpdatesReply := event.Message.(*wire.UpdatesReply); isUpdatesReply {
			// The directory is queued behind the first of these. Later ones answer periodic polls, and must renew no timeout.
			c.firstProgress.recordInitialProgress(c.context.Wall)
		}
	case core.DialFailed:
		if c.refusers.Delete(event.Peer); event.IsRefused {
			c.refusers.Store(event.Peer, nil)
		}
		// A node's backoff would outlast a call.
		c.context.After(dialRetryDelay, func() { peers.ResetDialBackoff(event.Peer) })
	case core.PeerConnected:
		c.refusers.Delete(event.Peer)
		open := slices.DeleteFunc(slices.Clone(peers.List()), func(peer *core.Peer) bool { return !peers.IsOpen(peer) })
		if len(open) > maxConnections {
			peers.Disconnect(slices.MinFunc(open, func(a, b *core.Peer) int { return cmp.Compare(a.UsedAt, b.UsedAt) }).ID, "connection is idle")
		}
	}
}
