package main

import (
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/cli"
	"github.com/cobalt-relay/colonnade/internal/units"
)

// standardStream is the file name of standard input or standard output.
const standardStream = "-"

// publisherFlags are the flags of a command that submits data.
type publisherFlags struct {
	urls      []string
	tokenPath string
}

func (f *publisherFlags) addFlags(command *cobra.Command) {
	command.Flags().StringSliceVar(&f.urls, "api", nil, "URL of the publisher's HTTP API; repeat it, or separate URLs by commas, to include standbys")
	command.Flags().StringVar(&f.tokenPath, "token-file", "", "file that holds a customer's token or the operator's")
}

func (f *publisherFlags) loadPublisher() (client.Publisher, error) {
	if err := validatePublisherFlags(f.urls, f.tokenPath); err != nil {
		return client.Publisher{}, err
	}
	token, err := os.ReadFile(f.tokenPath)
	if err != nil {
		return client.Publisher{}, fmt.Errorf("--token-file: %w", err)
	}
	return client.Publisher{URL: f.urls[0], StandbyURLs: f.urls[1:], Token: string(token)}, nil
}

func validatePublisherFlags(urls []string, tokenPath string) error {
	if len(urls) == 0 {
		return validateAPIURL("")
	}
	for _, text := range urls {
		if err := validateAPIURL(text); err != nil {
			return err
		}
	}
	if tokenPath == "" {
		return cli.NewUsageError("--token-file is required")
	}
	return nil
}

func newPublishCommand() *cobra.Command {
	var flags publisherFlags
	var options client.SubmitOptions
	command := &cobra.Command{
		Use:   "publish FILE --api URL --token-file PATH",
		Short: "Publish a file and print its reference",
		Long: "Publish FILE, or standard input if FILE is -, and print its reference on standard output.\n" +
			"The command returns once a committed checkpoint counts all rounds that hold the data.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			publisher, err := flags.loadPublisher()
			if err != nil {
				return err
			}
			return publishFile(command, publisher, arguments[0], options)
		},
	}
	flags.addFlags(command)
	command.Flags().StringVar(&options.IdempotencyKey, "idempotency-key", "", "publish once: a repeated key prints the first reference, for an hour")
	return command
}

func validateAPIURL(text string) error {
	if parsed, err := url.Parse(text); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return cli.NewUsageError("--api is %q, expected a URL such as http://127.0.0.1:7595", text)
	}
	return nil
}

func publishFile(command *cobra.Command, publisher client.Publisher, path string, options client.SubmitOptions) error {
	input := command.InOrStdin()
	progress := &cli.Progress{Label: "Uploading", WaitingLabel: "done, waiting for the acknowledgement"}
	if path != standardStream {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil {
			return err
		}
		if info.IsDir() {
			return fmt.Errorf("%s is a directory, expected a file", path)
		}
		input, progress.TotalBytes = file, info.Size()
	}
	if _, err := (progressReader{input, progress}).Seek(0, io.SeekCurrent); err != nil {
		input = cli.NewPipeReader(command.Context(), input)
	}
	options.ResubmitsIfTaken = true
	stopProgress := progress.Start(command.ErrOrStderr())
	published, err := publisher.Submit(command.Context(), progressReader{input, progress}, options)
	stopProgress()
	if err != nil {
		return err
	}
	if published.IsDurabilityReduced {
		command.PrintErrln("Warning: reduced durability. Too few ordinary members hold the data, so it depends on the full-custody nodes.")
	}
	reference := published.Reference
	command.PrintErrf("Published %s, starting in round %d.\n", units.FormatBytes(reference.Length()), reference.Round())
	_, err = fmt.Fprintln(command.OutOrStdout(), reference)
	return err
}

type progressReader struct {
	source   io.Reader
	progress *cli.Progress
}

// Seek lets a file be sent again to another publisher.
func (r progressReader) Seek(offset int64, whence int) (int64, error) {
	seeker, ok := r.source.(io.Seeker)
	if !ok {
		return 0, errors.ErrUnsupported
	}
	r.progress.ResetCount()
	return seeker.Seek(offset, whence)
}

func (r progressReader) Read(buffer []byte) (int, error) {
	count, err := io.TeeReader(r.source, r.progress).Read(buffer)
	if errors.Is(err, io.EOF) {
		r.progress.MarkTransferred()
	}
	return count, err
}
