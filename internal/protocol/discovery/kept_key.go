package discovery

import (
	"crypto/ed25519"

	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// keptKeyStateKey holds core.Config.EncryptedKeptKey.
const keptKeyStateKey = "kept-publisher-key"

// replacePublisherKey installs key, and keeps the replaced one, which the rotation's update may lack.
func (s *Service) replacePublisherKey(key ed25519.PrivateKey) {
	config := s.context.Config
	kept := config.EncryptedKeptKey
	if config.IsPredecessorKey(config.PublisherPrivateKey) {
		kept = network.EncryptKeptKey(config.PublisherPrivateKey, key)
		s.context.WriteState(core.QueueCommit, keptKeyStateKey, func() ([]byte, error) { return kept, nil }, func(err error) {
			if err != nil {
				s.context.Notify(core.CommitFailed{Err: err})
			}
		})
	}
	s.context.SetPublisherKey(key, kept)
}
