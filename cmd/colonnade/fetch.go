package main

import (
	"io"
	"log/slog"
	"time"

	"github.com/libp2p/go-libp2p/gologshim"
	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/base/units"
	"github.com/cobalt-relay/colonnade/internal/read/archive/objects"
)

// clientFlags are the flags of the commands that read as a client.
type clientFlags struct {
	networkPath string
	timeout     time.Duration
	// archiveLocation is empty without addArchiveFlag.
	archiveLocation string
}

func addClientFlags(command *cobra.Command, defaultTimeout time.Duration) *clientFlags {
	flags := new(clientFlags)
	command.Flags().StringVar(&flags.networkPath, "network", "", "path of the network file")
	command.Flags().DurationVar(&flags.timeout, "timeout", defaultTimeout, "time without progress after which the data counts as unavailable")
	return flags
}

func (f *clientFlags) addArchiveFlag(command *cobra.Command) *clientFlags {
	command.Flags().StringVar(&f.archiveLocation, "archive", "", "directory or s3://BUCKET/PREFIX of an archive, for data that has expired or is unavailable")
	return f
}

func (f *clientFlags) validate() error {
	if f.networkPath == "" {
		return cli.NewUsageError("--network is required")
	}
	if f.timeout <= 0 {
		return cli.NewUsageError("--timeout is %s, expected more than 0", f.timeout)
	}
	if f.archiveLocation != "" {
		if _, err := objects.Open(f.archiveLocation); err != nil {
			return cli.NewUsageError("--archive: %w", err)
		}
	}
	return nil
}

func (f *clientFlags) openClient() (*client.Client, error) {
	if err := f.validate(); err != nil {
		return nil, err
	}
	// libp2p logs a spurious error if a client is closed right after it is opened.
	gologshim.SetDefaultHandler(slog.DiscardHandler)
	return client.Open(f.networkPath, client.Options{Timeout: f.timeout, Archive: f.archiveLocation})
}

func newFetchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fetch REFERENCE --network PATH --output FILE",
		Short: "Read published data back, verified, without being a member",
		Long:  "Read the data that REFERENCE names from its custodians.\nFILE is created or replaced only once all of the data is verified.",
	}
	offset := command.Flags().Int64("offset", 0, "first byte to read")
	length := command.Flags().Int64("length", 0, "number of bytes to read (default: all from --offset on)")
	addDownloadAction(command, func(reader *client.Client, reference client.Reference, outputPath string) error {
		if !command.Flags().Changed("length") {
			*length = reference.Length() - *offset
		}
		if *offset < 0 || *length < 0 || *length > reference.Length()-*offset {
			return cli.NewUsageError("--offset %d and --length %d are not within the reference's %d bytes", *offset, *length, reference.Length())
		}
		return fetchFile(command, reader, reference, *offset, *length, outputPath)
	})
	return command
}

// addDownloadAction makes command take REFERENCE, --output and the client's flags, and call download.
func addDownloadAction(command *cobra.Command, download func(reader *client.Client, reference client.Reference, outputPath string) error) {
	command.Args = cobra.ExactArgs(1)
	flags := addClientFlags(command, client.DefaultTimeout).addArchiveFlag(command)
	outputPath := command.Flags().StringP("output", "o", "", "file to write, or - for standard output")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if *outputPath == "" {
			return cli.NewUsageError("--output is required")
		}
		reference, err := client.ParseReference(arguments[0])
		if err != nil {
			return cli.NewUsageError("%w", err)
		}
		reader, err := flags.openClient()
		if err != nil {
			return err
		}
		defer reader.Close()
		return download(reader, reference, *outputPath)
	}
}

// writeOutput writes to standard output, or replaces the file at outputPath if write succeeds.
func writeOutput(command *cobra.Command, outputPath string, write func(io.Writer) error) error {
	if outputPath == standardStream {
		return write(command.OutOrStdout())
	}
	return cli.WriteOutputFile(outputPath, write)
}

func fetchFile(command *cobra.Command, reader *client.Client, reference client.Reference, offset, length int64, outputPath string) (err error) {
	fetch := func(output io.Writer) error {
		progress := &cli.Progress{Label: "Fetching", TotalBytes: length}
		stopProgress := progress.Start(command.ErrOrStderr())
		defer stopProgress()
		return reader.FetchRange(command.Context(), reference, offset, length, io.MultiWriter(output, progress))
	}
	startedAt := time.Now()
	err = writeOutput(command, outputPath, fetch)
	if err == nil {
		command.PrintErrf("Fetched and verified %s in %.2f s.\n", units.FormatBytes(length), time.Since(startedAt).Seconds())
	}
	return err
}
