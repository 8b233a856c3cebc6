package registrar

import (
	"crypto/ed25519"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
)

// keyFile is the path of a key that can be rotated. Its successor is in PATH.new
// until the update that names it is durable, and its predecessor is kept in PATH.old.
type keyFile string

func (f keyFile) getSuccessorPath() string { return string(f) + ".new" }

func (f keyFile) getPredecessorPath() string { return string(f) + ".old" }

// resolveKeyFile follows symbolic links, so that a new key stays on the volume of the old one.
// The last target may be missing, as after an interrupted promotion.
func resolveKeyFile(path string) keyFile {
	const maxLinkCount = 40
	for range maxLinkCount {
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		if directory, _ := filepath.Split(path); !filepath.IsAbs(target) {
			target = directory + target // filepath.Join would resolve ".." without following links.
		}
		path = target
	}
	return keyFile(path)
}

// generateSuccessor returns a new key. That of a failed rotation may have leaked since, so it is set aside.
func (f keyFile) generateSuccessor() (ed25519.PrivateKey, error) {
	if err := os.Rename(f.getSuccessorPath(), string(f)+".unused"); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	_, generated, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return generated, identity.WriteKeyFile(f.getSuccessorPath(), generated)
}

// promoteSuccessor replaces the key if its successor is current.
func (f keyFile) promoteSuccessor(current ed25519.PublicKey) error {
	successor, err := identity.ReadKeyFile(f.getSuccessorPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || !current.Equal(identity.GetPublicKey(successor)) {
		return err
	}
	if err := os.Rename(string(f), f.getPredecessorPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(os.Rename(f.getSuccessorPath(), string(f)), vfs.OS.SyncDirectory(filepath.Dir(string(f))))
}
