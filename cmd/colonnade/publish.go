package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/base/vfs"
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
	var readerFlags *clientFlags
	var options client.SubmitOptions
	command := &cobra.Command{
		Use:   "publish FILE... --api URL --token-file PATH [--network PATH]",
		Short: "Publish files and print their references",
		Long: "Publish FILE, or standard input if FILE is -, and print its reference on standard output.\n" +
			"Several files are one batch: each becomes an entry, and the references are printed in the same order.\n" +
			"The command returns once a committed checkpoint counts all rounds that hold the data.\n" +
			"With --network, it first reads the data back from the members and verifies its certificates.\n" +
			"After a failure, repeat the command within an hour: the data is published once.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			publisher, err := flags.loadPublisher()
			if err != nil {
				return err
			}
			if command.Flags().Changed("network") {
				if publisher.Verifier, err = readerFlags.openClient(); err != nil {
					return err
				}
				defer publisher.Verifier.Close()
			}
			if options.IdempotencyKey == "" && options.KeyDirectory == "" {
				if options.KeyDirectory = findKeyDirectory(); options.KeyDirectory == "" {
					options.IdempotencyKey = rand.Text()
					command.PrintErrf("No directory can keep the idempotency key. If this command fails, repeat it with --idempotency-key %s\n", options.IdempotencyKey)
				}
			}
			if len(arguments) > 1 {
				return publishBatch(command, publisher, arguments, options)
			}
			return publishFile(command, publisher, arguments[0], options)
		},
	}
	flags.addFlags(command)
	command.Flags().StringVar(&options.IdempotencyKey, "idempotency-key", "", "publish once: a repeated key prints the first reference, for an hour")
	command.Flags().StringVar(&options.KeyDirectory, "key-directory", "", "directory for the idempotency keys of failed commands (default: in the user's cache directory)")
	readerFlags = addClientFlags(command, client.DefaultTimeout)
	return command
}

// findKeyDirectory returns the first writable and private directory of those that every command of this user tries, or "".
func findKeyDirectory() string {
	paths := []string{filepath.Join(os.TempDir(), fmt.Sprint("colonnade-idempotency-keys-", os.Getuid()))}
	if cache, err := os.UserCacheDir(); err == nil {
		paths = slices.Insert(paths, 0, filepath.Join(cache, "colonnade", "idempotency-keys"))
	}
	for _, path := range paths {
		// Chmod fails on a read-only volume.
		if os.MkdirAll(path, 0o700) == nil && vfs.IsOwnDirectory(path) && os.Chmod(path, 0o700) == nil {
			return path
		}
	}
	return ""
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
	stopProgress := sync.OnceFunc(progress.Start(command.ErrOrStderr()))
	defer stopProgress()
	options.OnPublished = func(published client.Publication) error {
		stopProgress()
		return printPublication(command, client.BatchPublication{
			References: []client.Reference{published.Reference}, IsDurabilityReduced: published.IsDurabilityReduced, IsRepetition: published.IsRepetition,
		})
	}
	_, err := publisher.Submit(command.Context(), progressReader{input, progress}, options)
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
