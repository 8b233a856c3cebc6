package discovery

import (
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// recordsJob decodes and verifies the records that would change the directory.
// It stops at the first invalid one.
type recordsJob struct {
	parameters round.Parameters
	registry   *membership.Registry
	known      *membership.Directory
	encoded    [][]byte

	records []*membership.Record
	err     error
}

func (*recordsJob) GetQueue() core.Queue { return core.QueueBackground }

func (j *recordsJob) Run(core.Resources) {
	for _, encoded := range j.encoded {
		var record *membership.Record
		if record, j.err = membership.DecodeRecord(encoded); j.err != nil {
			return
		}
		if j.registry.HasMember(record.NodeID) && record.Supersedes(j.known.GetRecord(record.NodeID)) {
			if j.err = record.Verify(j.parameters); j.err != nil {
				return
			}
			j.records = append(j.records, record)
		}
	}
}

// registryJob verifies a registry update and stores the result if it is newer.
type registryJob struct {
	network      *network.File
	current      *membership.Registry
	update       []byte
	isDifference bool

	// registry is nil if the update is invalid or not newer.
	registry *membership.Registry
	// difference is the update from current to registry.
	difference      []byte
	err, writeError error
}

func (*registryJob) GetQueue() core.Queue { return core.QueueBackground }

func (j *registryJob) Run(r core.Resources) {
	var base *membership.Registry
	if j.isDifference {
		base = j.current
	}
	var registry *membership.Registry
	if registry, j.err = j.network.ApplyRegistryUpdate(base, j.update); registry.GetHead().Supersedes(j.current.GetHead()) {
		j.registry, j.difference = registry, registry.EncodeUpdate(j.current)
		j.writeError = r.Store.WriteState(registryKey, registry.EncodeUpdate(nil))
	}
}
