package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"
)

const (
	// maxReplyBytesPerEntry bounds what an entry adds to the reply of a batch.
	maxReplyBytesPerEntry = 256
	// concurrentCheckCount bounds the entries that Publisher.Verifier checks at once.
	concurrentCheckCount = 8
)

// BatchOptions are the SubmitOptions of Publisher.SubmitBatch. The zero value is valid.
type BatchOptions struct {
	IdempotencyKey, KeyDirectory string
	OnPublished                  func(BatchPublication) error
}

// BatchPublication is the acknowledgement of all entries of a batch.
type BatchPublication struct {
	// References has the order of the entries.
	References []Reference
	// IsDurabilityReduced is set if Publication.IsDurabilityReduced holds for any entry.
	IsDurabilityReduced bool
	// IsRepetition is that of Publication.
	IsRepetition bool
}

// PublishBatch is SubmitBatch with default options, and returns only the references. If durability
// is reduced, it returns them with ErrReducedDurability.
func (p Publisher) PublishBatch(ctx context.Context, entries [][]byte) ([]Reference, error) {
	readers := make([]io.Reader, len(entries))
	for index, entry := range entries {
		readers[index] = bytes.NewReader(entry)
	}
	published, err := p.SubmitBatch(ctx, readers, BatchOptions{})
	if err == nil && published.IsDurabilityReduced {
		err = ErrReducedDurability
	}
	return published.References, err
}

// SubmitBatch is Submit for up to 100,000 entries in one request, with one idempotency key. Each becomes
// an ordinary entry of the namespace, in the given order, and none may be empty. After an error, the first entries
// may be published without the others. Repeating the call with the same entries then publishes only the rest.
//
// SubmitBatch first reads the entries one after another and copies them, above 12 MiB to a temporary file.
func (p Publisher) SubmitBatch(ctx context.Context, entries []io.Reader, options BatchOptions) (BatchPublication, error) {
	if len(entries) == 0 {
		return BatchPublication{}, errors.New("the batch has no entries")
	}
	call := &submission{entries: make([]uploadSummary, len(entries))}
	lines, output := io.Pipe()
	go func() { output.CloseWithError(encodeBatch(output, entries, call.entries)) }()
	source, _, release, err := makeSeekable(ctx, lines)
	lines.Close()
	if err != nil {
		return BatchPublication{}, err
	}
	defer release()
	keyOptions := SubmitOptions{IdempotencyKey: options.IdempotencyKey, KeyDirectory: options.KeyDirectory}
	return p.runSubmission(ctx, source, call, keyOptions, options.OnPublished)
}

// encodeBatch writes the JSON lines of entries, and describes each in summaries.
func encodeBatch(output io.Writer, entries []io.Reader, summaries []uploadSummary) error {
	lines, buffer := bufio.NewWriter(output), make([]byte, 32<<10)
	for index, entry := range entries {
		digest, encoder := sha256.New(), base64.NewEncoder(base64.StdEncoding, lines)
		_, _ = lines.WriteString(`{"data":"`) // Every later write repeats an error.
		length, err := io.CopyBuffer(io.MultiWriter(digest, encoder), entry, buffer)
		if err == nil && length == 0 {
			err = errors.New("it is empty")
		}
		if err = cmp.Or(err, encoder.Close()); err != nil {
			return fmt.Errorf("entry %d of %d: %w", index+1, len(entries), err)
		}
		_, _ = lines.WriteString("\"}\n")
		summaries[index] = uploadSummary{length, [sha256.Size]byte(digest.Sum(nil))}
	}
	return lines.Flush()
}

// submissionReply is the reply of POST /v1/data or of POST /v1/batches.
type submissionReply struct {
	Publication
	Entries []Publication `json:"entries"`
}

// checkEntries returns the publication of a reply whose references name the bytes of sent.
func (r submissionReply) checkEntries(sent []uploadSummary) (BatchPublication, error) {
	if len(r.Entries) != len(sent) {
		return BatchPublication{}, fmt.Errorf("the publisher's reply has %d entries, but %d were sent", len(r.Entries), len(sent))
	}
	published := BatchPublication{IsDurabilityReduced: r.IsDurabilityReduced}
	for index, expected := range sent {
		reference := r.Entries[index].Reference
		if reference.Length() != expected.length || reference.Digest() != expected.digest {
			return BatchPublication{}, fmt.Errorf("the publisher's reference names %d bytes with SHA-256 %x, but %d bytes with SHA-256 %x were sent",
				reference.Length(), reference.Digest(), expected.length, expected.digest)
		}
		published.References = append(published.References, reference)
	}
	return published, nil
}

func (p Publisher) verifyReferences(ctx context.Context, references []Reference) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentCheckCount)
	for _, reference := range references {
		group.Go(func() error { return p.verifyReference(ctx, reference) })
	}
	return group.Wait()
}
