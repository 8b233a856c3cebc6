package node

import (
	"log/slog"
	"net"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/protocol"
)

// Options are the inputs of Open. Only DataDirectory and Config are required;
// the others let a program that embeds a node replace its environment.
type Options struct {
	// DataDirectory holds an identity, as "colonnade init" creates it.
	DataDirectory string
	Config        Config
	// Logger defaults to no logging.
	Logger *slog.Logger
	// FS holds the store and the publisher's queue. It defaults to vfs.OS.
	FS vfs.FS
	// StoreReadTimeout defaults to 5 s. If it is negative, reads have no timeout and call FS on their own goroutine.
	StoreReadTimeout time.Duration
	// PacketConn, if not nil, replaces the socket on Config.ListenAddress. The
	// node closes it.
	PacketConn net.PacketConn
	// Sockets, if not nil, binds the addresses in Config in place of the operating system.
	Sockets Sockets
	// Now is the wall clock. It defaults to time.Now. Timers do not use it.
	Now func() time.Time
	// MaxWaiterCount, if not 0, replaces publisher.GetMaxWaiterCount.
	MaxWaiterCount int
	// WrapMachine, if not nil, returns the stepper that the event loop drives in
	// place of the machine.
	WrapMachine func(*protocol.Machine) protocol.Stepper
}

// Sockets binds addresses of the form "host:port".
type Sockets interface {
	ListenUDP(address string) (net.PacketConn, error)
	ListenTCP(address string) (net.Listener, error)
}

// ListenTCP binds address with Sockets, or else with the operating system.
func (o *Options) ListenTCP(address string) (net.Listener, error) {
	if o.Sockets != nil {
		return o.Sockets.ListenTCP(address)
	}
	return net.Listen("tcp", address)
}

func (o *Options) applyDefaults() {
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	if o.FS == nil {
		o.FS = vfs.OS
	}
	if o.StoreReadTimeout == 0 {
		o.StoreReadTimeout = defaultStoreReadTimeout
	}
	if o.Now == nil {
		o.Now = time.Now
	}
}
