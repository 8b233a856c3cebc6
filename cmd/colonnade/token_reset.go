package main

import (
	"crypto/rand"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

// resetTokenFileName, beside the network file, gets the token of 'network update --reset-operator-token'.
const resetTokenFileName = "operator-token"

// tokenReset is the new token of a configuration update.
type tokenReset struct{ path, pendingPath string }

// prepareTokenReset names a new token in change. The token is durable before the update can be,
// under a name of its own, because the present file or that of another command stays valid if this one fails.
func prepareTokenReset(file *network.File, change *network.Change) (*tokenReset, error) {
	reset, secret := &tokenReset{path: file.GetSiblingPath(resetTokenFileName)}, rand.Text()
	change.OperatorKey = tokens.NewCredential(file.NetworkID, secret).GetOperatorKey()
	reset.pendingPath = fmt.Sprintf("%s.next-%x", reset.path, change.OperatorKey[:4])
	return reset, api.WriteToken(reset.pendingPath, secret)
}

// finishReset takes the result of the update. r may be nil.
func (r *tokenReset) finishReset(command *cobra.Command, err error) error {
	if r == nil {
		return err
	}
	if err != nil {
		return fmt.Errorf("%w; if the update is sent later, its token is the one in %s", err, r.pendingPath)
	}
	if err := vfs.OS.Rename(r.pendingPath, r.path); err != nil {
		return err
	}
	if err := vfs.OS.SyncDirectory(filepath.Dir(r.path)); err != nil {
		return err
	}
	command.PrintErrf("%s has the new operator's token. The active publisher stores it at its first use.\n", r.path)
	return nil
}
