package runner

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/worker"
)

// A clock probe is a datagram of two big-endian history.Time values: the
// sender's time, and a field that host 0 fills with its own before it echoes it.
const (
	clockProbeBytes   = 16
	clockProbeCount   = 20
	clockProbePeriod  = 50 * time.Millisecond
	clockProbeTimeout = 500 * time.Millisecond
	// minClockWait is how long a host that starts late waits for host 0.
	minClockWait = 10 * time.Second
)

// serveClock answers clock probes until ctx ends. It does nothing else.
func serveClock(ctx context.Context, address netip.AddrPort) error {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return fmt.Errorf("serve clock: %w", err)
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	probe := make([]byte, clockProbeBytes)
	for ctx.Err() == nil {
		if length, source, err := socket.ReadFromUDPAddrPort(probe); err == nil && length == clockProbeBytes {
			binary.BigEndian.PutUint64(probe[8:], uint64(history.Now()))
			_, _ = socket.WriteToUDPAddrPort(probe, source) // The sender repeats a lost probe.
		}
	}
	return nil
}

// measureClockOffset returns this host's clock minus that of host 0, from the
// probe with the shortest round trip. The error is at most half of that round trip.
func measureClockOffset(ctx context.Context, cluster *Cluster) (offset time.Duration, err error) {
	socket, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(cluster.Hosts[0]))
	if err != nil {
		return 0, fmt.Errorf("probe the clock of host 0: %w", err)
	}
	defer socket.Close()
	deadline := max(history.NewTime(cluster.StartAt), history.Now().Add(minClockWait))
	replyCount, shortestRoundTrip := 0, time.Hour
	for replyCount < clockProbeCount && history.Now() < deadline && worker.WaitUntil(ctx, history.Now().Add(clockProbePeriod)) {
		probe := binary.BigEndian.AppendUint64(nil, uint64(history.Now()))
		probe = append(probe, make([]byte, 8)...)
		if _, err = socket.Write(probe); err == nil {
			err = socket.SetReadDeadline(time.Now().Add(clockProbeTimeout))
		}
		if err == nil {
			_, err = socket.Read(probe)
		}
		if err != nil {
			continue
		}
		replyCount++
		sentAt, answeredAt := history.Time(binary.BigEndian.Uint64(probe)), history.Time(binary.BigEndian.Uint64(probe[8:]))
		if roundTrip := history.Now().Sub(sentAt); roundTrip < shortestRoundTrip {
			shortestRoundTrip, offset = roundTrip, sentAt.Sub(answeredAt)+roundTrip/2
		}
	}
	if replyCount == 0 && ctx.Err() == nil {
		return 0, fmt.Errorf("host 0 at %s answers no clock probe: %w", cluster.Hosts[0], err)
	}
	return offset, ctx.Err()
}
