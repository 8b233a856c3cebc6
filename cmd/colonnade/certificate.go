package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/base/textfile"
)

// maxPipedDocumentBytes allows for the certificates of some 7,000 rounds.
const maxPipedDocumentBytes = 256 << 20

// updateCheckTimeout is how long verify waits for the network before it does without.
const updateCheckTimeout = 5 * time.Second

func newCertificateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "certificate REFERENCE --network PATH --output FILE",
		Short: "Save the proof that the network stored published data",
		Long:  "Obtain the certificates of all rounds of REFERENCE, and the index that lists it, from the members.\nThe data is read once to check its SHA-256. 'colonnade verify' checks FILE offline.",
	}
	addDownloadAction(command, func(reader *client.Client, reference client.Reference, outputPath string) error {
		var unconfirmed error
		err := writeOutput(command, outputPath, func(output io.Writer) error {
			document, err := reader.GetCertificates(command.Context(), reference)
			if unconfirmed, err = splitUnconfirmed(err); err == nil {
				printConfigurationNote(command, reader.GetConfigurationCheck())
				_, err = fmt.Fprintf(output, "%s\n", document)
			}
			return err
		})
		return cmp.Or(err, unconfirmed)
	})
	return command
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE --network PATH",
		Short: "Check certificates, with or without the network",
		Long: "Check the output of 'colonnade certificate' or of GET /v1/rounds/{number}/certificate.\n" +
			"FILE may be - for standard input, up to 256 MiB. The exit status is 1 unless all of it is valid.\n" +
			"It first asks members for key revocations. If too few answer, it prints the result and exits with 3.",
		Args: cobra.ExactArgs(1),
	}
	networkPath := command.Flags().String("network", "", "path of the network file")
	isJSON := command.Flags().Bool("json", false, "print JSON")
	isIndexOptional := command.Flags().Bool("rounds-only", false, "accept a document of version 1, which does not prove its reference's SHA-256")
	isOffline := command.Flags().Bool("offline", false, "contact no node, and know only the revocations in updates.bin and FILE")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *networkPath == "" {
			return cli.NewUsageError("--network is required")
		}
		document, err := readDocument(command.InOrStdin(), arguments[0], maxPipedDocumentBytes)
		if err != nil {
			return err
		}
		result, err := verifyDocument(command.Context(), *networkPath, document, *isOffline)
		switch isUnproven := errors.Is(err, client.ErrReferenceUnproven); {
		case isUnproven && *isIndexOptional:
			command.PrintErrf("Note: %v.\n", client.ErrReferenceUnproven)
		case isUnproven:
			return fmt.Errorf("%w; run 'colonnade certificate' again, or pass --rounds-only", client.ErrReferenceUnproven)
		case err != nil && !errors.Is(err, client.ErrUnconfirmed):
			return err
		}
		printConfigurationNote(command, result.Configuration)
		var unconfirmed error
		if !result.Configuration.IsConfirmed && !*isOffline {
			unconfirmed = cli.NewUnconfirmedError("%w; to rely on the revocations in updates.bin, pass --offline", client.ErrUnconfirmed)
		}
		if *isJSON {
			return cmp.Or(cli.WriteJSON(command.OutOrStdout(), result), unconfirmed)
		}
		var text strings.Builder
		for _, certified := range result.Rounds {
			fmt.Fprintf(&text, "Round %d, header %s: %d of %d committee members signed that they stored %d columns. False receipts that this tolerates: at least %d.\n",
				certified.Round, certified.HeaderHash, certified.ReceiptCount, certified.VoterCount, certified.ColumnCount, certified.ToleratedFalseReceiptCount)
		}
		if result.Reference != (client.Reference{}) {
			fmt.Fprintf(&text, "Every round of %s is certified.\n", result.Reference)
			fmt.Fprintf(&text, "The index lists it in namespace %q, with %d bytes and SHA-256 %x.\n",
				result.Namespace, result.Reference.Length(), result.Reference.Digest())
			command.PrintErrln("Note: the SHA-256 is the publisher's signed claim. 'colonnade certificate' and 'colonnade fetch' compare it with the stored bytes.")
		}
		_, err = io.WriteString(command.OutOrStdout(), text.String())
		return cmp.Or(err, unconfirmed)
	}
	return command
}

// verifyDocument uses the members' configuration updates, unless isOffline is set or no member can be reached.
func verifyDocument(ctx context.Context, networkPath string, document []byte, isOffline bool) (client.Certification, error) {
	if isOffline {
		return client.VerifyCertificates(networkPath, document)
	}
	flags := clientFlags{networkPath: networkPath, timeout: updateCheckTimeout}
	if reader, err := flags.openClient(); err == nil { // A sandbox may allow no socket.
		defer reader.Close()
		if result, err := reader.VerifyCertificates(ctx, document); !errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnconfirmed) {
			return result, err
		}
	}
	return client.VerifyCertificates(networkPath, document)
}

// readDocument reads more than maxBytes only from a regular file that is the start of one JSON value. A pipe may be endless.
func readDocument(input io.Reader, path string, maxBytes int64) ([]byte, error) {
	isRegular := false
	if path != standardStream {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		information, err := file.Stat()
		input, isRegular = file, err == nil && information.Mode().IsRegular()
	}
	text := textfile.NewReader(input)
	document, err := io.ReadAll(io.LimitReader(text, maxBytes+1))
	if int64(len(document)) <= maxBytes {
		return document, err
	} else if !isRegular {
		return nil, fmt.Errorf("%w: %s exceeds %d bytes, so it must be a regular file", client.ErrInvalidCertificate, path, maxBytes)
	}
	if err := json.NewDecoder(bytes.NewReader(document[:maxBytes/2])).Decode(&struct{}{}); !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("%w: %s is not one JSON document", client.ErrInvalidCertificate, path)
	}
	rest, err := io.ReadAll(text)
	return append(document, rest...), err
}
