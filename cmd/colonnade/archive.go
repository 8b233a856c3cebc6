package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/libp2p/go-libp2p/gologshim"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/archive"
	"github.com/cobalt-relay/colonnade/internal/read/archive/objects"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/web/archivestatus"
)

type archiveFlags struct {
	*clientFlags
	options           archive.Options
	location, address string
}

func newArchiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "archive --network PATH --namespace NAME[,NAME] --to DIRECTORY|s3://BUCKET/PREFIX",
		Short: "Keep namespaces beyond the retention window, in a directory or an S3 bucket",
		Long: "Follow namespaces, and store their entries with the evidence of their order. The command continues where\n" +
			"the archive ends, also after a kill. gateway, alt-da, fetch, list and certificate read the result with --archive.",
		Args: cobra.NoArgs,
	}
	f, flags := &archiveFlags{clientFlags: addClientFlags(command, client.DefaultTimeout)}, command.Flags()
	flags.StringSliceVar(&f.options.Namespaces, "namespace", nil, "names of the namespaces, separated by commas")
	flags.StringVar(&f.location, "to", "", "directory or s3://BUCKET/PREFIX of the archive")
	flags.Uint64Var(&f.options.FromRound, "from-round", 0, "accept that the archive lacks rounds before this one (default: continue the archive, or start at the oldest retained round)")
	flags.BoolVar(&f.options.ChangesNamespaces, "change-namespaces", false, "continue an archive that has other namespaces so far")
	flags.DurationVar(&f.options.FlushInterval, "flush-interval", archive.DefaultFlushInterval, "longest time between two writes")
	flags.BoolVar(&f.options.StopsAtEnd, "once", false, "store the committed rounds, and exit; the status is 1 after any failure")
	flags.StringVar(&f.address, "listen-address", "", "HOST:PORT for /metrics, /healthz and /readyz (default: none)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := f.completeOptions(); err != nil {
			return err
		}
		f.options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		err := f.runArchiver(command.Context())
		if errors.Is(err, context.Canceled) && !f.options.StopsAtEnd {
			return nil
		}
		return addArchiveRemedy(err)
	}
	return command
}

// completeOptions validates the flags, and sets the store.
func (f *archiveFlags) completeOptions() (err error) {
	if len(f.options.Namespaces) == 0 {
		return cli.NewUsageError("--namespace is required")
	}
	for _, namespace := range f.options.Namespaces {
		if err := round.CheckNamespace(namespace); err != nil {
			return cli.NewUsageError("--namespace: %w", err)
		}
	}
	if f.options.Store, err = objects.Open(f.location); err != nil {
		return cli.NewUsageError("--to: %w", err)
	}
	if f.options.FlushInterval <= 0 {
		return cli.NewUsageError("--flush-interval is %s, expected more than 0", f.options.FlushInterval)
	}
	if _, _, err := net.SplitHostPort(f.address); err != nil && f.address != "" {
		return cli.NewUsageError("--listen-address is %q, expected HOST:PORT", f.address)
	}
	return f.validate()
}

func (f *archiveFlags) runArchiver(ctx context.Context) error {
	file, err := network.Load(f.networkPath)
	if err != nil {
		return err
	}
	gologshim.SetDefaultHandler(slog.DiscardHandler)
	if f.options.Network, err = reader.Open(reader.Options{Network: file, Timeout: f.timeout}); err != nil {
		return err
	}
	defer f.options.Network.Close()
	archiver := archive.NewArchiver(f.options)
	if f.address == "" {
		return archiver.Run(ctx)
	}
	listener, err := net.Listen("tcp", f.address)
	if err != nil {
		return err
	}
	defer listener.Close()
	group, ctx := errgroup.WithContext(ctx)
	serverContext, stopServer := context.WithCancel(ctx)
	defer stopServer()
	group.Go(func() error {
		return archivestatus.Serve(serverContext, listener, f.options.Logger, archiver.GetStatus)
	})
	group.Go(func() error {
		defer stopServer()
		return archiver.Run(ctx)
	})
	return group.Wait()
}

func addArchiveRemedy(err error) error {
	switch gap, isGap := errors.AsType[*archive.GapError](err); {
	case isGap:
		return fmt.Errorf("%w; copy the missing segments from another archive, or accept the loss with --from-round %d or a later one", err, gap.Last+1)
	case errors.Is(err, archive.ErrOtherNamespaces):
		return fmt.Errorf("%w; pass --change-namespaces to change them from now on, or use another location to add a namespace's earlier entries", err)
	case errors.Is(err, archive.ErrInvalid):
		return fmt.Errorf("%w; check --network, or copy that object from another archive; if its rounds are still retained, deleting it also has them stored again", err)
	case errors.Is(err, listing.ErrDiscarded):
		return fmt.Errorf("%w; the network has started another chain, so use another location", err)
	}
	return err
}
