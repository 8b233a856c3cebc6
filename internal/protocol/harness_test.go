package protocol_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// The indexes of a fixture's nodes. Those from firstClientIndex on are not members.
const (
	publisherIndex   = 0
	fullIndex        = 1
	firstMemberIndex = 3
	firstClientIndex = 10
	nodeCount        = 12
)

const (
	interval          = 12 * time.Second
	linkBitsPerSecond = 25_000_000
	roundCount        = 4
	// equivocatedRound has variantCount variants, more than a node stores.
	equivocatedRound = 3
	variantCount     = 6
)

// fixture is a network's identities and rounds. It is immutable.
type fixture struct {
	parameters round.Parameters
	codec      commitment.Codec
	keys       []ed25519.PrivateKey
	ids        []identity.NodeID
	registry   *membership.Registry
	// rounds holds rounds 1 to roundCount, then the other variants of equivocatedRound.
	rounds []commitmenttest.Round
}

func newFixture(t testing.TB) *fixture {
	codec, err := schemes.New("sha256")
	require.NoError(t, err)
	f := &fixture{codec: codec}
	for index := range byte(nodeCount) {
		f.keys = append(f.keys, ed25519.NewKeyFromSeed(commitmenttest.GeneratePayload(index, ed25519.SeedSize)))
		f.ids = append(f.ids, identity.GetNodeID(f.keys[index]))
	}
	f.parameters = round.Parameters{PublisherKey: f.getPublicKey(publisherIndex), MaxRows: 5, StripeRows: 2, Interval: interval, RetentionRounds: 1000}
	var members []membership.Member
	for _, id := range f.ids[:firstClientIndex] {
		members = append(members, membership.Member{NodeID: id})
	}
	f.registry, err = membership.SignRegistry(f.keys[publisherIndex], round.Hash{}, 1, members)
	require.NoError(t, err)
	addRound := func(parent round.ID, rowCount int) round.ID {
		payload := commitmenttest.GeneratePayload(byte(len(f.rounds)), rowCount*round.RowPayloadBytes)
		f.rounds = append(f.rounds, commitmenttest.BuildRound(t, codec, f.keys[publisherIndex], round.Hash{}, parent, payload))
		return f.rounds[len(f.rounds)-1].Header.ID
	}
	var parent round.ID
	for _, rowCount := range [roundCount]int{5, 0, 2, 3} {
		parent = addRound(parent, rowCount)
	}
	for range variantCount - 1 {
		addRound(f.rounds[equivocatedRound-2].Header.ID, 1)
	}
	return f
}

func (f *fixture) getPublicKey(index int) ed25519.PublicKey {
	return f.keys[index].Public().(ed25519.PublicKey)
}

func (f *fixture) newRecord(index, groupCount int, uplinkBitsPerSecond int64) *membership.Record {
	record := membership.NewRecord(f.getPublicKey(index), []string{"/ip4/127.0.0.1/udp/1/quic-v1"}, uplinkBitsPerSecond, custody.NewHistory(groupCount))
	record.IsPublisher = index == publisherIndex
	return record
}

func (f *fixture) listRecords() []*membership.Record {
	records := make([]*membership.Record, firstClientIndex)
	for index := range records {
		groupCount := round.ColumnCount
		if index >= firstMemberIndex {
			groupCount = custody.MinGroupCount << (index % 3)
		}
		records[index] = f.newRecord(index, groupCount, linkBitsPerSecond)
	}
	return records
}

func (f *fixture) findRound(isMatch func(*round.Header) bool) *commitmenttest.Round {
	if index := slices.IndexFunc(f.rounds, func(built commitmenttest.Round) bool { return isMatch(built.Header) }); index >= 0 {
		return &f.rounds[index]
	}
	return nil
}

func (f *fixture) getChunk(built *commitmenttest.Round, column, stripe int) commitment.VerifiedChunk {
	return built.Columns[column].Slice(f.parameters.GetStripeRows(stripe, built.Header.RowCount()))
}

