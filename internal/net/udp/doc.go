// Package udp provides the socket below QUIC. On Linux it wakes the process far
// less often than a net.UDPConn, and wake-ups are most of the CPU cost of a node
// that is not saturated; see journal/decisions/member-cpu.md. It differs in three ways:
//
//   - The socket is not registered with the runtime's poller, which would wake a
//     thread for every packet received, and for every packet sent (EPOLLOUT).
//   - Its system calls never block, so they bypass the scheduler. An ordinary
//     call wakes the runtime's monitor thread, which then polls every 20 µs.
//   - Packets that arrive in close succession are read together; see Coalescer.
package udp
