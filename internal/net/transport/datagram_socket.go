package transport

import (
	"errors"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/net/ipv4"

	"github.com/cobalt-relay/colonnade/internal/net/datagram"
)

// readRetryDelay separates the failed reads of the socket, and readErrorLogPeriod their log entries.
const readRetryDelay, readErrorLogPeriod = 10 * time.Millisecond, time.Minute

// shareSocket returns the socket as QUIC sees it: its reads pass the datagram path's
// packets to it, on QUIC's reading goroutine, and return the others. quic-go's
// ReadNonQUICPacket would add a hand-off for each packet, through a queue of 32. Its writes pass the shaper.
func shareSocket(socket net.PacketConn, e *endpoint, logger *slog.Logger) net.PacketConn {
	plain := &sharedSocket{PacketConn: socket, path: e.datagrams, shaper: &e.shaper, repeater: e.repeater, logger: logger}
	capable, isCapable := socket.(capableSocket)
	reader, isBatchReader := socket.(batchReader)
	if udpConn, isUDPConn := socket.(*net.UDPConn); isUDPConn {
		reader, isBatchReader = ipv4.NewPacketConn(udpConn), true
	}
	if isCapable && isBatchReader {
		return &sharedBatchSocket{capableSocket: capable, reader: reader, plain: plain}
	}
	return plain
}

// capableSocket has all the optional methods by which quic-go configures and writes a socket.
type capableSocket interface {
	quic.OOBCapablePacketConn
	SetWriteBuffer(bytes int) error
}

type batchReader interface {
	ReadBatch(messages []ipv4.Message, flags int) (int, error)
}

type sharedSocket struct {
	net.PacketConn
	path     *datagramPath
	shaper   *socketShaper
	repeater *socketRepeater
	logger   *slog.Logger
	// errorLoggedAt belongs to the reading goroutine.
	errorLoggedAt time.Time
}

// prepareReadRetry reports whether a read that failed with err is to be repeated, and waits for that.
// quic-go closes its transport for good after any error, so only Close and the deadline may reach it.
func (s *sharedSocket) prepareReadRetry(err error) bool {
	if err == nil || errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	if time.Since(s.errorLoggedAt) >= readErrorLogPeriod {
		s.errorLoggedAt = time.Now()
		s.logger.Warn("cannot read the UDP socket; retrying", "error", err)
	}
	time.Sleep(readRetryDelay)
	return true
}

// ReadFrom implements net.PacketConn.
func (s *sharedSocket) ReadFrom(payload []byte) (int, net.Addr, error) {
	for {
		payloadBytes, source, err := s.PacketConn.ReadFrom(payload)
		if s.prepareReadRetry(err) {
			continue
		}
		if err != nil {
			return payloadBytes, source, err
		}
		s.path.meter.CountReceived(payloadBytes, source)
		s.path.receivePackets([]ipv4.Message{{Buffers: [][]byte{payload}, N: payloadBytes}})
		if !isDatagram(payload[:payloadBytes]) {
			s.repeater.recordRead(payload[:payloadBytes], source)
			s.shaper.recordRead(payload[:payloadBytes], source)
			return payloadBytes, source, nil
		}
	}
}

type sharedBatchSocket struct {
	capableSocket
	reader batchReader
	plain  *sharedSocket
}

// ReadFrom implements net.PacketConn, for systems on which quic-go reads no batches.
func (s *sharedBatchSocket) ReadFrom(payload []byte) (int, net.Addr, error) {
	return s.plain.ReadFrom(payload)
}

// ReadBatch returns at least one QUIC packet.
func (s *sharedBatchSocket) ReadBatch(messages []ipv4.Message, flags int) (keptCount int, _ error) {
	for keptCount == 0 {
		messageCount, err := s.reader.ReadBatch(messages, flags)
		if s.plain.prepareReadRetry(err) {
			continue
		}
		if err != nil {
			return 0, err
		}
		s.plain.path.receivePackets(messages[:messageCount])
		for _, message := range messages[:messageCount] {
			s.plain.path.meter.CountReceived(message.N, message.Addr)
			if payload := message.Buffers[0][:message.N]; !isDatagram(payload) {
				s.plain.repeater.recordRead(payload, message.Addr)
				s.plain.shaper.recordRead(payload, message.Addr)
				// quic-go ties each buffer to its index, so the contents move.
				kept := &messages[keptCount]
				kept.N, kept.NN, kept.Addr = copy(kept.Buffers[0], payload), copy(kept.OOB, message.OOB[:message.NN]), message.Addr
				keptCount++
			}
		}
	}
	return keptCount, nil
}

func isDatagram(payload []byte) bool {
	_, ok := datagram.ParseConnectionID(payload)
	return ok
}