// harness drives one machine, plays all its peers, and checks each of its actions.
type harness struct {
	*fixture
	t       testing.TB
	machine *protocol.Machine
	store   *storetest.Memory
	now     time.Duration

	isConnected map[identity.NodeID]bool
	// events are owed by the driver, jobs are not yet run, and sent is not yet answered.
	events []core.Event
	jobs   []core.RunJob
	sent   []core.Send

	// mayBeBanned holds the peers that sent invalid data or read requests.
	mayBeBanned map[identity.NodeID]bool
	// knownRounds holds the numbers of the headers given to the machine, and
	// validColumns the columns of which it was given a valid chunk, by stripe.
	knownRounds  map[round.Number]bool
	validColumns map[round.ID]*[3]round.ColumnSet
	chunkCount   int
}

func newHarness(t testing.TB, f *fixture, ownIndex int, design core.Design) *harness {
	records := f.listRecords()
	h := &harness{
		fixture: f, t: t, store: storetest.NewMemory(), now: time.Second, isConnected: map[identity.NodeID]bool{},
		mayBeBanned: map[identity.NodeID]bool{}, knownRounds: map[round.Number]bool{}, validColumns: map[round.ID]*[3]round.ColumnSet{},
	}
	config := &core.Config{
		Parameters: f.parameters, ProofBytes: f.codec.ProofBytes(), PrivateKey: f.keys[ownIndex], NodeID: f.ids[ownIndex],
		OfferedGroupCount: records[ownIndex].Columns.Len(), Design: design, CoreCount: 2, IsDirectorySupplied: true,
		Network:             &network.File{Parameters: f.parameters, RegistryKey: f.getPublicKey(publisherIndex), StakePerGroup: network.DefaultStakePerGroup},
		UplinkBitsPerSecond: linkBitsPerSecond, DownlinkBitsPerSecond: linkBitsPerSecond,
	}
	initial, err := discovery.LoadSuppliedState(config, h.store, f.registry, membership.NewDirectory(nil))
	require.NoError(t, err)
	initial.Directory, initial.Registry = membership.NewDirectory(records), f.registry
	h.machine = protocol.NewMachine(config, initial)
	h.step(core.Started{})
	require.Equal(t, records[ownIndex].Columns, h.machine.GetCustodyColumns(1))
	return h
}

func (h *harness) step(event core.Event) {
	// The fixture's rounds are released in the first seconds of this clock.
	for _, action := range h.machine.Step(core.Clock{Now: h.now, Wall: time.Unix(0, 0).Add(h.now)}, event) {
		switch action := action.(type) {
		case core.Send:
			h.checkMessage(action.Message)
			h.sent = append(h.sent, action)
			if action.ReportsSent {
				h.events = append(h.events, core.ChunkSent{Peer: action.Peer})
			}
		case core.SendChunk:
			h.checkChunk(action)
			h.events = append(h.events, core.ChunkSent{Peer: action.Peer})
		case core.Dial:
			h.events = append(h.events, core.PeerConnected{Peer: action.Peer})
		case core.Disconnect:
			require.True(h.t, !action.IsBan || h.mayBeBanned[action.Peer], "ban without proof: %s", action.Reason)
			h.events = append(h.events, core.PeerDisconnected{Peer: action.Peer})
		case core.RunJob:
			h.jobs = append(h.jobs, action)
		case core.Notice:
			if accepted, ok := action.Event.(core.RoundAccepted); ok {
				h.checkAcceptance(accepted)
			}
		}
	}
}

func (h *harness) checkMessage(message wire.Control) {
	require.NoError(h.t, message.Validate(), "%T", message)
	require.LessOrEqual(h.t, wire.GetFrameBytes(message), wire.MaxFrameBytes)
	switch message := message.(type) {
	case *wire.ChunkControl:
		isDemand := len(message.Reserve)+len(message.Request)+len(message.Watch) > 0
		require.True(h.t, !isDemand || h.knownRounds[message.Round], "samples of round %d precede its header", message.Round)
	case *wire.ColumnsRequest:
		require.True(h.t, h.knownRounds[message.FirstRound], "samples of round %d precede its header", message.FirstRound)
	}
}

