package identity

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// KeyFileName is the identity key in a data directory. It is the only file
	// that cannot be recovered from the network.
	KeyFileName = "identity.key"
	// BindingFileName names the node and network that a data directory belongs to.
	BindingFileName = "identity.binding"
)

// Create makes dataDirectory, stores key as its identity and binds it to
// networkID. If the directory has or had an identity, the error wraps fs.ErrExist.
func Create(dataDirectory string, networkID round.Hash, key ed25519.PrivateKey) error {
	for _, name := range []string{KeyFileName, BindingFileName} {
		if _, err := os.Lstat(filepath.Join(dataDirectory, name)); err == nil {
			return fmt.Errorf("data directory %s already belongs to a node: %s: %w", dataDirectory, name, fs.ErrExist)
		}
	}
	if err := vfs.MakeDirectories(vfs.OS, dataDirectory); err != nil {
		return err
	}
	if err := WriteKeyFile(filepath.Join(dataDirectory, KeyFileName), key); err != nil {
		return err
	}
	return checkBinding(dataDirectory, networkID, GetNodeID(key))
}

// Load returns the identity key of dataDirectory and never generates one. It
// fails if the directory is bound to another key or network. A directory without
// a binding, such as one restored from a backup of the key, is bound now.
func Load(dataDirectory string, networkID round.Hash) (ed25519.PrivateKey, error) {
	key, err := ReadKeyFile(filepath.Join(dataDirectory, KeyFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("data directory %s has no %s; restore it from a backup, or run 'colonnade init' for a new node: %w",
			dataDirectory, KeyFileName, fs.ErrNotExist)
	}
	if err == nil {
		err = checkBinding(dataDirectory, networkID, GetNodeID(key))
	}
	if err != nil {
		return nil, err
	}
	return key, nil
}

func checkBinding(dataDirectory string, networkID round.Hash, id NodeID) error {
	path := filepath.Join(dataDirectory, BindingFileName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return createFile(path, fmt.Sprintf("node %s\nnetwork %s\n", id, networkID))
	}
	fields := strings.Fields(string(text))
	switch {
	case err != nil:
		return err
	case len(fields) != 4:
		return fmt.Errorf("%s is damaged; delete it if %s is the key of this data directory", path, KeyFileName)
	case fields[1] != id.String():
		return fmt.Errorf("%s is the key of node %s, but data directory %s belongs to node %s", KeyFileName, id, dataDirectory, fields[1])
	case fields[3] != networkID.String():
		return fmt.Errorf("the network file has network ID %s, but data directory %s belongs to network %s", networkID, dataDirectory, fields[3])
	}
	return nil
}
