package publisher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/vfs"
)

// upload is a submission that is being received into a temporary file.
type upload struct {
	*queueFile
	owner *Publisher
	// output is nil before the first block and after closeOutput.
	output vfs.File
	// refusal is why the bytes are not stored. They are still hashed, since they may be a retry.
	refusal error
	// diskError is set if the disk would refuse any other upload too.
	diskError error
}

// receiveUpload reads source to its end. The result is durable unless it has a refusal.
func (p *Publisher) receiveUpload(ctx context.Context, described publishing.Submission, source io.Reader) (*upload, error) {
	u := &upload{owner: p, queueFile: &queueFile{
		Submission: described, allocation: &allocation{namespace: described.Namespace},
		path: filepath.Join(p.options.Directory, fmt.Sprint("upload-", p.allocateSequence(), vfs.TemporarySuffix)),
	}}
	hasher, maxBytes := newBlockHasher(), p.maxBytes.Load()
	err := readBlocks(source, func(block []byte) error {
		if u.Length+int64(len(block)) > maxBytes {
			return fmt.Errorf("%w: the limit is %d bytes", ErrTooLarge, maxBytes)
		}
		u.runStep(func() error { return u.writeBlock(block) })
		hasher.addBlock(block)
		u.Length += int64(len(block))
		return ctx.Err()
	})
	switch {
	case err != nil && !errors.Is(err, ErrTooLarge) && !errors.Is(err, ctx.Err()):
		err = fmt.Errorf("%w: %w", ErrIncomplete, err)
	case err == nil && u.Length == 0:
		err = ErrEmpty
	}
	if err != nil {
		return nil, errors.Join(err, removePaths(u.discardFile()))
	}
	u.Digest, u.checksums = hasher.getDigest(), hasher.checksums
	u.runStep(u.commitFile)
	return u, nil
}

func (p *Publisher) allocateSequence() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.nextSequence++
	return p.nextSequence - 1
}

// runStep runs step unless the upload is refused, and refuses it if step fails.
func (u *upload) runStep(step func() error) {
	if u.refusal != nil {
		return
	}
	err := step()
	switch {
	case err == nil:
		return
	case vfs.IsDiskFull(err):
		u.diskError = fmt.Errorf("%w: %w", ErrQueueFull, removePaths(err))
	case errors.Is(err, errNoRoundFits):
		u.diskError = err
	case !errors.Is(err, ErrQueueFull):
		u.diskError = fmt.Errorf("%w: %w", publishing.ErrDiskFailure, removePaths(err))
	}
	u.refusal = cmp.Or(u.diskError, err)
	_ = u.discardFile() // The next start deletes a temporary file, and publishes a complete one once.
}

func (u *upload) writeBlock(block []byte) error {
	err := u.owner.extendAllocation(u.allocation, int64(len(block)))
	if err == nil && u.output == nil {
		u.output, err = u.owner.options.FS.OpenFile(u.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	}
	if err == nil {
		_, err = u.output.WriteAt(block, u.Length)
	}
	return err
}

func (u *upload) commitFile() error {
	p := u.owner
	if err := errors.Join(u.output.Sync(), u.closeOutput()); err != nil {
		return err
	}
	u.Sequence, u.AfterRound = p.allocateSequence(), p.committedRound.Load()
	path := filepath.Join(p.options.Directory, getFileName(u.Submission))
	if err := p.options.FS.Rename(u.path, path); err != nil {
		return err
	}
	u.path = path
	if err := p.options.FS.SyncDirectory(p.options.Directory); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.files[u.Sequence] = u.queueFile
	return nil
}

func (u *upload) closeOutput() (err error) {
	if u.output != nil {
		err = u.output.Close()
		u.output = nil
	}
	return err
}

func (u *upload) discardFile() error {
	u.owner.releaseAllocation(u.allocation)
	return errors.Join(u.closeOutput(), vfs.RemoveIfExists(u.owner.options.FS, u.path))
}
