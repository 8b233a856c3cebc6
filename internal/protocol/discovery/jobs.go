package discovery

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/budget"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// recordsJob decodes and verifies the records that would change the directory.
// It skips those that are unverifiable, and stops at the first invalid one.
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
		j.err = ignoreUnverifiable(j.addRecord(encoded))
		if j.err != nil {
			return
		}
	}
}

func (j *recordsJob) addRecord(encoded []byte) error {
	record, err := membership.DecodeRecord(encoded)
	if err != nil || !j.registry.HasMember(record.NodeID) || !record.Supersedes(j.known.GetRecord(record.NodeID)) {
		return err
	}
	if err := record.Verify(j.parameters); err != nil {
		return err
	}
	j.records = append(j.records, record)
	return nil
}

// registryJob verifies a registry update and stores the result if it is newer.
type registryJob struct {
	network *network.File
	// isKeyReplaced is set if network has another registry key than current.
	isKeyReplaced bool
	current       *membership.Registry
	update        []byte
	isDifference  bool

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
	registry, j.err = j.network.ApplyRegistryUpdate(base, j.update)
	if j.err != nil || !j.isKeyReplaced && !registry.GetHead().Supersedes(j.current.GetHead()) {
		return
	}
	// After a crash between both writes, the node has no valid registry and downloads it again.
	if j.isKeyReplaced {
		_ = r.Store.WriteState(updatesKey, j.network.EncodeUpdates()) // The updater repeats this write, and reports its error.
	}
	j.registry, j.difference = registry, registry.EncodeUpdate(j.current)
	j.writeError = r.Store.WriteReservedState(registryKey, registry.EncodeUpdate(nil))
}

type advertisementJob struct {
	startedAt   time.Duration
	stage       stage
	config      *core.Config
	newestRound round.Number
	next        membership.Advertisement
	// previousCount is the custody count without the offer.
	previousCount int
	// isRefusable is set for a rise that only the operator's offer causes.
	isRise, isRefusable    bool
	isAPIRequest           bool
	spaceError, writeError error
}

// GetQueue keeps the scan for a rise from delaying the commits of live rounds.
func (j *advertisementJob) GetQueue() core.Queue {
	if j.isRise {
		return core.QueueBackground
	}
	return core.QueueCommit
}

func (j *advertisementJob) isRefused() bool { return j.isRefusable && j.spaceError != nil }

func (j *advertisementJob) Run(r core.Resources) {
	if j.isRefusable {
		j.spaceError = budget.CheckOffer(j.config, j.previousCount, j.next.Schedule.History.GetCurrentCount())
	}
	if j.isRise && j.spaceError == nil {
		j.spaceError = checkSpace(j.config, r.Store, j.newestRound, j.next.Schedule.History.GetCurrentCount(), j.isAPIRequest)
	}
	if !j.isRefused() && j.writeError == nil {
		j.writeError = writeAdvertisement(r.Store, j.config.NodeID, j.next)
	}
}
