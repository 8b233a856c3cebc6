package simulator

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// componentFunc is a component that adds a defect to a machine.
type componentFunc func(core.Event)

func (f componentFunc) HandleEvent(event core.Event) { f(event) }

type inconsistentComponent struct{}

func (inconsistentComponent) HandleEvent(core.Event) {}
func (inconsistentComponent) CheckState() error      { return errors.New("column 3 has no request") }

// addDefect makes the node's machine call onEvent for every event of type T.
func addDefect[T any](node *nodeState, onEvent func(*protocol.Machine, T)) {
	node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
		machine.AddComponents(componentFunc(func(event core.Event) {
			if typed, ok := event.(T); ok {
				onEvent(machine, typed)
			}
		}))
		return machine
	}
}

// addBehavior makes a node that counts as honest misbehave.
func addBehavior(node *nodeState, misbehavior scenario.Behavior) {
	node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return behavior.WrapMember(machine, misbehavior) }
}

// eventFilter hides from a machine the events for which isHidden returns true.
type eventFilter struct {
	*protocol.Machine
	isHidden func(core.Clock, core.Event) bool
}

func (f eventFilter) Step(clock core.Clock, event core.Event) []core.Action {
	if f.isHidden(clock, event) {
		event = core.TimerExpired{}
	}
	return f.Machine.Step(clock, event)
}

// hideChunks drops the chunks that reach a node before end and that isHidden selects.
func hideChunks(node *nodeState, end time.Duration, isHidden func(*wire.Chunk) bool) {
	node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
		return eventFilter{machine, func(clock core.Clock, event core.Event) bool {
			received, _ := event.(core.MessageReceived)
			chunk, isChunk := received.Message.(*wire.Chunk)
			return isChunk && clock.Now < end && isHidden(chunk)
		}}
	}
}

func TestEachCheckFiresOnABrokenNode(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const forever = 24 * time.Hour
	const clients = "[[clients]]\nprotocol = \"peer\"\ncount = 2\nrate = 20\n"
	for expected, test := range map[string]struct {
		promise   int
		extraText string
		breakNode func(*simulation, *nodeState)
	}{
		"accepted without a stored verdict": {1, "", func(_ *simulation, node *nodeState) {
			addDefect(node, func(m *protocol.Machine, event core.RoundActivated) {
				m.Notify(core.RoundAccepted{Header: event.Header})
			})
		}},
		"without having received sampled columns": {1, "", func(_ *simulation, node *nodeState) {
			addDefect(node, func(m *protocol.Machine, event core.RoundActivated) {
				columns := m.GetCustodyColumns(event.Header.Number)
				batch := node.simulation.engine.GetRound(event.Header).GetBatch(columns)
				batch.Verdict = &store.Verdict{CustodyColumns: columns, SampledColumns: sampling.DrawColumns(node.Key, event.Header.Hash, columns)}
				m.Commit(core.QueueCommit, []store.Batch{batch}, nil)
			})
		}},
		"before it verified the header": {1, "", func(_ *simulation, node *nodeState) {
			addDefect(node, func(m *protocol.Machine, event core.PeerConnected) {
				m.Send(event.Peer, &wire.ColumnsRequest{RequestId: m.AllocateID(), FirstRound: 2, RoundCount: 1, Columns: round.AllColumns().Encode()})
			})
		}},
		"never sampled": {1, "", func(_ *simulation, node *nodeState) {
			hideChunks(node, forever, func(chunk *wire.Chunk) bool { return !node.planned.Columns.Has(int(chunk.Column)) })
		}},
		"broken invariant": {0, "", func(_ *simulation, node *nodeState) {
			node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
				machine.AddComponents(inconsistentComponent{})
				return machine
			}
		}},
		"bytes that differ":  {2, "", func(_ *simulation, node *nodeState) { addBehavior(node, scenario.BehaviorCorrupt) }},
		"banned honest peer": {0, "", func(_ *simulation, node *nodeState) { addBehavior(node, scenario.BehaviorCorrupt) }},
		"gave no answer":     {3, clients, func(_ *simulation, node *nodeState) { addBehavior(node, scenario.BehaviorStall) }},
		"advertises 7 columns": {3, "", func(_ *simulation, node *nodeState) {
			addDefect(node, func(m *protocol.Machine, _ core.RoundAccepted) {
				m.Custody = custody.NewHistory(7)
				m.Notify(core.CustodyChanged{})
			})
		}},
		"EXPIRED for advertised column": {3, "[checks]\nreads_per_node = 20\n", func(s *simulation, node *nodeState) {
			s.addTask(5*time.Second, func() { require.NoError(t, node.Store.PruneBefore(2)) })
		}},
		"stored before its restart": {3, "", func(s *simulation, node *nodeState) {
			addDefect(node, func(m *protocol.Machine, event core.PeerConnected) {
				m.Send(event.Peer, &wire.ColumnsRequest{RequestId: m.AllocateID(), FirstRound: 1, RoundCount: 1, Columns: node.planned.Columns.Encode()})
			})
			s.addTask(5*time.Second, func() { node.Kill(); node.Start() })
		}},
		"after a full-custody node had 64 columns": {4, "", func(s *simulation, node *nodeState) {
			hideChunks(node, s.origin+30*time.Second, func(*wire.Chunk) bool { return true })
		}},
		"after the first acceptance": {5, "", func(s *simulation, node *nodeState) {
			hideChunks(node, s.origin+15*time.Second, func(*wire.Chunk) bool { return true })
		}},
		"fewer than 64 columns remain": {5, "", func(s *simulation, _ *nodeState) {
			s.addTask(s.plan.End, func() {
				for _, node := range s.nodes {
					node.Kill()
					node.Store = storetest.NewMemory()
				}
			})
		}},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			s, err := newSimulation(resolvePlan(t, smallScenario+test.extraText), Options{WorkerCount: 1})
			require.NoError(t, err)
			test.breakNode(s, s.nodes[10])
			result, err := s.run(t.Context())
			require.NoError(t, err)
			requireViolation(t, result.Report.Violations, test.promise, expected)
		})
	}
}
