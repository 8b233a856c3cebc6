package publisher

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// minSyncBytesPerSecond is the write rate below which a disk counts as failed.
const minSyncBytesPerSecond = 5 << 20

// upload is a submission that is being received.
type upload struct {
	publishing.Submission
	owner   *Publisher
	request Request
	// batch is nil unless it is the source.
	batch *batchReader
	// file belongs to the running step. After a refusal, that may never end.
	file *uploadFile
	// refusal is why the bytes are not stored. They are still hashed if they may be a retry.
	refusal error
	// isKeyKnown is set once the machine has confirmed that.
	isKeyKnown bool
	// diskError is set if the disk would refuse any other upload too.
	diskError error
	// injected is nil until the source has ended, and is closed once the machine has the submission
	// or never will. previous, which may be nil, is that of the namespace's upload before.
	injected, previous chan struct{}
}

// uploadFile stores the bytes of an upload.
type uploadFile struct {
	storedSubmission
	owner *Publisher
	// inline is the first block, until there is a second.
	inline []byte
	// output is the data file. It is nil before the second block and after closeOutput.
	output vfs.File
	// isLogged is set once the log may have the submission.
	isLogged bool
}

func (p *Publisher) newUpload(described publishing.Submission, request Request, batch *batchReader) *upload {
	if request.BeforeWait == nil {
		request.BeforeWait = func() {}
	}
	file := &uploadFile{owner: p, storedSubmission: storedSubmission{allocation: &allocation{namespace: described.Namespace}}}
	return &upload{Submission: described, owner: p, request: request, batch: batch, file: file}
}

// allocateSequence needs p.mutex.
func (p *Publisher) allocateSequence() uint64 {
	p.nextSequence++
	return p.nextSequence - 1
}

// submitContent reads source to its end, and completes and injects event. A namespace's
// events are injected in the order in which their sources ended, however long each sync takes.
func (u *upload) submitContent(ctx context.Context, source io.Reader, event publishing.Submitted) error {
	err := u.receiveContent(ctx, &observedReader{source, u.handleEndOfSource})
	if u.request.BeforeWait(); u.previous != nil {
		<-u.previous // Each of its steps has a timeout.
	}
	if u.injected != nil {
		defer u.finishInjection()
	}
	if err != nil {
		return err
	}
	event.Submission, event.IsRetryOnly, event.DiskError = u.Submission, u.refusal != nil, u.diskError
	event.HasRandomKey = u.request.IdempotencyKey == "" && u.request.DeriveKey == nil
	// The machine must learn of a durable submission even if its submitter is gone.
	return u.owner.options.Inject(context.WithoutCancel(ctx), event)
}

// observedReader calls onEnd at the end of its source.
type observedReader struct {
	source io.Reader
	onEnd  func()
}

func (r *observedReader) Read(buffer []byte) (int, error) {
	readBytes, err := r.source.Read(buffer)
	if err == io.EOF { //nolint:errorlint // A wrapped io.EOF reports a broken connection.
		r.onEnd()
	}
	return readBytes, err
}

// handleEndOfSource gives the upload its position in the queue.
func (u *upload) handleEndOfSource() {
	p := u.owner
	p.mutex.Lock()
	defer p.mutex.Unlock()
	u.Sequence = p.allocateSequence()
	u.previous, u.injected = p.lastUploads[u.Namespace], make(chan struct{})
	p.lastUploads[u.Namespace] = u.injected
}

func (u *upload) finishInjection() {
	u.owner.mutex.Lock()
	defer u.owner.mutex.Unlock()
	if close(u.injected); u.owner.lastUploads[u.Namespace] == u.injected {
		delete(u.owner.lastUploads, u.Namespace)
	}
}

// receiveContent reads source to its end. The upload is then durable unless it has a refusal.
func (u *upload) receiveContent(ctx context.Context, source io.Reader) error {
	p, hasher, maxBytes := u.owner, newBlockHasher(), u.owner.maxBytes.Load()
	err := readBlocks(source, func(block []byte) error {
		if u.Length+int64(len(block)) > maxBytes {
			return fmt.Errorf("%w: the limit is %d bytes", ErrTooLarge, maxBytes)
		}
		block, offset, entryCount := bytes.Clone(block), u.Length, u.batch.countEntries()
		hasher.addBlock(block)
		u.runStep(0, func() error { return u.file.writeBlock(block, offset, entryCount) })
		u.Length += int64(len(block))
		return cmp.Or(ctx.Err(), u.checkRefusal(ctx))
	})
	switch {
	case err != nil && !errors.Is(err, ErrTooLarge) && !errors.Is(err, ErrEmpty) && !errors.Is(err, ErrQueueFull) && !errors.Is(err, ctx.Err()):
		err = fmt.Errorf("%w: %w", ErrIncomplete, err)
	case err == nil && u.Length == 0:
		err = ErrEmpty
	}
	if err != nil {
		u.runStep(0, u.file.discardFile)
		return err
	}
	if u.Digest = hasher.getDigest(); u.batch != nil {
		u.Entries = u.batch.entries
	}
	u.Key = u.request.hashKey(u.Digest)
	u.file.Submission, u.file.checksums = u.Submission, hasher.checksums
	if u.runStep(u.Length, u.file.commitFile); u.refusal == nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.stored[u.Sequence] = &u.file.storedSubmission
	}
	return nil
}

