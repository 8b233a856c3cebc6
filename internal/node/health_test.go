package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// observedMember is a member of a running network, seen through its API and its log.
type observedMember struct {
	devnet.Node
	t          *testing.T
	network    *devnettest.Network
	logPath    string
	stopOthers []func()
}

func startObservedMember(t *testing.T, adjust func(*node.Options)) *observedMember {
	return observeMember(t, devnettest.Create(t, 2, 1), adjust)
}

// observeMember starts the 4 nodes of network and observes the last.
func observeMember(t *testing.T, network *devnettest.Network, adjust func(*node.Options)) *observedMember {
	m := &observedMember{Node: network.Nodes[3], t: t, network: network, logPath: filepath.Join(t.TempDir(), "log")}
	log, err := os.Create(m.logPath)
	require.NoError(t, err)
	t.Cleanup(func() { log.Close() })
	m.startOthers()
	options := network.GetOptions(3)
	options.Logger = slog.New(slog.NewTextHandler(log, nil))
	adjust(&options)
	network.StartNode(options)
	devnettest.WaitForAcceptance(t, m.Node, 1)
	m.waitUntilReady()
	return m
}

func (m *observedMember) startOthers() {
	for index := range 3 {
		_, stop := m.network.StartNode(m.network.GetOptions(index))
		m.stopOthers = append(m.stopOthers, stop)
	}
}

func (m *observedMember) getReadiness() error {
	return m.GetClient().GetJSON(m.t.Context(), "/readyz", new(any))
}

func (m *observedMember) waitUntilReady() {
	devnettest.WaitUntil(m.t, "the member is ready", func() bool { return m.getReadiness() == nil })
}

func (m *observedMember) hasLogged(text string) bool {
	log, err := os.ReadFile(m.logPath)
	require.NoError(m.t, err)
	return strings.Contains(string(log), text)
}

// hasReported reports whether the log and /readyz both name a critical problem.
func (m *observedMember) hasReported(kind health.Kind, cause string) bool {
	err := m.getReadiness()
	return err != nil && strings.Contains(err.Error(), "not_ready: "+string(kind.Code)) && strings.Contains(err.Error(), cause) &&
		m.hasLogged("level=ERROR msg=problem code="+string(kind.Code))
}

func TestNodeWithRoundsAndNoPeersIsNotReady(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		member := startObservedMember(t, func(*node.Options) {})
		for _, stop := range member.stopOthers {
			stop()
		}
		devnettest.WaitUntil(t, "no_peers is reported", func() bool { return member.hasReported(health.NoPeers, "not connected") })
		member.startOthers()
		member.waitUntilReady()
		devnettest.WaitUntil(t, "the end is logged", func() bool { return member.hasLogged(`msg="problem ended" code=no_peers`) })
	})
}

func TestFullDiskMakesTheNodeNotReady(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		disk := faultfs.New()
		member := startObservedMember(t, func(options *node.Options) { options.FS = disk })
		disk.SetFull(true)
		devnettest.WaitUntil(t, "store_failure is reported", func() bool { return member.hasReported(health.StoreFailure, "no space left") })
	})
}

func TestFailingPruneIsReported(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		disk := faultfs.New()
		network := devnettest.CreateLayout(t, devnet.Layout{FullCount: 2, MemberCount: 1, Scheme: "sha256", Interval: time.Second, Retention: 5 * time.Second, MaxRows: 16})
		member := observeMember(t, network, func(options *node.Options) { options.FS = disk })
		disk.SetHook(func(operation faultfs.Operation) error {
			if operation.Kind == faultfs.KindWrite && strings.HasPrefix(filepath.Base(operation.Path), "oldest") {
				return errors.New("injected write error")
			}
			return nil
		})
		devnettest.WaitUntil(t, "store_failure is reported", func() bool { return member.hasReported(health.StoreFailure, "prune before round") })
	})
}

