package discovery

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// replicaDriver runs one replica in virtual time. It is the replica's store.
type replicaDriver struct {
	store.Store
	t         testing.TB
	config    *core.Config
	registry  *membership.Registry
	keys      []ed25519.PrivateKey
	random    *rand.Rand
	replica   *replica
	now       time.Duration
	beforeJob func()
	// interceptWrite replaces each write, which write performs.
	interceptWrite func(value []byte, write func() error) error
}

// newReplicaDriver starts from a directory as release 0.5.0 stored it.
func newReplicaDriver(t testing.TB, s store.Store, memberCount int) *replicaDriver {
	d := &replicaDriver{Store: s, t: t, config: &core.Config{Network: &network.File{}}, random: rand.New(rand.NewPCG(1, 2))}
	d.beforeJob, d.interceptWrite = func() {}, func(_ []byte, write func() error) error { return write() }
	var members []membership.Member
	var records []*membership.Record
	for index := range memberCount {
		seed := sha256.Sum256(fmt.Append(nil, index))
		d.keys = append(d.keys, ed25519.NewKeyFromSeed(seed[:]))
		records = append(records, d.signRecord(d.keys[index], 1))
		members = append(members, membership.Member{NodeID: records[index].NodeID})
	}
	d.signRegistry(members)
	require.NoError(t, s.WriteState("directory", membership.EncodeSnapshot(d.config.NetworkID, records)))
	d.restart()
	return d
}

func (d *replicaDriver) WriteState(key string, value []byte) error {
	return d.interceptWrite(value, func() error { return d.Store.WriteState(key, value) })
}

func (d *replicaDriver) signRegistry(members []membership.Member) {
	var err error
	d.registry, err = membership.SignRegistry(d.keys[0], d.config.NetworkID, d.registry.GetHead().Version+1, members)
	require.NoError(d.t, err)
}

func (d *replicaDriver) signRecord(key ed25519.PrivateKey, sequence uint64) *membership.Record {
	address := fmt.Sprintf("/ip4/203.0.113.100/udp/%d/quic-v1", 40000+sequence)
	record := membership.NewRecord(identity.GetPublicKey(key), []string{address}, 1, custody.NewHistory(custody.MinGroupCount))
	record.Sequence, record.SoftwareVersion = sequence, "v1.0.0-a6211bfc"
	record, err := record.Sign(d.config.NetworkID, key, nil)
	require.NoError(d.t, err)
	return record
}

func (d *replicaDriver) loadState(registry *membership.Registry) core.InitialState {
	initial := core.InitialState{Registry: registry}
	require.NoError(d.t, loadDirectory(d.config, d.Store, &initial))
	return initial
}

func (d *replicaDriver) restart() {
	initial := d.loadState(d.registry)
	d.replica = newReplica(core.NewContext(d.config, initial), initial, func() {})
	d.step(core.Started{})
}

func (d *replicaDriver) step(event core.Event) {
	for _, action := range slices.Clone(d.replica.context.Step(core.Clock{Now: d.now}, event)) {
		if run, isJob := action.(core.RunJob); isJob {
			d.beforeJob()
			run.Job.Run(core.Resources{Store: d})
			d.step(core.JobFinished{ID: run.ID})
		}
	}
}

func (d *replicaDriver) runFor(duration time.Duration) {
	end := d.now + duration
	for deadline, ok := d.replica.context.GetDeadline(); ok && deadline <= end; deadline, ok = d.replica.context.GetDeadline() {
		d.now = max(d.now, deadline)
		d.step(core.TimerExpired{})
	}
	d.now = end
	d.step(core.TimerExpired{})
}

func (d *replicaDriver) changeAddress() {
	key := d.keys[d.random.IntN(len(d.keys))]
	previous := d.replica.getRecord(identity.DeriveNodeID(identity.GetPublicKey(key)))
	require.True(d.t, d.replica.addRecord(d.signRecord(key, previous.Sequence+1), nil))
}

func (d *replicaDriver) requireAllStored() {
	stored := d.loadState(nil).Directory
	require.Len(d.t, stored.ListRecords(), d.replica.recordCount)
	for _, record := range d.replica.context.Directory.ListRecords() {
		require.Equal(d.t, record.Sequence, stored.GetRecord(record.NodeID).Sequence)
	}
}