// checkRefusal returns the refusal of an upload that cannot be a retry, so that the rest is not decoded and hashed
// in vain. It lets one with a diskError continue, because the machine learns of that from the submission.
func (u *upload) checkRefusal(ctx context.Context) error {
	isQueueFull := u.refusal != nil && u.diskError == nil
	switch key := u.request.IdempotencyKey; {
	case !isQueueFull || u.isKeyKnown || key == "" && u.request.DeriveKey != nil:
		return nil
	case key == "":
		return u.refusal
	}
	answer := make(chan bool, 1)
	u.request.BeforeWait()
	err := u.owner.options.Inject(ctx, publishing.KeyQueried{
		Submission: publishing.Submission{Namespace: u.Namespace, Key: u.request.hashKey(round.Hash{})}, OnFinished: func(isKnown bool) { answer <- isKnown },
	})
	if err != nil {
		return u.refusal
	}
	select {
	case u.isKeyKnown = <-answer:
	case <-u.owner.stopped:
	}
	if !u.isKeyKnown {
		return u.refusal
	}
	return nil
}

// runStep runs step, which syncs syncedBytes, unless the upload is refused. If step
// fails or times out, it refuses the upload, and discards the file once step has ended.
func (u *upload) runStep(syncedBytes int64, step func() error) {
	if u.refusal != nil {
		return
	}
	u.request.BeforeWait()
	timeout := time.Duration(u.owner.timeout.Load()) + time.Duration(syncedBytes/minSyncBytesPerSecond)*time.Second
	finished, abandoned := make(chan error), make(chan struct{})
	go func() {
		// The next start deletes a data file that remains, and publishes a logged submission at most once.
		err := step()
		if err != nil {
			_ = u.file.discardFile()
		}
		select {
		case finished <- err:
		case <-abandoned:
			_ = u.file.discardFile()
		}
	}()
	var err error
	select {
	case err = <-finished:
	case <-time.After(timeout):
		close(abandoned)
		err = fmt.Errorf("a write has not returned for %s", timeout)
	}
	switch {
	case err == nil:
	case vfs.IsDiskFull(err):
		u.diskError = fmt.Errorf("%w: %w: %w", publishing.ErrDiskFailure, ErrQueueFull, removePaths(err))
	case errors.Is(err, errNoRoundFits):
		u.diskError = fmt.Errorf("%w: %w", publishing.ErrDiskFailure, err)
	case !errors.Is(err, ErrQueueFull):
		u.diskError = fmt.Errorf("%w: %w", publishing.ErrDiskFailure, removePaths(err))
	}
	u.refusal = cmp.Or(u.diskError, err)
}

func (f *uploadFile) writeBlock(block []byte, offset int64, entryCount int) error {
	p := f.owner
	if err := p.extendAllocation(f.allocation, int64(len(block)), entryCount); err != nil {
		return err
	}
	if offset == 0 {
		f.inline = block
		return nil
	}
	if !f.hasFile {
		p.mutex.Lock()
		f.path, f.hasFile = p.getDataPath(p.allocateSequence()), true
		p.mutex.Unlock()
		output, err := p.options.FS.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		if err != nil {
			return err
		}
		f.output, block, offset, f.inline = output, append(f.inline, block...), 0, nil
	}
	_, err := f.output.WriteAt(block, offset)
	return err
}

// commitFile makes the data file durable, if there is one, and then the submission's frame.
func (f *uploadFile) commitFile() error {
	if f.hasFile {
		if err := errors.Join(f.output.Sync(), f.closeOutput()); err != nil {
			return err
		}
		if err := f.owner.options.FS.SyncDirectory(f.owner.options.Directory); err != nil {
			return err
		}
	}
	err := f.owner.log.commitWrite(logWrite{added: &f.storedSubmission, inline: f.inline})
	f.inline, f.isLogged = nil, true
	return err
}

func (f *uploadFile) closeOutput() (err error) {
	if f.output != nil {
		err = f.output.Close()
		f.output = nil
	}
	return err
}

func (f *uploadFile) discardFile() error {
	f.owner.releaseAllocation(f.allocation)
	err := f.closeOutput()
	if f.hasFile {
		err = errors.Join(err, vfs.RemoveIfExists(f.owner.options.FS, f.path))
	}
	if f.isLogged {
		f.isLogged, err = false, errors.Join(err, f.owner.log.commitWrite(logWrite{removed: []uint64{f.Sequence}}))
	}
	return err
}