// blockSyncs makes every sync on disk wait until release is called.
func blockSyncs(disk *faultfs.FS) (release func()) {
	released := make(chan struct{})
	disk.SetHook(func(operation faultfs.Operation) error {
		if operation.Kind == faultfs.KindSync {
			<-released
		}
		return nil
	})
	return sync.OnceFunc(func() { close(released) })
}

func TestSyncThatNeverReturnsIsReported(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		disk := faultfs.New()
		member := startObservedMember(t, func(options *node.Options) { options.FS = disk })
		release := blockSyncs(disk)
		defer release()
		devnettest.WaitUntil(t, "store_failure is reported", func() bool { return member.hasReported(health.StoreFailure, "waited for the disk") })
		release()
		member.waitUntilReady()
	})
}

// chunkDropper discards received chunks while isDropping is set.
type chunkDropper struct {
	*protocol.Machine
	isDropping *atomic.Bool
}

func (d chunkDropper) Step(clock core.Clock, event core.Event) []core.Action {
	received, _ := event.(core.MessageReceived)
	if _, isChunk := received.Message.(*wire.Chunk); isChunk && d.isDropping.Load() {
		event = core.TimerExpired{}
	}
	return d.Machine.Step(clock, event)
}

func TestHeadersWithoutColumnsAreReported(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		var isDropping atomic.Bool
		network := devnettest.CreateLayout(t, devnet.Layout{FullCount: 2, MemberCount: 1, Scheme: "sha256", Interval: time.Second, Retention: 24 * time.Hour, MaxRows: 1})
		member := observeMember(t, network, func(options *node.Options) {
			options.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return chunkDropper{machine, &isDropping} }
		})
		isDropping.Store(true)
		// A round without rows would be accepted. One can separate two submissions, so a single
		// submission fills every round until the timeout.
		const rowCount = int(devnettest.Timeout / time.Second)
		result := make(chan error, 1)
		go func() {
			result <- network.Nodes[0].GetClient().Call(t.Context(), "POST", "/v1/data", strings.NewReader(strings.Repeat("x", rowCount*round.RowPayloadBytes)), new(any))
		}()
		devnettest.WaitUntil(t, "rounds_not_accepted is reported", func() bool {
			if len(result) > 0 {
				require.NoError(t, <-result)
			}
			return member.hasReported(health.RoundsNotAccepted, "peers have sent")
		})
		isDropping.Store(false)
		member.waitUntilReady()
	})
}

func TestDamageThatTheScrubFindsIsReported(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		member := startObservedMember(t, func(*node.Options) {})
		_, publication := member.network.Publish(round.RowPayloadBytes)
		verdict := devnettest.WaitForAcceptance(t, member.Node, publication.Round)
		var column api.Column
		columnPath := fmt.Sprintf("/v1/rounds/%d/columns/%d", publication.Round, verdict.CustodyColumns[0])
		require.NoError(t, member.GetClient().GetJSON(t.Context(), columnPath, &column))
		damagedCount := 0
		require.NoError(t, filepath.WalkDir(filepath.Join(member.DataDirectory, node.StoreDirectoryName), func(path string, _ fs.DirEntry, _ error) error {
			content, _ := os.ReadFile(path)
			offset := bytes.Index(content, column.Cells[0])
			if offset < 0 {
				return nil
			}
			damagedCount++
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
			return errors.Join(err, file.Close())
		}))
		require.Equal(t, 1, damagedCount)

		devnettest.WaitUntil(t, "disk_damage is logged", func() bool { return member.hasLogged("level=WARN msg=problem code=disk_damage") })
		status, err := member.GetClient().GetNode(t.Context())
		require.NoError(t, err)
		require.Equal(t, health.StateDegraded, status.Health)
		require.Equal(t, 1, status.DamagedReadCount)
		devnettest.WaitUntil(t, "the column is repaired", func() bool { return member.GetClient().GetJSON(t.Context(), columnPath, new(any)) == nil })
	})
}
