package main

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/web/altda"
)

func newAltDACommand() *cobra.Command {
	var flags publisherFlags
	var readerFlags *clientFlags
	var address string
	var backend altDABackend
	command := &cobra.Command{
		Use:   "alt-da --network PATH [--api URL --token-file PATH]",
		Short: "Run an OP Stack alt-DA server without a node",
		Long: "Run an OP Stack alt-DA server that reads from the network as a client, and publishes with a\n" +
			"customer's token. Without --api it only reads.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if parsed, _ := netip.ParseAddrPort(address); !parsed.Addr().IsLoopback() {
				return cli.NewUsageError("--alt-da-address is %q, expected a loopback IP:PORT", address)
			}
			backend.logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			if len(flags.urls) > 0 || flags.tokenPath != "" {
				backend.publisher, err = flags.loadPublisher()
			}
			if err == nil {
				backend.reader, err = readerFlags.openClient()
			}
			if err != nil {
				return err
			}
			defer backend.reader.Close()
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			return api.ServeAltDA(command.Context(), listener, backend, strings.TrimSpace(backend.publisher.Token), backend.logger)
		},
	}
	flags.addFlags(command)
	readerFlags = addClientFlags(command, client.DefaultTimeout)
	command.Flags().StringVar(&address, "alt-da-address", "127.0.0.1:3100", "loopback IP:PORT to listen on")
	command.Flags().BoolVar(&backend.allowsReducedDurability, "alt-da-allow-reduced-durability", false, "acknowledge inputs that depend on the full-custody nodes")
	return command
}

// altDABackend implements api.AltDABackend with the Go client.
type altDABackend struct {
	reader *client.Client
	// publisher has no URL on a server that only reads.
	publisher               client.Publisher
	logger                  *slog.Logger
	allowsReducedDurability bool
}

func (b altDABackend) PublishInput(ctx context.Context, key string, input io.Reader) (round.Reference, error) {
	if b.publisher.URL == "" {
		return round.Reference{}, &api.Error{StatusCode: http.StatusForbidden, Code: "not_publisher", Message: "this server was started without --api and --token-file"}
	}
	published, err := b.publisher.Submit(ctx, input, client.SubmitOptions{IdempotencyKey: key})
	if err == nil {
		b.logger.Info("published", "bytes", published.Reference.Length(), "reference", published.Reference, "is_durability_reduced", published.IsDurabilityReduced)
		if published.IsDurabilityReduced && !b.allowsReducedDurability {
			return round.Reference{}, altda.ErrReducedDurability
		}
		return round.ParseReference(published.Reference.String())
	}
	b.logger.Warn("publishing failed", "error", err)
	if refusal, ok := errors.AsType[*client.APIError](err); ok {
		return round.Reference{}, (*api.Error)(refusal)
	}
	return round.Reference{}, &api.Error{StatusCode: http.StatusServiceUnavailable, Code: "unavailable", Message: err.Error()}
}

func (b altDABackend) FetchInput(ctx context.Context, reference round.Reference, output io.Writer) error {
	converted, err := client.ParseReference(reference.String())
	if err != nil {
		return err
	}
	return b.reader.Fetch(ctx, converted, output)
}
