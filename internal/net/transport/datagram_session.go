package transport

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"github.com/libp2p/go-libp2p/core/network"
	"golang.org/x/net/ipv4"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/net/datagram"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// exporterLabel derives the secrets from the TLS session: the QUIC client's, then the server's.
	exporterLabel = "EXPORTER-colonnade-datagram-v1"
	// maxEarlyPacketCount bounds the packets that wait for the end of the hello exchange.
	maxEarlyPacketCount = datagram.MaxBurstPackets
)

var errConnectionIDInUse = errors.New("datagram connection ID is in use")

// datagramSession is a session's part of the datagram path, and its datagram.Driver.
// Its mutable fields are guarded by datagramPath.mutex.
type datagramSession struct {
	path                 *datagramPath
	session              *session
	encrypter, decrypter *datagram.Cipher
	connection           *datagram.Connection
	// The peer can finish the hello exchange first. Until isStarted, its packets wait in early.
	isStarted bool
	early     []ipv4.Message
	// sourceControl makes a QUIC server answer from the address that the peer dialed,
	// as quic-go does. It is derived from receivedControl.
	isServer                       bool
	receivedControl, sourceControl []byte
	// streamPacketCount is the number of QUIC packets received at the last ProbeStream.
	streamPacketCount uint64
	segmentation      segmentationMonitor
}

