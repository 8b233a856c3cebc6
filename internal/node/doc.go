// Package node runs a protocol.Machine on real sockets, disks and clocks.
//
// One goroutine, the event loop, owns the machine. Transport goroutines, job
// workers and API handlers reach it only through channels, and it never blocks
// on them: it appends to send queues and job queues and takes the next event.
package node
