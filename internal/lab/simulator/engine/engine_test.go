package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// startBareContext starts a client with no components, and returns its context.
func startBareContext(e *Engine, coreCount int) (*Node, *core.Context) {
	var context *core.Context
	options := NewNodeOptions(0)
	options.CoreCount = coreCount
	options.NewClient = func(config *core.Config, initial core.InitialState) protocol.Stepper {
		context = core.NewContext(config, initial)
		return context
	}
	node := e.AddNode(options)
	node.Start()
	e.Run(time.Second)
	return node, context
}

// runOnLoop calls action inside a step of the node's context.
func runOnLoop(node *Node, context *core.Context, action func()) {
	context.After(0, action)
	node.Inject(core.TimerExpired{})
}

func TestModelSchemeRejectsWrongChunks(t *testing.T) {
	e := New(NewOptions(1))
	first, err := e.BuildRound(round.ID{}, 16, StartTime)
	require.NoError(t, err)
	second, err := e.BuildRound(round.ID{}, 16, StartTime)
	require.NoError(t, err)
	codec := e.NewCodec()
	for name, test := range map[string]struct {
		change  func(*round.Chunk)
		isValid bool
	}{
		"copy":          {func(c *round.Chunk) { c.Data = slices.Clone(c.Data) }, true},
		"flipped bit":   {func(c *round.Chunk) { c.Data = slices.Clone(c.Data); c.Data[9000] ^= 1 }, false},
		"other column":  {func(c *round.Chunk) { c.Column++ }, false},
		"other rows":    {func(c *round.Chunk) { c.Rows.First = 8 }, false},
		"other variant": {func(c *round.Chunk) { c.Data = second.Columns[3].Slice(c.Rows).Chunk().Data }, false},
	} {
		chunk := first.Columns[3].Slice(round.RowRange{Count: 8}).Chunk()
		test.change(&chunk)
		_, err := codec.Verify(first.Header, []round.Chunk{chunk})
		require.Equal(t, test.isValid, err == nil, name)
	}
}

func TestJobsShareTheCores(t *testing.T) {
	for coreCount, batchCount := range map[int]int{1: 4, 2: 2, 4: 1} {
		e := New(NewOptions(1))
		node, context := startBareContext(e, coreCount)
		built, err := e.BuildRound(round.ID{}, 48, StartTime)
		require.NoError(t, err)
		start, finishedAt := e.Now(), time.Duration(0)
		runOnLoop(node, context, func() {
			for _, column := range built.Columns[:4] {
				job := &core.VerifyJob{Header: built.Header, Chunks: []round.Chunk{column.Chunk()}}
				context.StartJob(job, func() { finishedAt = context.Now })
			}
		})
		e.Run(time.Second)
		batchTime := node.Costs.VerifyBatch + node.Costs.VerifyColumn + 48*node.Costs.VerifyCell
		require.InEpsilon(t, time.Duration(batchCount)*batchTime, finishedAt-start, 0.01, "%d cores", coreCount)
	}
}

func TestKillLosesWaitingJobsAndTimers(t *testing.T) {
	e := New(NewOptions(1))
	node, context := startBareContext(e, 1)
	node.DiskDelay = time.Second
	runOnLoop(node, context, func() {
		for number := range round.Number(3) {
			built, err := e.BuildRound(round.ID{Number: number}, 1, StartTime)
			require.NoError(t, err)
			context.Commit(core.QueueCommit, []store.Batch{built.GetBatch(round.NewColumnSet(1))}, nil)
		}
		context.After(2*time.Second, func() { t.Error("a timer of a killed node ran") })
	})
	e.Run(1500 * time.Millisecond)
	node.Kill()
	node.Start()
	e.Run(time.Minute)
	_, newest := node.Store.GetBounds()
	require.EqualValues(t, 2, newest)
}

func TestCustodyRiseReachesEveryDirectoryAndSurvivesRestart(t *testing.T) {
	e, err := NewNetwork(NewOptions(1), 8, 1)
	require.NoError(t, err)
	e.Run(time.Second)
	member, other := e.Nodes[5], e.Nodes[6]
	member.Inject(discovery.CustodyOffered{GroupCount: 20})
	e.Run(2 * DirectoryDelay)
	require.Equal(t, 20, other.Machine.Directory.GetRecord(member.ID).Columns.Len())
	member.Kill()
	member.Start()
	e.Run(time.Millisecond)
	require.Equal(t, 20, member.Machine.Custody.GetCurrentCount())
}

func TestEmptyNodeLearnsPreloadedHeaders(t *testing.T) {
	e, err := NewNetwork(NewOptions(1), 8, 1)
	require.NoError(t, err)
	require.NoError(t, e.Preload(5, 2, e.Nodes))
	joiner := e.AddNode(NewNodeOptions(8))
	joiner.Start()
	joiner.Connect(e.Nodes[1])
	require.True(t, e.RunUntil(time.Minute, func() bool {
		_, err := joiner.Store.ReadHeader(e.GetNewestID())
		return err == nil
	}))
}
