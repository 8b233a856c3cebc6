package retention_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint/checkpointtest"
	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

const (
	windowRounds = 10
	interval     = protocoltest.Interval
	window       = windowRounds * interval
	// maxDelay is how long after a window every node has pruned a round.
	maxDelay = 7 * interval
	year     = 365 * 24 * time.Hour
)

func newNetwork(t *testing.T) *protocoltest.Network {
	t.Helper()
	return protocoltest.NewNetwork(t, 4, 1, func(o *engine.Options) { o.Parameters.RetentionRounds = windowRounds })
}

func getOldestRound(node *engine.Node) round.Number {
	oldest, _ := node.Store.GetBounds()
	return oldest
}

// scenario is a network whose publisher commits rounds. It fails as soon as any node
// prunes a round, or calls it expired, less than a window after its release.
type scenario struct {
	*protocoltest.Network
	t      *testing.T
	signer *protocoltest.Signer
	// releaseTimes holds the true time of each round's last release.
	releaseTimes map[round.Number]time.Duration
	// window is the time for which the invariant holds.
	window time.Duration
}

func newScenario(t *testing.T) *scenario { return startScenario(t, newNetwork(t)) }

func startScenario(t *testing.T, network *protocoltest.Network) *scenario {
	s := &scenario{
		Network: network, t: t, signer: network.NewSigner(network.Publisher),
		releaseTimes: map[round.Number]time.Duration{}, window: network.GetNetworkFile().GetRetention(),
	}
	for _, header := range network.Headers {
		s.releaseTimes[header.Number] = header.ReleasedAt.Sub(engine.StartTime)
	}
	return s
}

// run advances the time, and checks the invariant every second, or a thousand times per window.
func (s *scenario) run(duration time.Duration) {
	s.t.Helper()
	for end := s.Now() + duration; s.Now() < end; {
		s.Run(min(max(time.Second, s.window/1000), end-s.Now()))
		for _, node := range s.Nodes {
			floor := getOldestRound(node)
			if node.IsRunning() && node.Machine != nil {
				floor = max(floor, node.Machine.Headers.GetFloorRound())
			}
			// The nodes' guards must not hide an early floor that the voters have committed.
			if node == s.signer.Node {
				floor = max(floor, s.signer.Checkpoint.GetFloor())
			}
			for number, releasedAt := range s.releaseTimes {
				if age := s.Now() - releasedAt; number < floor && age < s.window {
					s.t.Fatalf("node %d has dropped round %d at age %v of %v", node.Index, number, age, s.window)
				}
			}
		}
	}
}

// releaseRound releases a round whose time is that of the publisher's clock, plus timeOffset.
func (s *scenario) releaseRound(timeOffset time.Duration) *round.Header {
	s.signer.WaitForTerm()
	draft := s.signer.SignRound(1).Header
	header, err := round.HeaderFields{
		NetworkID: draft.NetworkID, Parent: draft.GetParentID(), Term: draft.Term,
		ReleasedAt: s.signer.GetWallTime().Add(timeOffset), Commitments: [][]byte{make([]byte, s.signer.Costs.CommitmentBytes)},
	}.Sign(s.signer.Machine.Config.PublisherPrivateKey)
	require.NoError(s.t, err)
	built := s.GetRound(header)
	_ = s.signer.Store.Commit(built.GetBatch(round.AllColumns())) // A publisher releases with a full disk too.
	s.signer.SetTip(header.ID)
	s.signer.Inject(core.RoundReleased{Header: header, Columns: built.Columns})
	s.releaseTimes[header.Number] = s.Now()
	return header
}

// runRounds releases a round in each of count intervals, and returns the last.
func (s *scenario) runRounds(count int) (last *round.Header) {
	s.t.Helper()
	for range count {
		last = s.releaseRound(0)
		s.run(s.signer.Machine.Config.Interval)
	}
	return last
}

// requirePruned checks that nodes have pruned the rounds that are delay beyond the window, except the last.
func (s *scenario) requirePruned(delay time.Duration, nodes ...*engine.Node) {
	s.t.Helper()
	var last round.Number
	for number, releasedAt := range s.releaseTimes {
		if s.Now()-releasedAt >= s.window+delay && number < s.signer.Checkpoint.Round.Number {
			last = max(last, number)
		}
	}
	require.Positive(s.t, last, "no round is due")
	for _, node := range nodes {
		require.Greater(s.t, getOldestRound(node), last, "node %d", node.Index)
	}
}