// openSession derives the keys of s and begins to accept its packets.
func (p *datagramPath) openSession(s *session) (*datagramSession, error) {
	conn := s.connection.quic
	tlsState := conn.ConnectionState().TLS
	secrets, err := tlsState.ExportKeyingMaterial(exporterLabel, nil, 2*datagram.SecretBytes)
	if err != nil {
		return nil, fmt.Errorf("export datagram keys: %w", err)
	}
	client, clientError := datagram.NewCipher([datagram.SecretBytes]byte(secrets))
	server, serverError := datagram.NewCipher([datagram.SecretBytes]byte(secrets[datagram.SecretBytes:]))
	if err := errors.Join(clientError, serverError); err != nil {
		return nil, err
	}
	d := &datagramSession{path: p, session: s, encrypter: client, decrypter: server, isServer: getConnectionState(conn).isInbound}
	if d.isServer {
		d.encrypter, d.decrypter = server, client
		d.sourceControl = s.transport.endpoint.encodeSourceIP(s.connection.getLocalIP())
	}
	endpoint, bufferBytes := &p.untrustedEndpoint, datagram.UntrustedBufferBytes
	if getConnectionState(conn).isTrusted.Load() {
		endpoint, bufferBytes = &p.endpoint, datagram.TrustedBufferBytes
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sessions[d.decrypter.ConnectionID] != nil {
		return nil, errConnectionIDInUse
	}
	p.sessions[d.decrypter.ConnectionID] = d
	d.connection = endpoint.Connect(d, getMeasuredRoundTrip(conn.ConnectionStats()), bufferBytes)
	return d, nil
}

// start delivers messages from now on. The session must have been activated.
func (d *datagramSession) start() {
	d.path.mutex.Lock()
	early := d.early
	d.isStarted, d.early = true, nil
	d.path.mutex.Unlock()
	d.path.receivePackets(early)
}

func (d *datagramSession) close() {
	d.path.mutex.Lock()
	defer d.path.mutex.Unlock()
	delete(d.path.sessions, d.decrypter.ConnectionID)
	d.connection.Close()
	d.path.flushLocked()
}

func (d *datagramSession) holdEarlyPacket(encrypted []byte) {
	if len(d.early) < maxEarlyPacketCount {
		d.early = append(d.early, ipv4.Message{Buffers: [][]byte{bytes.Clone(encrypted)}, N: len(encrypted)})
	}
}

func (d *datagramSession) receivePacket(now time.Duration, packet *datagram.Packet, control []byte) {
	s := d.session
	s.transport.mutex.Lock()
	unhandledBytes := s.state.eventBytes
	s.transport.mutex.Unlock()
	if !d.connection.ReceivePacket(now, packet, unhandledBytes) {
		return
	}
	s.liveness.datagramCount.Add(1)
	d.segmentation.recordAck(now, packet.Ack)
	if d.isServer && !bytes.Equal(control, d.receivedControl) {
		d.receivedControl, d.sourceControl = bytes.Clone(control), encodeSourceAddress(control)
	}
}

func (d *datagramSession) receiveDiverted(diverted *wire.Diverted) {
	d.path.mutex.Lock()
	defer d.path.mutex.Unlock()
	d.connection.ReceiveDiverted(datagram.Message{
		Lane: datagram.Lane(diverted.Lane), Sequence: diverted.Sequence, Bytes: len(diverted.Message), Data: diverted.Message,
	})
}

func (d *datagramSession) sendMessage(lane datagram.Lane, message wire.Message, reportsSent bool, pacingRate int64) {
	t, frameBytes := d.session.transport, wire.GetFrameBytes(message)
	data, err := wire.AppendMessage(pool.Get(frameBytes)[:0], message)
	if err == nil && len(data) > datagram.MaxMessageBytes {
		err = fmt.Errorf("%s of %d bytes exceeds the limit %d", wire.GetTypeName(message), len(data), datagram.MaxMessageBytes)
	}
	if err != nil {
		t.options.Logger.Error("cannot encode a message", "error", err)
		d.session.close(network.ConnNoError, err)
		return
	}
	t.mutex.Lock()
	t.traffic.countSent(wire.GetTypeName(message), frameBytes)
	t.mutex.Unlock()
	d.path.mutex.Lock()
	defer d.path.mutex.Unlock()
	d.connection.Send(datagram.Message{
		Lane: lane, Bytes: len(data), Data: data, PacingRate: pacingRate,
		IsCritical: wire.IsCritical(message), IsAckDeferrable: wire.IsAckDeferrable(message),
	}, reportsSent)
	if !d.path.isFlushExplicit {
		d.path.flushLocked()
	}
}

// queuePing sends a keep-alive at the next flush.
func (d *datagramSession) queuePing() {
	d.path.mutex.Lock()
	defer d.path.mutex.Unlock()
	d.connection.SendPing()
}

// WritePacket implements datagram.Driver.
func (d *datagramSession) WritePacket(packet *datagram.Packet) { d.path.addPacket(d, packet) }

// DeliverMessage implements datagram.Driver.
func (d *datagramSession) DeliverMessage(delivered datagram.Message) {
	message, err := wire.Decode(delivered.Data)
	if err != nil {
		d.HandleFailure(err)
		return
	}
	d.path.hasNewEvents = true
	d.session.transport.mutex.Lock()
	defer d.session.transport.mutex.Unlock()
	d.session.pushMessageLocked(message, protowire.SizeBytes(delivered.Bytes))
}

// ReportSent implements datagram.Driver.
func (d *datagramSession) ReportSent() {
	s := d.session
	s.transport.mutex.Lock()
	defer s.transport.mutex.Unlock()
	if s.isOpenLocked() {
		s.transport.pushEventLocked(s.state, queuedEvent{event: core.ChunkSent{Peer: s.state.id}})
	}
}

// ReportLink implements datagram.Driver. It drops the samples of untrusted peers, and all if the event queue is full.
func (d *datagramSession) ReportLink(sample datagram.LinkSample) {
	if !getConnectionState(d.session.connection.quic).isTrusted.Load() {
		return
	}
	d.session.transport.reportEvent(core.LinkSampled{LinkSample: sample})
}

// ProbeStream implements datagram.Driver. The probe also makes a restarted peer reset
// the connection, and a peer behind a changed NAT mapping validate the new address.
func (d *datagramSession) ProbeStream() bool {
	previousCount := d.streamPacketCount
	d.streamPacketCount = d.session.connection.quic.ConnectionStats().PacketsReceived
	d.session.enqueueMessage(&wire.Padding{}, false)
	return d.streamPacketCount != previousCount
}

// DivertMessage implements datagram.Driver.
func (d *datagramSession) DivertMessage(message datagram.Message, reportsSent bool) {
	d.session.sendOnStream(&wire.Diverted{Lane: uint32(message.Lane), Sequence: message.Sequence, Message: bytes.Clone(message.Data)}, reportsSent)
}

// HandleFailure implements datagram.Driver.
func (d *datagramSession) HandleFailure(err error) {
	code := network.ConnResourceLimitExceeded
	if errors.Is(err, datagram.ErrViolation) || errors.Is(err, wire.ErrMalformed) {
		code = network.ConnProtocolViolation
	}
	d.session.close(code, err)
}