// A write replaces a value atomically, so a power loss leaves the store as it is before or after one.
func TestEveryWriteKeepsTheRecordsReportedAsStored(t *testing.T) {
	d := newReplicaDriver(t, storetest.NewMemory(), 1200)
	reported, writeCount := d.replica.context.Directory, 0
	d.interceptWrite = func(_ []byte, write func() error) error {
		reported = reported.WithRecords(slices.Concat(d.replica.stored.listSegments()...))
		if writeCount++; writeCount%7 == 0 {
			return errors.New("write failed without an effect")
		}
		require.NoError(t, write())
		stored := d.loadState(d.registry).Directory
		for _, record := range reported.ListRecords() {
			if record.Supersedes(stored.GetRecord(record.NodeID)) {
				require.Fail(t, "record is lost", "write %d, node %s, sequence %d", writeCount, record.NodeID, record.Sequence)
			}
		}
		if writeCount%5 == 0 {
			return errors.New("write failed after it took effect")
		}
		return nil
	}
	for step := range 60 {
		for range []int{1, 20, 40, 900}[d.random.IntN(4)] {
			d.changeAddress()
		}
		if d.runFor(7 * time.Second); step%10 == 5 {
			d.restart()
		}
	}
	d.runFor(time.Minute)
	d.requireAllStored()
}

func TestAddressChangesRewriteFewRecords(t *testing.T) {
	const memberCount, changeCount = 2000, 3000
	d := newReplicaDriver(t, storetest.NewMemory(), memberCount)
	d.changeAddress()
	d.runFor(time.Minute)
	maxValueBytes := 0
	d.interceptWrite = func(value []byte, write func() error) error {
		maxValueBytes = max(maxValueBytes, len(value))
		return write()
	}
	for range changeCount {
		d.changeAddress()
		d.runFor(5 * time.Second)
	}
	d.runFor(time.Minute)
	d.requireAllStored()
	require.Less(t, maxValueBytes, 200*(minReusableRecords+4))
	require.LessOrEqual(t, len(d.replica.stored.segments), memberCount/minReusableRecords+1)
}

func TestRemovedMembersLeaveTheDisk(t *testing.T) {
	d := newReplicaDriver(t, storetest.NewMemory(), 1200)
	d.changeAddress()
	d.runFor(time.Minute)
	d.signRegistry(d.registry.ListMembers()[100:])
	d.replica.setRegistry(d.registry, nil)
	d.runFor(time.Minute)
	require.Equal(t, 1100, d.replica.recordCount)
	d.requireAllStored()
}

// A registry or a configuration can change while a job indexes many records.
func TestDirectoryHasEveryChangeAfterAnIndexJob(t *testing.T) {
	for _, removedCount := range []int{0, 100} {
		d := newReplicaDriver(t, storetest.NewMemory(), 600)
		for range 2 * maxLoopIndexedRecords {
			d.changeAddress()
		}
		d.beforeJob = sync.OnceFunc(func() {
			require.True(t, d.replica.isIndexing)
			if d.changeAddress(); removedCount > 0 {
				d.signRegistry(d.registry.ListMembers()[removedCount:])
				d.replica.setRegistry(d.registry, nil)
			}
		})
		d.runFor(time.Minute)
		require.Equal(t, slices.Concat(d.replica.buckets[:]...), d.replica.context.Directory.ListRecords())
		require.Equal(t, 600-removedCount, d.replica.recordCount)
	}
}

// BenchmarkDailyAddressChanges reports the values that a member writes while 50,000 members change their addresses once.
func BenchmarkDailyAddressChanges(b *testing.B) {
	const memberCount = 50_000
	d := newReplicaDriver(b, storetest.NewMemory(), memberCount)
	d.changeAddress()
	d.runFor(time.Hour)
	writeCount, valueBytes := 0, 0
	d.interceptWrite = func(value []byte, write func() error) error {
		writeCount, valueBytes = writeCount+1, valueBytes+len(value)
		return write()
	}
	for b.Loop() {
		for range memberCount {
			d.changeAddress()
			d.runFor(24 * time.Hour / memberCount)
		}
	}
	b.ReportMetric(float64(writeCount)/float64(b.N), "writes/day")
	b.ReportMetric(float64(valueBytes)/1e6/float64(b.N), "MB/day")
	b.ReportMetric(float64(len(d.replica.stored.segments)), "segments")
}
