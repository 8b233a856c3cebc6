package registrar

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/cobalt-relay/colonnade/internal/format/network"
)

// An update and its registry are in two files, and a crash can separate them. So the
// registry is first written to a pending file, which counts once the update is stored.

func (r *Registrar) getPendingRegistryPath() string {
	return r.Network.GetSiblingPath(network.RegistryFileName + ".new")
}

// writeRegistryOfUpdate is writeRegistry for a registry that the last update depends on.
func (r *Registrar) writeRegistryOfUpdate(local localRegistry) error {
	if err := network.WriteRegistry(r.getPendingRegistryPath(), local.Registry, local.listAnnotations()...); err != nil {
		return err
	}
	if err := r.writeRegistry(local); err != nil {
		return err
	}
	return os.Remove(r.getPendingRegistryPath())
}

// hasPendingRegistry reports whether a stored update names the key or the committee of the
// pending file, and the registry file is older.
func (r *Registrar) hasPendingRegistry() (bool, error) {
	encoded, err := os.ReadFile(r.getPendingRegistryPath())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	pending, _ := r.Network.ApplyRegistryUpdate(nil, encoded) // It is nil if no update names its key.
	if pending == nil {
		return false, err
	}
	current, err := r.Network.ReadRegistry()
	committee := pending.GetCommittee()
	isReplacement := committee != nil && bytes.Equal(committee.Encode(), r.Network.CommitteeReplacement.Committee)
	return err == nil && (current == nil || isReplacement && pending.GetHead().Supersedes(current.GetHead())), err
}

// recoverPendingRegistry completes an interrupted writeRegistryOfUpdate.
func (r *Registrar) recoverPendingRegistry() error {
	if isPending, err := r.hasPendingRegistry(); !isPending {
		return err
	}
	return os.Rename(r.getPendingRegistryPath(), r.Network.GetSiblingPath(network.RegistryFileName))
}

// checkInterruptedUpdate keeps a registry command from sending half of an interrupted
// update, and warns if the network is suspended.
func (r *Registrar) checkInterruptedUpdate() error {
	const remedy = "repeat the interrupted 'colonnade network update', or run it without a change"
	isPending, err := r.hasPendingRegistry()
	switch {
	case isPending || r.Network.IsSuspended && r.sentVersion < r.Network.GetConfigurationVersion():
		return errors.New("an update is incomplete; first " + remedy)
	case r.hasForgottenBase():
		return fmt.Errorf("the bootstrap nodes lack configuration %d, as after a restore; first run 'colonnade network update' without a change", r.Network.Base.Version)
	case r.Network.IsSuspended:
		fmt.Fprintf(r.Progress, "Warning: publishing is suspended; %s.\n", remedy)
	}
	return err
}
