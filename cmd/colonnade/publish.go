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

func newPublishCommand() *cobra.Command {
	var publisher client.Publisher
	var tokenPath string
	command := &cobra.Command{
		Use:   "publish FILE --api URL --token-file PATH",
		Short: "Publish a file and print its reference",
		Long: "Publish FILE, or standard input if FILE is -, and print its reference on standard output.\n" +
			"The command returns once all rounds that hold the data are released.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := validateAPIURL(publisher.URL); err != nil {
				return err
			}
			if tokenPath == "" {
				return cli.NewUsageError("--token-file is required")
			}
			token, err := os.ReadFile(tokenPath)
			if err != nil {
				return fmt.Errorf("--token-file: %w", err)
			}
			publisher.Token = string(token)
			return publishFile(command, publisher, arguments[0])
		},
	}
	command.Flags().StringVar(&publisher.URL, "api", "", "URL of the publisher's HTTP API")
	command.Flags().StringVar(&tokenPath, "token-file", "", "file that holds the publisher's API token")
	return command
}

func validateAPIURL(text string) error {
	if parsed, err := url.Parse(text); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return cli.NewUsageError("--api is %q, expected a URL such as http://127.0.0.1:7595", text)
	}
	return nil
}

func publishFile(command *cobra.Command, publisher client.Publisher, path string) error {
	input := command.InOrStdin()
	progress := &cli.Progress{Label: "Uploading", WaitingLabel: "done, waiting for the release"}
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
	stopProgress := progress.Start(command.ErrOrStderr())
	reference, err := publisher.Publish(command.Context(), progressReader{input, progress})
	stopProgress()
	if err != nil {
		return err
	}
	command.PrintErrf("Published %s, starting in round %d.\n", units.FormatBytes(reference.Length()), reference.Round())
	_, err = fmt.Fprintln(command.OutOrStdout(), reference)
	return err
}

type progressReader struct {
	source   io.Reader
	progress *cli.Progress
}

func (r progressReader) Read(buffer []byte) (int, error) {
	count, err := io.TeeReader(r.source, r.progress).Read(buffer)
	if errors.Is(err, io.EOF) {
		r.progress.MarkTransferred()
	}
	return count, err
}
