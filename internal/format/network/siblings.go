package network

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// The files that belong together in the directory of a network file.
const (
	FileName             = "network.toml"
	PublisherKeyFileName = "publisher.key"
	RegistryKeyFileName  = "registry.key"
	// RegistryFileName is the signed registry. A node starts from it if it is
	// newer than the node's own copy.
	RegistryFileName = "registry.bin"
	// UpdatesFileName holds the signed configuration updates. Nodes and clients
	// that lack it learn them from the network.
	UpdatesFileName = "updates.bin"
	// DirectoryFileName holds preloaded records, for test networks. A node without
	// a stored directory starts from it.
	DirectoryFileName = "directory.bin"
)

// GetSiblingPath returns the path of name in the directory of the network file.
func (f *File) GetSiblingPath(name string) string { return filepath.Join(filepath.Dir(f.Path), name) }

// Save atomically writes f to f.Path.
func (f *File) Save() error {
	text, err := f.Encode()
	if err != nil {
		return err
	}
	return replaceFile(f.Path, text)
}

// SaveUpdates atomically writes the updates beside the network file.
func (f *File) SaveUpdates() error {
	return replaceFile(f.GetSiblingPath(UpdatesFileName), f.EncodeUpdates())
}

// WriteRegistry atomically writes a registry file.
func WriteRegistry(path string, registry *membership.Registry, annotations ...membership.Annotation) error {
	return replaceFile(path, registry.EncodeFile(annotations))
}

// ApplyRegistryUpdate is membership.ApplyRegistryUpdate with this network's ID and key.
func (f *File) ApplyRegistryUpdate(base *membership.Registry, update []byte) (*membership.Registry, error) {
	return membership.ApplyRegistryUpdate(f.NetworkID, f.RegistryKey, base, update)
}

// CheckRegistryKey returns an error that wraps round.ErrUnverifiable unless a peer
// with the given configuration version has the same registry key as f.
func (f *File) CheckRegistryKey(version uint64) error {
	if _, err := f.GetConfiguration(version); err != nil {
		return fmt.Errorf("registry %w", err)
	}
	if !f.HasVersion(version) {
		return fmt.Errorf("registry of configuration %d %w", version, round.ErrOtherBranch)
	}
	if !f.GetRegistryKey(version).Equal(f.RegistryKey) {
		return fmt.Errorf("registry of configuration %d %w", version, round.ErrRevokedKey)
	}
	return nil
}

// ReadRegistry reads and verifies the registry file beside the network file. It
// returns nil if there is none, or if its key was replaced.
func (f *File) ReadRegistry() (*membership.Registry, error) {
	registry, err := f.ReadRegistryOfAnyKey()
	if registry != nil && registry.GetHead().Verify(f.NetworkID, f.RegistryKey) != nil {
		registry = nil
	}
	return registry, err
}

// ReadRegistryOfAnyKey is ReadRegistry for the current and all earlier registry keys.
func (f *File) ReadRegistryOfAnyKey() (*membership.Registry, error) {
	return readSibling(f, RegistryFileName, func(encoded []byte) (*membership.Registry, error) {
		for _, update := range f.updates {
			if registry, err := membership.ApplyRegistryUpdate(f.NetworkID, update.signingKey, nil, encoded); err == nil {
				return registry, nil
			}
		}
		return f.ApplyRegistryUpdate(nil, encoded)
	})
}

// WritePreloadedRecords writes signed records beside the network file.
func (f *File) WritePreloadedRecords(records []*membership.Record) error {
	return replaceFile(f.GetSiblingPath(DirectoryFileName), membership.EncodeSnapshot(f.NetworkID, records))
}

// ReadPreloadedRecords verifies and returns what WritePreloadedRecords wrote, or nil.
func (f *File) ReadPreloadedRecords() ([]*membership.Record, error) {
	return readSibling(f, DirectoryFileName, func(encoded []byte) ([]*membership.Record, error) {
		records, err := membership.DecodeSnapshot(f.NetworkID, encoded)
		isListed := map[identity.NodeID]bool{}
		for _, record := range records {
			if isListed[record.NodeID] {
				return nil, fmt.Errorf("node %s has two records", record.NodeID)
			}
			if err := record.Verify(f.Parameters); err != nil {
				return nil, err
			}
			isListed[record.NodeID] = true
		}
		return records, err
	})
}

func readSibling[T any](f *File, name string, decode func([]byte) (T, error)) (value T, err error) {
	if f.Path == "" {
		return value, nil
	}
	path := f.GetSiblingPath(name)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return value, nil
	}
	if err == nil {
		value, err = decode(encoded)
	}
	if err != nil {
		return value, fmt.Errorf("read %s: %w", path, err)
	}
	return value, nil
}

// replaceFile atomically and durably writes a public file.
func replaceFile(path string, content []byte) error {
	if err := vfs.WriteFile(vfs.OS, path, content); err != nil {
		return err
	}
	return os.Chmod(path, 0o644)
}

// ReadPublisherKey reads a key file and checks that it is this network's publisher key.
func (f *File) ReadPublisherKey(path string) (ed25519.PrivateKey, error) {
	return readMatchingKey(path, "publisher_key", f.PublisherKey)
}

// ReadRegistryKey reads a key file and checks that it is this network's registry key.
func (f *File) ReadRegistryKey(path string) (ed25519.PrivateKey, error) {
	return readMatchingKey(path, "registry_key", f.RegistryKey)
}

func readMatchingKey(path, name string, expected ed25519.PublicKey) (ed25519.PrivateKey, error) {
	key, err := identity.ReadKeyFile(path)
	if err == nil && !expected.Equal(identity.GetPublicKey(key)) {
		return nil, fmt.Errorf("key file %s does not match %s in the network file", path, name)
	}
	return key, err
}
