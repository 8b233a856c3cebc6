package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/base/units"
)

// publishBatch publishes each of paths as one entry, and prints the references in the same order.
func publishBatch(command *cobra.Command, publisher client.Publisher, paths []string, options client.SubmitOptions) error {
	if slices.Contains(paths, standardStream) {
		return cli.NewUsageError("%s must be the only FILE", standardStream)
	}
	entries := make([]io.Reader, len(paths))
	for index, path := range paths {
		entries[index] = newBatchEntry(command.Context(), path)
	}
	_, err := publisher.SubmitBatch(command.Context(), entries, client.BatchOptions{
		IdempotencyKey: options.IdempotencyKey, KeyDirectory: options.KeyDirectory,
		OnPublished: func(published client.BatchPublication) error { return printPublication(command, published) },
	})
	return err
}

// newBatchEntry does not take the end of a pipe whose writer was interrupted for the end of its data.
func newBatchEntry(ctx context.Context, path string) io.Reader {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		return &lazyFile{path: path}
	}
	return cli.NewPipeReader(ctx, &lazyFile{path: path})
}

// lazyFile is open from its first Read to its end, so that a batch needs one descriptor.
type lazyFile struct {
	path    string
	file    *os.File
	hasData bool
}

func (f *lazyFile) Read(buffer []byte) (count int, err error) {
	if f.file == nil {
		if f.file, err = os.Open(f.path); err != nil {
			return 0, err
		}
	}
	if count, err = f.file.Read(buffer); err != nil {
		f.file.Close()
	}
	if f.hasData = f.hasData || count > 0; err == io.EOF && !f.hasData { //nolint:errorlint // A file returns io.EOF itself.
		err = fmt.Errorf("%s is empty", f.path)
	}
	return count, err
}

func printPublication(command *cobra.Command, published client.BatchPublication) error {
	if published.IsDurabilityReduced {
		command.PrintErrln("Warning: reduced durability. Too few ordinary members hold the data, so it depends on the full-custody nodes.")
	}
	if published.IsRepetition {
		command.PrintErrln("Note: this command took the idempotency key of a failed one with the same data, so that is published once. For a further copy, run it again.")
	}
	var lines bytes.Buffer
	var totalBytes int64
	for _, reference := range published.References {
		totalBytes += reference.Length()
		fmt.Fprintln(&lines, reference)
	}
	command.PrintErrf("Published %s, starting in round %d.\n", units.FormatBytes(totalBytes), published.References[0].Round())
	_, err := lines.WriteTo(command.OutOrStdout())
	return err
}
