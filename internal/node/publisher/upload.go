package publisher

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// minSyncBytesPerSecond is the write rate below which a disk counts as failed.
const minSyncBytesPerSecond = 5 << 20

// upload is a submission that is being received into a temporary file.
type upload struct {
	publishing.Submission
	owner   *Publisher
	request Request
	// file belongs to the running step. After a refusal, that may never end.
	file *uploadFile
	// refusal is why the bytes are not stored. They are still hashed, since they may be a retry.
	refusal error
	// diskError is set if the disk would refuse any other upload too.
	diskError error
	// injected is nil until the source has ended, and is closed once the machine has the submission
	// or never will. previous, which may be nil, is that of the namespace's upload before.
	injected, previous chan struct{}
}

// uploadFile is the file of an upload.
type uploadFile struct {
	queueFile
	owner *Publisher
	// output is nil before the first block and after closeOutput.
	output vfs.File
}

func (p *Publisher) newUpload(described publishing.Submission, request Request) *upload {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return &upload{Submission: described, owner: p, request: request, file: &uploadFile{owner: p, queueFile: queueFile{
		allocation: &allocation{namespace: described.Namespace},
		path:       filepath.Join(p.options.Directory, fmt.Sprint("upload-", p.allocateSequence(), vfs.TemporarySuffix)),
	}}}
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
	if u.previous != nil {
		<-u.previous // Each of its steps has a timeout.
	}
	if u.injected != nil {
		defer u.finishInjection()
	}
	if err != nil {
		return err
	}
	event.Submission, event.IsRetryOnly, event.DiskError = u.Submission, u.refusal != nil, u.diskError
	// The machine must learn of a durable submission even if its submitter is gone.
	return u.owner.options.Inject(context.WithoutCancel(ctx), event)
}

// observedReader calls onEnd at the end of its source. An error of that replaces io.EOF.
type observedReader struct {
	source io.Reader
	onEnd  func() error
}

func (r *observedReader) Read(buffer []byte) (int, error) {
	readBytes, err := r.source.Read(buffer)
	if err == io.EOF { //nolint:errorlint // A wrapped io.EOF reports a broken connection.
		err = cmp.Or(r.onEnd(), err)
	}
	return readBytes, err
}

// handleEndOfSource gives the upload its position in the queue.
func (u *upload) handleEndOfSource() error {
	p := u.owner
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.addWaiter(u.Namespace); err != nil {
		return err
	}
	u.Sequence = p.allocateSequence()
	u.previous, u.injected = p.lastUploads[u.Namespace], make(chan struct{})
	p.lastUploads[u.Namespace] = u.injected
	return nil
}

func (u *upload) finishInjection() {
	u.owner.mutex.Lock()
	defer u.owner.mutex.Unlock()
	if close(u.injected); u.owner.lastUploads[u.Namespace] == u.injected {
		delete(u.owner.lastUploads, u.Namespace)
	}
}

func (u *upload) releaseWaiter() {
	if u.injected != nil {
		u.owner.removeWaiter(u.Namespace)
	}
}

// receiveContent reads source to its end. The upload is then durable unless it has a refusal.
func (u *upload) receiveContent(ctx context.Context, source io.Reader) error {
	p, hasher, maxBytes := u.owner, newBlockHasher(), u.owner.maxBytes.Load()
	err := readBlocks(source, func(block []byte) error {
		if u.Length+int64(len(block)) > maxBytes {
			return fmt.Errorf("%w: the limit is %d bytes", ErrTooLarge, maxBytes)
		}
		block, offset := bytes.Clone(block), u.Length
		u.runStep(0, func() error { return u.file.writeBlock(block, offset) })
		hasher.addBlock(block)
		u.Length += int64(len(block))
		return ctx.Err()
	})
	switch {
	case err != nil && !errors.Is(err, ErrTooLarge) && !errors.Is(err, ErrQueueFull) && !errors.Is(err, ctx.Err()):
		err = fmt.Errorf("%w: %w", ErrIncomplete, err)
	case err == nil && u.Length == 0:
		err = ErrEmpty
	}
	if err != nil {
		u.runStep(0, u.file.discardFile)
		return err
	}
	u.Digest = hasher.getDigest()
	u.Key = u.request.hashKey(u.Digest)
	u.file.Submission, u.file.checksums = u.Submission, hasher.checksums
	if u.runStep(u.Length, u.file.commitFile); u.refusal == nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.files[u.Sequence] = &u.file.queueFile
	}
	return nil
}

// runStep runs step, which syncs syncedBytes, unless the upload is refused. If step
// fails or times out, it refuses the upload, and discards the file once step has ended.
func (u *upload) runStep(syncedBytes int64, step func() error) {
	if u.refusal != nil {
		return
	}
	timeout := time.Duration(u.owner.timeout.Load()) + time.Duration(syncedBytes/minSyncBytesPerSecond)*time.Second
	finished, abandoned := make(chan error), make(chan struct{})
	go func() {
		// The next start deletes a temporary file that remains, and publishes a complete one at most once.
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

func (f *uploadFile) writeBlock(block []byte, offset int64) error {
	err := f.owner.extendAllocation(f.allocation, int64(len(block)))
	if err == nil && f.output == nil {
		f.output, err = f.owner.options.FS.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	}
	if err == nil {
		_, err = f.output.WriteAt(block, offset)
	}
	return err
}

func (f *uploadFile) commitFile() error {
	options := f.owner.options
	if err := errors.Join(f.output.Sync(), f.closeOutput()); err != nil {
		return err
	}
	path := filepath.Join(options.Directory, getFileName(f.Submission))
	if err := options.FS.Rename(f.path, path); err != nil {
		return err
	}
	f.path = path
	return options.FS.SyncDirectory(options.Directory)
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
	return errors.Join(f.closeOutput(), vfs.RemoveIfExists(f.owner.options.FS, f.path))
}
