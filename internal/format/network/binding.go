package network

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// EncodeBinding lists, one a line, everything in the network file except the
// bootstrap list. Updates do not change it.
func (f *File) EncodeBinding() []byte {
	o := f.getOriginal()
	return fmt.Appendf(nil, "network_id %s\npublisher_key %#x\nregistry_key %#x\nscheme %s\nmax_blobs %d\nstripe_rows %d\nround_interval %s\nretention %s\nstake_per_group %d\n",
		o.NetworkID, []byte(o.PublisherKey), []byte(o.RegistryKey), o.Scheme, o.MaxRows, o.StripeRows, o.Interval, o.GetRetention(), o.StakePerGroup)
}

// GetDigest returns the SHA-256 of EncodeBinding. Peers compare it in their handshake.
func (f *File) GetDigest() round.Hash { return sha256.Sum256(f.EncodeBinding()) }

// CheckBinding returns an error that names the first difference between f and
// bound, the EncodeBinding of a data directory.
func (f *File) CheckBinding(bound []byte) error {
	boundLines := strings.Split(string(bound), "\n")
	for index, line := range strings.Split(string(f.EncodeBinding()), "\n") {
		if index < len(boundLines) && line != boundLines[index] {
			return fmt.Errorf("network file %s has %s, but the data directory is bound to %s; restore the file, and change parameters only with 'colonnade network update'",
				f.Path, line, boundLines[index])
		}
	}
	return nil
}
