package readertest

// This file is added to internal/read/reader/readertest with go build -overlay.

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/ipv4"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// Synthetic answers for every node of a network. Node i has the address 127.1.x.y, and starts at its first packet.
type Synthetic struct {
	*Network
	MembershipBytes, StartedCount atomic.Int64
	IsDown                        func(index int) bool
	// Intercept returns true if it has handled a message.
	Intercept func(index int, send func(wire.Control), message wire.Message) bool
	Prepare   func(*Node)
	Mutex     sync.Mutex
}

func GetAddress(index, port int) string {
	return fmt.Sprintf("/ip4/127.1.%d.%d/udp/%d/quic-v1", index>>8, index&255, port)
}

// HasHomeLink passes all replies through one link of 25 Mbit/s, with a delay of 60 ms and a queue of 100 ms.
var HasHomeLink bool
var linkMutex sync.Mutex
var linkFreeAt time.Time
var linkQueue = make(chan func(), 1<<16)

func init() {
	go func() {
		for send := range linkQueue {
			send()
		}
	}()
}

type packet struct {
	source  net.Addr
	payload []byte
}

type socket struct {
	shared   *ipv4.PacketConn
	address  *net.UDPAddr
	received chan packet
}

func (s *socket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	p := <-s.received
	return copy(buffer, p.payload), p.source, nil
}
func (s *socket) WriteTo(payload []byte, address net.Addr) (int, error) {
	if HasHomeLink {
		linkMutex.Lock()
		defer linkMutex.Unlock()
		if now := time.Now(); linkFreeAt.Sub(now) < 100*time.Millisecond {
			linkFreeAt = now.Add(max(0, linkFreeAt.Sub(now)) + time.Duration(len(payload)+28)*8*time.Second/25e6)
			dueAt, copied := linkFreeAt.Add(60*time.Millisecond), bytes.Clone(payload)
			linkQueue <- func() {
				time.Sleep(time.Until(dueAt))
				_, _ = s.shared.WriteTo(copied, &ipv4.ControlMessage{Src: s.address.IP}, address)
			}
		}
		return len(payload), nil
	}
	return s.shared.WriteTo(payload, &ipv4.ControlMessage{Src: s.address.IP}, address)
}
func (s *socket) LocalAddr() net.Addr            { return s.address }
func (*socket) Close() error                     { return nil }
func (*socket) SetDeadline(time.Time) error      { return nil }
func (*socket) SetReadDeadline(time.Time) error  { return nil }
func (*socket) SetWriteDeadline(time.Time) error { return nil }
func (*socket) SetReadBuffer(int) error          { return nil }
func (*socket) SetWriteBuffer(int) error         { return nil }

func NewSynthetic(t Owner, provisioned *provision.Network) *Synthetic {
	s := &Synthetic{Network: &Network{Network: provisioned, t: t}}
	var err error
	s.Records, err = provisioned.SignRecords()
	require.NoError(t, err)
	s.codec, err = schemes.New(s.File.Scheme)
	require.NoError(t, err)
	return s
}

func (s *Synthetic) Serve() {
	connection, err := net.ListenUDP("udp4", &net.UDPAddr{Port: 9000})
	require.NoError(s.t, err)
	_ = connection.SetReadBuffer(16 << 20)
	shared := ipv4.NewPacketConn(connection)
	require.NoError(s.t, shared.SetControlMessage(ipv4.FlagDst, true))
	sockets, buffer := map[int]*socket{}, make([]byte, 65536)
	for {
		count, control, source, err := shared.ReadFrom(buffer)
		require.NoError(s.t, err)
		destination := control.Dst.To4()
		index := int(destination[2])<<8 | int(destination[3])
		if destination[1] != 1 || index >= len(s.Nodes) || s.IsDown(index) {
			continue
		}
		if sockets[index] == nil {
			sockets[index] = &socket{shared, &net.UDPAddr{IP: slices.Clone(destination), Port: 9000}, make(chan packet, 256)}
			go s.RunNode(index, sockets[index], nil)
		}
		select {
		case sockets[index].received <- packet{source, bytes.Clone(buffer[:count])}:
		default:
		}
	}
}

func (s *Synthetic) RunNode(index int, socket net.PacketConn, onOpen func(*transport.Transport)) {
	s.StartedCount.Add(1)
	endpoint, err := transport.Open(transport.Options{PrivateKey: s.Nodes[index].PrivateKey, NetworkID: s.File.NetworkID, PacketConn: socket, IsMember: func(id identity.NodeID) bool { return s.Registry.HasMember(id) }})
	require.NoError(s.t, err)
	node := &Node{Record: s.Records[index], network: s.Network, transport: endpoint}
	s.Prepare(node)
	if onOpen != nil {
		onOpen(endpoint)
	}
	for range endpoint.Ready() {
		event, isMessage := endpoint.NextEvent().(core.MessageReceived)
		if !isMessage {
			continue
		}
		send := func(message wire.Control) { endpoint.Perform(core.Send{Peer: event.Peer, Message: message}) }
		sendAll := func(messages []wire.Control) {
			for _, message := range messages {
				s.MembershipBytes.Add(int64(wire.GetFrameBytes(message)))
				send(message)
				time.Sleep(time.Duration(wire.GetFrameBytes(message)) * 8 * time.Second / 25e6)
			}
		}
		if s.Intercept(index, send, event.Message) {
			continue
		}
		switch request := event.Message.(type) {
		case *wire.Ping:
			send(&wire.Pong{Nonce: request.Nonce})
		case *wire.RegistryRequest:
			sendAll(s.answerRegistry(request))
		case *wire.RecordsRequest:
			sendAll(s.answerRecords(request))
		default:
			node.handleMessage(event.Peer, event.Message)
		}
	}
}

func (s *Synthetic) answerRecords(request *wire.RecordsRequest) []wire.Control {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	limit := int(request.MaxAnswerBytes)
	if limit == 0 {
		limit = wire.MaxRecordsAnswerBytes
	}
	known := slices.Sorted(slices.Values(request.KnownFingerprints))
	page := &wire.RecordsPage{RequestId: request.RequestId}
	pages := []wire.Control{page}
	for index, bucket := range request.Buckets {
		for _, record := range s.Records {
			if record.NodeID[0] != bucket {
				continue
			}
			_, isKnown := slices.BinarySearch(known, record.GetFingerprint())
			if isKnown || len(request.RequestedFingerprints) > 0 && !slices.Contains(request.RequestedFingerprints, record.GetFingerprint()) {
				continue
			}
			if limit -= len(record.Encode()); limit < 0 {
				page.IsLast, page.RemainingBuckets = true, request.Buckets[index:]
				return pages
			}
			if len(page.Records) == 85 {
				page = &wire.RecordsPage{RequestId: request.RequestId}
				pages = append(pages, page)
			}
			page.Records = append(page.Records, record.Encode())
		}
	}
	page.IsLast = true
	return pages
}
