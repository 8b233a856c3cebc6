package datagram

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	oneWayDelay = 20 * time.Millisecond
	chunkBytes  = 16820
)

type scheduledCall struct {
	at   time.Duration
	call func()
}

// testNetwork runs endpoints in virtual time. Packets are encrypted and parsed.
type testNetwork struct {
	t         testing.TB
	now       time.Duration
	endpoints []*Endpoint
	calls     []scheduledCall
	samples   []LinkSample
}

// testPeer is one end of a connection, and its Driver.
type testPeer struct {
	*Connection
	network *testNetwork
	remote  *testPeer
	cipher  *Cipher
	// getDelays returns the delay of each copy of a packet that arrives. Nil means one copy.
	getDelays      func(*Packet) []time.Duration
	isStreamAlive  bool
	unhandledBytes int

	written           [][]byte
	delivered         []Message
	lastDeliveredAt   time.Duration
	reportedSentCount int
	failure           error
}

func (n *testNetwork) addEndpoint() *Endpoint {
	n.endpoints = append(n.endpoints, &Endpoint{})
	return n.endpoints[len(n.endpoints)-1]
}

// connectPeer connects local to a new endpoint.
func (n *testNetwork) connectPeer(local *Endpoint) (sender, receiver *testPeer) {
	var peers [2]testPeer
	for index, endpoint := range []*Endpoint{local, n.addEndpoint()} {
		cipher, err := NewCipher([SecretBytes]byte{0xff, 4: byte(index)})
		require.NoError(n.t, err)
		peers[index] = testPeer{network: n, remote: &peers[1-index], cipher: cipher}
		peers[index].Connection = endpoint.Connect(&peers[index], 2*oneWayDelay, UntrustedBufferBytes)
	}
	return &peers[0], &peers[1]
}

func newTestPair(t testing.TB) (network *testNetwork, sender, receiver *testPeer) {
	network = &testNetwork{t: t, now: time.Second}
	sender, receiver = network.connectPeer(network.addEndpoint())
	return network, sender, receiver
}

func (n *testNetwork) scheduleCall(delay time.Duration, call func()) {
	index := len(n.calls)
	for index > 0 && n.calls[index-1].at > n.now+delay {
		index--
	}
	n.calls = slices.Insert(n.calls, index, scheduledCall{n.now + delay, call})
}

func (n *testNetwork) runFor(duration time.Duration) {
	for end := n.now + duration; ; {
		for len(n.calls) > 0 && n.calls[0].at <= n.now {
			due := n.calls[0]
			n.calls = n.calls[1:]
			due.call()
		}
		next := never
		for _, endpoint := range n.endpoints {
			endpoint.HandleDeadlines(n.now)
			endpoint.Flush(n.now)
			if deadline, ok := endpoint.GetDeadline(); ok {
				next = min(next, deadline)
			}
		}
		if len(n.calls) > 0 {
			next = min(next, n.calls[0].at)
		}
		n.now = max(n.now, min(next, end))
		if next > end {
			return
		}
	}
}

func generateData(lane Lane, sequence uint32, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(lane), byte(sequence), byte(sequence >> 8)}).Read(data)
	return data
}

func (p *testPeer) sendMessages(lane Lane, count, length int) {
	for range count {
		p.Send(Message{Lane: lane, Bytes: length, Data: generateData(lane, p.queues[lane].nextSequence, length)}, true)
	}
}

// dropPackets loses the packets of p for which isDropped returns true.
func (p *testPeer) dropPackets(isDropped func(*Packet) bool) {
	p.getDelays = func(packet *Packet) []time.Duration {
		if isDropped(packet) {
			return nil
		}
		return []time.Duration{oneWayDelay}
	}
}

func dropAll(*Packet) bool { return true }

func (p *testPeer) WritePacket(packet *Packet) {
	encrypted := p.cipher.EncryptPacket(nil, packet)
	require.Len(p.network.t, encrypted, packet.CountBytes())
	require.LessOrEqual(p.network.t, len(encrypted), MaxPacketBytes)
	p.written = append(p.written, encrypted)
	delays := []time.Duration{oneWayDelay}
	if p.getDelays != nil {
		delays = p.getDelays(packet)
	}
	for _, delay := range delays {
		p.network.scheduleCall(delay, func() { p.remote.receiveEncrypted(encrypted) })
	}
}

func (p *testPeer) receiveEncrypted(encrypted []byte) bool {
	var packet Packet
	require.NoError(p.network.t, p.remote.cipher.DecryptPacket(bytes.Clone(encrypted), &packet))
	return p.ReceivePacket(p.network.now, &packet, p.unhandledBytes)
}

func (p *testPeer) DeliverMessage(message Message) {
	message.Data = bytes.Clone(message.Data)
	p.delivered, p.lastDeliveredAt = append(p.delivered, message), p.network.now
}

func (p *testPeer) DivertMessage(message Message, reportsSent bool) {
	message.Data = bytes.Clone(message.Data)
	if reportsSent {
		p.reportedSentCount++
	}
	p.network.scheduleCall(5*oneWayDelay, func() { p.remote.ReceiveDiverted(message) })
}

func (p *testPeer) ReportLink(sample LinkSample) {
	p.network.samples = append(p.network.samples, sample)
}

func (p *testPeer) ReportSent()             { p.reportedSentCount++ }
func (p *testPeer) ProbeStream() bool       { return p.isStreamAlive }
func (p *testPeer) HandleFailure(err error) { p.failure = err }

// checkDelivery checks that each message of p has arrived once and intact, and that neither side holds any.
func (p *testPeer) checkDelivery() {
	t := p.network.t
	t.Helper()
	require.NoError(t, p.failure)
	var sequences [LaneCount][]uint32
	for _, message := range p.remote.delivered {
		require.True(t, bytes.Equal(generateData(message.Lane, message.Sequence, message.Bytes), message.Data))
		sequences[message.Lane] = append(sequences[message.Lane], message.Sequence)
	}
	slices.Sort(sequences[LaneBulk])
	for lane := range sequences {
		require.Len(t, sequences[lane], int(p.queues[lane].nextSequence))
		for index, sequence := range sequences[lane] {
			require.EqualValues(t, index, sequence)
		}
	}
	require.Len(t, p.remote.delivered, p.reportedSentCount)
	require.Zero(t, p.remote.reassembly.pendingBytes)
	require.Zero(t, p.queueBytes)
	require.Zero(t, p.flightBytes)
	require.Equal(t, never, p.deadline)
}

// bottleneck is a drop-tail queue of 50 ms.
type bottleneck struct {
	network                *testNetwork
	bitsPerSecond          int64
	freeAt                 time.Duration
	passedCount, dropCount int
}

func (b *bottleneck) getDelays(packet *Packet) []time.Duration {
	now := b.network.now
	if b.freeAt-now > 50*time.Millisecond {
		b.dropCount++
		return nil
	}
	b.passedCount++
	b.freeAt = max(b.freeAt, now) + time.Duration(int64(packet.CountBytes())*8*int64(time.Second)/b.bitsPerSecond)
	return []time.Duration{b.freeAt - now + oneWayDelay}
}

// saturateSenders keeps two unsent chunks at each sender for duration, with no pacing.
func (n *testNetwork) saturateSenders(duration time.Duration, senders ...*testPeer) {
	const period = 5 * time.Millisecond
	for range duration / period {
		for _, sender := range senders {
			sender.sendMessages(LaneBulk, 2-len(sender.queues[LaneBulk].unsent), chunkBytes)
		}
		n.runFor(period)
	}
}
