package core

import (
	"crypto/ed25519"
	"errors"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// ConfigurationChanged reports that Context.Config was replaced: after a
// configuration update, or for a new publisher key.
type ConfigurationChanged struct{ Config *Config }

// NewerConfigurationSeen reports that Peer sent something that needs a
// configuration update. Raise it with Context.RejectInput.
type NewerConfigurationSeen struct{ Peer identity.NodeID }

// HasPublisherKey reports whether PublisherPrivateKey is the current publisher key.
func (c *Config) HasPublisherKey() bool {
	return c.PublisherPrivateKey != nil && c.PublisherKey.Equal(c.PublisherPrivateKey.Public())
}

// SetNetwork replaces Config by a copy with the parameters of file, and raises
// ConfigurationChanged. Running jobs keep the Config that they were given.
func (c *Context) SetNetwork(file *network.File) {
	next := *c.Config
	next.Network, next.Parameters = file, file.Parameters
	isKeyReplaced := !file.PublisherKey.Equal(c.Config.PublisherKey)
	c.replaceConfig(&next)
	// Headers that were signed with a stolen key may have any number and term.
	if isKeyReplaced && c.NewestRound > 0 {
		c.NewestHeader, c.NewestRound, c.isChainDiscarded = nil, 0, file.Base.Header == nil
		if base := file.Base.Header; base != nil {
			c.ObserveHeader(base)
		}
	}
}

// SetPublisherKey is like SetNetwork, for Config.PublisherPrivateKey.
func (c *Context) SetPublisherKey(key ed25519.PrivateKey) {
	next := *c.Config
	next.PublisherPrivateKey = key
	c.replaceConfig(&next)
}

func (c *Context) replaceConfig(config *Config) {
	c.Config = config
	c.Notify(ConfigurationChanged{Config: config})
}

// RejectInput handles err, the failed verification of something that peer sent.
// It bans peer unless err wraps round.ErrUnverifiable.
func (c *Context) RejectInput(peer identity.NodeID, err error) {
	switch {
	case errors.Is(err, round.ErrNewerConfiguration):
		c.Notify(NewerConfigurationSeen{Peer: peer})
	case errors.Is(err, round.ErrUnverifiable):
	default:
		c.Peers.Ban(peer, err.Error())
	}
}
