package sealing

import (
	"bytes"
	"crypto/ed25519"
	"maps"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// keyPassPeriod is the least time between two searches of the directory for members without a key.
	keyPassPeriod = 2 * time.Second
	// maxJobKeys keeps a keyJob near 15 ms, since it shares its worker with backfill.
	maxJobKeys = 256
)

// tagKeys holds the keys of attestation tags under one publisher key.
//
// A key costs as much as a signature check. So every publisher derives all of them ahead,
// a standby too, and its first round after a failover costs no more than any other.
type tagKeys struct {
	publisherKey ed25519.PublicKey
	// own is this node's key, or nil until its first attestation.
	own *seal.TagKey
	// byMember is filled on a publisher. An entry is nil if the member's public key is unusable.
	byMember map[identity.NodeID]*seal.TagKey
	// directory is that of the last pass, and unchecked holds the records that it has yet to visit.
	directory *membership.Directory
	unchecked []*membership.Record
	isBusy    bool
}

// getTagKeys returns the keys under the current publisher key. A job that outlasts a rotation fills the replaced ones.
func (s *Service) getTagKeys() *tagKeys {
	if current := s.context.Config.PublisherKey; s.keys == nil || !bytes.Equal(s.keys.publisherKey, current) {
		s.keys = &tagKeys{publisherKey: current, byMember: map[identity.NodeID]*seal.TagKey{}}
	}
	return s.keys
}

// startKeyPass starts to derive the keys of the directory's new members, unless a pass is running.
func (s *Service) startKeyPass() {
	keys, directory := s.getTagKeys(), s.context.Directory
	if keys.isBusy || keys.directory == directory || !s.context.Config.HasPublisherKey() {
		return
	}
	if keys.directory == nil {
		keys.unchecked = directory.ListRecords()
	} else { // A lookup for each of 50,000 records would block the event loop for 14 ms.
		for previous, next := range directory.ListChanges(keys.directory) {
			if previous == nil {
				keys.unchecked = append(keys.unchecked, next)
			}
		}
	}
	keys.directory = directory
	if len(keys.byMember) > 2*len(directory.ListRecords()) {
		maps.DeleteFunc(keys.byMember, func(id identity.NodeID, _ *seal.TagKey) bool { return directory.GetRecord(id) == nil })
	}
	s.continueKeyPass(keys, s.context.Config.PublisherPrivateKey)
}

func (s *Service) continueKeyPass(keys *tagKeys, publisherKey ed25519.PrivateKey) {
	job := &keyJob{networkID: s.context.Config.NetworkID, publisherKey: publisherKey}
	for ; len(keys.unchecked) > 0 && len(job.members) < maxJobKeys; keys.unchecked = keys.unchecked[1:] {
		if _, isDerived := keys.byMember[keys.unchecked[0].NodeID]; !isDerived {
			job.members = append(job.members, keys.unchecked[0])
		}
	}
	if len(keys.unchecked) == 0 {
		keys.unchecked = nil // It may be part of a directory's list, which must not be appended to.
	}
	if keys.isBusy = len(job.members) > 0 && keys == s.keys; keys.isBusy {
		s.context.StartJob(job, func() {
			job.storeKeys(keys)
			s.continueKeyPass(keys, publisherKey)
		})
	}
}

// keyJob derives the tag keys of members.
type keyJob struct {
	networkID    round.Hash
	publisherKey ed25519.PrivateKey
	members      []*membership.Record
	keys         []*seal.TagKey
}

func (*keyJob) GetQueue() core.Queue { return core.QueueBackground }

// CountOperations implements core.CryptographicJob.
func (j *keyJob) CountOperations() core.Operations { return core.Operations{TagKeys: len(j.members)} }

func (j *keyJob) Run(core.Resources) {
	for _, member := range j.members {
		j.keys = append(j.keys, seal.DerivePublisherTagKey(j.networkID, member.PublicKey, j.publisherKey))
	}
}

func (j *keyJob) storeKeys(keys *tagKeys) {
	for index, member := range j.members {
		keys.byMember[member.NodeID] = j.keys[index]
	}
}