func (s *scenario) restart(nodes ...*engine.Node) {
	for _, node := range nodes {
		if node == s.signer.Node {
			s.signer.Restart(node.Store)
		} else {
			protocoltest.RestartWithDisk(node, node.Store)
		}
	}
}

func (s *scenario) listVoters() []*engine.Node { return slices.Concat(s.FullNodes, s.Members) }

// applyUpdate signs change, and gives the result to nodes.
func (s *scenario) applyUpdate(change networkfile.Change, nodes ...*engine.Node) *networkfile.File {
	file := *s.signer.Machine.Config.Network
	file.Scheme = "kzg"
	updated, err := file.SignUpdate(s.GetRegistryKey(), change)
	require.NoError(s.t, err)
	setNetwork(updated, nodes...)
	return updated
}

func setNetwork(file *networkfile.File, nodes ...*engine.Node) {
	for _, node := range nodes {
		node.Inject(fetch.Call{Function: func(e *fetch.Engine) { e.GetContext().SetNetwork(file) }})
	}
}

// signRevision returns the last checkpoint with another section, signed by the publisher key.
func (s *scenario) signRevision(section checkpoint.Retention) *checkpoint.Checkpoint {
	contents, config := s.signer.Checkpoint.Contents, s.signer.Machine.Config
	contents.Retention = section
	contents.Revision += 1000
	return contents.Sign(config.PublisherPrivateKey, config.NetworkID)
}

// countVotes sends proposed to voters in the publisher's name.
func (s *scenario) countVotes(proposed *checkpoint.Checkpoint, voters ...*engine.Node) (voteCount int) {
	hasVoted := make([]bool, len(s.Nodes))
	for _, voter := range voters {
		voter.Observe = func(step engine.Step) {
			for _, action := range step.Actions {
				send, _ := action.(core.Send)
				if vote, isVote := send.Message.(*wire.CheckpointVote); isVote && round.Hash(vote.CheckpointHash) == proposed.Hash {
					hasVoted[voter.Index] = true
				}
			}
		}
		voter.Inject(core.MessageReceived{Peer: s.signer.ID, Message: &wire.CheckpointProposal{Checkpoint: proposed.Encode()}})
	}
	s.run(time.Second)
	return len(slices.DeleteFunc(hasVoted, func(isSet bool) bool { return !isSet }))
}

// requestMarks returns voter's answer to a request in the publisher's name.
func (s *scenario) requestMarks(voter *engine.Node) checkpoint.Marks {
	var report *wire.MarksReport
	voter.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if sent, isReport := send.Message.(*wire.MarksReport); isReport {
				report = sent
			}
		}
	}
	voter.Inject(core.MessageReceived{Peer: s.signer.ID, Message: &wire.MarksRequest{}})
	s.run(time.Second)
	require.NotNil(s.t, report)
	marks, ok := checkpoint.NewMarks(report.Rounds)
	require.True(s.t, ok)
	return marks
}

// pushForgedProof gives node a proof of proposed that the voters' keys have signed.
func (s *scenario) pushForgedProof(proposed *checkpoint.Checkpoint, node *engine.Node) {
	var keys []ed25519.PrivateKey
	for _, voter := range s.listVoters() {
		keys = append(keys, voter.Key)
	}
	forged := checkpointtest.SignProof(s.GetNetworkFile().NetworkID, proposed, s.signer.Machine.Proof.Electorate, keys...)
	node.Inject(core.MessageReceived{Peer: s.signer.ID, Message: &wire.CheckpointPush{Proof: forged.Encode()}})
}

func hasWrongFloorProblem(node *engine.Node) bool {
	return health.HasProblem(node.Machine.CollectProblems(), health.WrongFloor.Code)
}

// messageFilter is a machine whose received messages pass through change, which returns nil to drop one.
type messageFilter struct {
	*protocol.Machine
	change func(core.MessageReceived) wire.Message
}

func (f messageFilter) Step(clock core.Clock, event core.Event) []core.Action {
	if received, isMessage := event.(core.MessageReceived); isMessage {
		if received.Message = f.change(received); received.Message == nil {
			return f.Machine.Step(clock, core.TimerExpired{})
		}
		event = received
	}
	return f.Machine.Step(clock, event)
}

// filterMessages must be called before node's machine is built.
func filterMessages(node *engine.Node, change func(core.MessageReceived) wire.Message) {
	node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return messageFilter{machine, change} }
}

// editNetworkFile starts node's machine with file, as an edited network file would.
func editNetworkFile(node *engine.Node, file *networkfile.File) {
	node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
		machine.Config.Network, machine.Config.Parameters = file, file.Parameters
		return machine
	}
}
