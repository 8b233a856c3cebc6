package identity

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/base/textfile"
	"github.com/cobalt-relay/colonnade/internal/base/vfs"
)

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) ed25519.PublicKey {
	return ed25519.PublicKey(key[ed25519.SeedSize:])
}

// GetNodeID returns the node ID that belongs to key.
func GetNodeID(key ed25519.PrivateKey) NodeID { return DeriveNodeID(GetPublicKey(key)) }

// WriteKeyFile durably creates a key file that only its owner can read. It never
// replaces a file: if path exists, the error wraps fs.ErrExist.
//
// The file is one line of hex: the 32-byte seed, then the public key, which
// serves as the seed's checksum.
func WriteKeyFile(path string, key ed25519.PrivateKey) error {
	return createFile(path, hex.EncodeToString(key)+"\n")
}

// ReadKeyFile reads a file that WriteKeyFile wrote.
func ReadKeyFile(path string) (ed25519.PrivateKey, error) {
	text, err := textfile.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	key, err := parseKey(string(text))
	if err != nil {
		return nil, fmt.Errorf("key file %s is damaged: %w; restore it from a backup", path, err)
	}
	return key, nil
}

func parseKey(text string) (ed25519.PrivateKey, error) {
	decoded, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(decoded) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("expected %d hex digits", 2*ed25519.PrivateKeySize)
	}
	key := ed25519.NewKeyFromSeed(decoded[:ed25519.SeedSize])
	if !bytes.Equal(key, decoded) {
		return nil, errors.New("the public key does not match the seed")
	}
	return key, nil
}

// createFile makes path appear with all of content or not at all. It fails if path exists.
func createFile(path, content string) error {
	temporary, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".tmp*")
	if err != nil {
		return err
	}
	_, err = temporary.WriteString(content)
	if err = errors.Join(err, temporary.Sync(), temporary.Close()); err == nil {
		err = linkExclusively(temporary.Name(), path, os.Link)
	}
	if err = errors.Join(err, os.RemoveAll(temporary.Name())); err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	return vfs.OS.SyncDirectory(filepath.Dir(path))
}

// linkExclusively gives the file at source the name target, or fails with fs.ErrExist. A hard link does
// that atomically. File systems without them, such as FAT, get a rename under a lock.
func linkExclusively(source, target string, link func(source, target string) error) error {
	if err := link(source, target); err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	lock, err := vfs.OS.Lock(target + ".lock")
	if err != nil {
		return err
	}
	defer lock.Close()
	if _, err := os.Lstat(target); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fs.ErrExist)
	}
	return os.Rename(source, target)
}