func (h *harness) checkChunk(send core.SendChunk) {
	chunk := send.Chunk.Chunk()
	built := h.findRound(func(header *round.Header) bool { return header.ID == chunk.Round })
	require.True(h.t, slices.Equal(built.Columns[chunk.Column].Slice(chunk.Rows).Chunk().Data, chunk.Data), "sent chunk differs from the round")
	require.False(h.t, send.RequestID == 0 && slices.Contains(h.ids[firstClientIndex:], send.Peer), "live chunk sent to a non-member")
	h.chunkCount++
}

func (h *harness) checkAcceptance(accepted core.RoundAccepted) {
	header, verdict := accepted.Header, accepted.Verdict
	require.Equal(h.t, h.machine.GetCustodyColumns(header.Number), verdict.CustodyColumns)
	require.Equal(h.t, sampling.DrawColumns(h.machine.Config.PrivateKey, header.Hash, verdict.CustodyColumns), verdict.SampledColumns)
	for stripe := range h.parameters.CountStripes(header.RowCount()) {
		valid := h.validColumns[header.ID][stripe]
		require.True(h.t, valid.Len() >= round.DataColumnCount || valid.Contains(verdict.CustodyColumns.Union(verdict.SampledColumns)),
			"round %d accepted without stripe %d", header.Number, stripe)
	}
}

// deliver passes a driver's event to the machine, unless a transport could not raise it now.
func (h *harness) deliver(event core.Event) {
	switch event := event.(type) {
	case core.PeerConnected:
		if h.isConnected[event.Peer] || event.Peer == h.machine.Config.NodeID {
			return
		}
		h.isConnected[event.Peer] = true
	case core.PeerDisconnected:
		if !h.isConnected[event.Peer] {
			return
		}
		delete(h.isConnected, event.Peer)
	}
	h.step(event)
}

// receive passes a peer's message to the machine, unless it is malformed.
func (h *harness) receive(peer identity.NodeID, message wire.Message) {
	if h.isConnected[peer] && message.Validate() == nil {
		h.step(core.MessageReceived{Peer: peer, Message: message})
	}
}

// revealHeader returns the encoded header of built, which the machine may then use.
func (h *harness) revealHeader(built *commitmenttest.Round) []byte {
	h.knownRounds[built.Header.Number] = true
	return built.Header.Encode()
}

// revealChunk returns the message of a valid chunk, which the machine may then use.
func (h *harness) revealChunk(built *commitmenttest.Round, column, stripe int, requestID uint64) *wire.Chunk {
	if h.validColumns[built.Header.ID] == nil {
		h.validColumns[built.Header.ID] = new([3]round.ColumnSet)
	}
	h.validColumns[built.Header.ID][stripe].Add(column)
	return wire.NewChunk(h.getChunk(built, column, stripe), requestID)
}

// runJob runs the oldest job of the pool of h.jobs[index].
func (h *harness) runJob(index int) {
	queue := h.jobs[index].Job.GetQueue()
	job := takeElement(&h.jobs, slices.IndexFunc(h.jobs, func(job core.RunJob) bool { return job.Job.GetQueue() == queue }))
	job.Job.Run(core.Resources{Store: h.store, Codec: h.codec})
	h.step(core.JobFinished{ID: job.ID})
}

func takeElement[T any](list *[]T, index int) T {
	element := (*list)[index]
	*list = slices.Delete(*list, index, index+1)
	return element
}

// run advances the clock while the driver works at once. answer, which may be
// nil, returns a peer's replies.
func (h *harness) run(duration time.Duration, answer func(core.Send) []wire.Message) {
	for end := h.now + duration; ; {
		switch deadline, ok := h.machine.GetDeadline(); {
		case len(h.jobs) > 0:
			h.runJob(0)
		case len(h.events) > 0:
			h.deliver(takeElement(&h.events, 0))
		case len(h.sent) > 0 && answer != nil:
			send := takeElement(&h.sent, 0)
			for _, reply := range answer(send) {
				h.receive(send.Peer, reply)
			}
		case ok && deadline <= end:
			h.now = max(h.now, deadline)
			h.step(core.TimerExpired{})
		default:
			h.now = end
			return
		}
	}
}

func (h *harness) hasAccepted(built *commitmenttest.Round) bool {
	_, err := h.store.ReadVerdict(built.Header.ID)
	return err == nil
}
