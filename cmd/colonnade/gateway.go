package main

import (
	"log/slog"
	"net"
	"net/url"
	"os"
	"runtime/debug"
	"strings"

	"github.com/libp2p/go-libp2p/gologshim"
	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/web/gateway"
)

const (
	// gatewayBaseBytes plus the cache is the heap at which the collector runs more often, unless GOMEMLIMIT is set.
	gatewayBaseBytes = 160 << 20
	maxCacheMiB      = 1 << 20
)

// gatewayFlags are the flags that gateway and alt-da share.
type gatewayFlags struct {
	*clientFlags
	options              gateway.Options
	address, addressFlag string
	cacheMiB             int
}

func addGatewayFlags(command *cobra.Command, addressFlag, defaultAddress string) *gatewayFlags {
	f, flags := &gatewayFlags{clientFlags: addClientFlags(command, client.DefaultTimeout).addArchiveFlag(command), addressFlag: addressFlag}, command.Flags()
	flags.StringVar(&f.address, addressFlag, defaultAddress, "HOST:PORT to listen on")
	flags.StringSliceVar(&f.options.PublisherURLs, "api", nil, "URLs of the HTTP APIs of all publishers, separated by commas (default: only read)")
	flags.DurationVar(&f.options.FailoverTimeout, "failover-timeout", gateway.DefaultFailoverTimeout, "time for which a submission waits for an active publisher")
	flags.StringSliceVar(&f.options.AllowedHosts, "allowed-hosts", nil, "domain names accepted in Host, or *; IP addresses and names without a dot always are")
	flags.StringSliceVar(&f.options.AllowedOrigins, "cors-origins", nil, "origins of the web pages that may call the server, such as https://app.example, or *")
	flags.IntVar(&f.cacheMiB, "cache-mib", gateway.DefaultCacheBytes>>20, "memory for recently read data")
	flags.BoolVar(&f.options.AllowsReducedDurability, "alt-da-allow-reduced-durability", false, "acknowledge alt-DA inputs that depend on the full-custody nodes")
	return f
}

func (f *gatewayFlags) validateOptions() error {
	if _, _, err := net.SplitHostPort(f.address); err != nil {
		return cli.NewUsageError("--%s is %q, expected HOST:PORT", f.addressFlag, f.address)
	}
	if f.cacheMiB < 1 || f.cacheMiB > maxCacheMiB {
		return cli.NewUsageError("--cache-mib is %d, expected 1 to %d", f.cacheMiB, maxCacheMiB)
	}
	if f.options.FailoverTimeout <= 0 {
		return cli.NewUsageError("--failover-timeout is %s, expected more than 0", f.options.FailoverTimeout)
	}
	for _, origin := range f.options.AllowedOrigins {
		if parsed, err := url.Parse(origin); origin != "*" && (err != nil || parsed.Host == "" || !strings.EqualFold(origin, parsed.Scheme+"://"+parsed.Host)) {
			return cli.NewUsageError("--cors-origins has %q, expected * or SCHEME://HOST[:PORT] without a path", origin)
		}
	}
	for _, text := range f.options.PublisherURLs {
		if err := validateAPIURL(text); err != nil {
			return err
		}
	}
	return f.validate()
}

func (f *gatewayFlags) runGateway(command *cobra.Command) (err error) {
	if err := f.validateOptions(); err != nil {
		return err
	}
	options := f.options
	options.ArchiveLocation = f.archiveLocation
	if options.Network, err = network.Load(f.networkPath); err != nil {
		return err
	}
	options.Timeout, options.CacheBytes, options.Logger = f.timeout, f.cacheMiB<<20, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	gologshim.SetDefaultHandler(slog.DiscardHandler)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(gatewayBaseBytes + int64(options.CacheBytes))
	}
	listener, err := net.Listen("tcp", f.address)
	if err != nil {
		return err
	}
	defer listener.Close()
	return gateway.Serve(command.Context(), listener, options)
}

func newGatewayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "gateway --network PATH [--listen-address HOST:PORT] [--api URL[,URL]]",
		Short: "Serve applications and rollups over HTTP, without being a member",
		Long: "Serve verified data, lists, subscriptions and the alt-DA routes, and pass submissions to the active publisher\n" +
			"with their callers' tokens. A gateway has no token and no state, so any number can run behind a load balancer.",
		Args: cobra.NoArgs,
	}
	flags := addGatewayFlags(command, "listen-address", "127.0.0.1:7596")
	command.RunE = func(command *cobra.Command, _ []string) error { return flags.runGateway(command) }
	return command
}

func newAltDACommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "alt-da --network PATH [--api URL[,URL]]",
		Short: "Run an OP Stack alt-DA server without a node",
		Long: "Run a gateway beside a rollup, on the OP Stack's usual port. The batcher passes its token as the password of its URL,\n" +
			"as in http://:TOKEN@127.0.0.1:3100. Without --api the server only reads.",
		Args: cobra.NoArgs,
	}
	flags := addGatewayFlags(command, "alt-da-address", "127.0.0.1:3100")
	// A server that refused to start would also stop the rollup's verifiers.
	command.Flags().String("token-file", "", "")
	_ = command.Flags().MarkDeprecated("token-file", "and has no effect: give the batcher the URL http://:TOKEN@HOST:PORT") // The flag exists.
	command.RunE = func(command *cobra.Command, _ []string) error { return flags.runGateway(command) }
	return command
}
