// Package core is the runtime of the protocol's components. A node's logic is a set of components
// around one Context, and together they are a deterministic state machine: events go in, and actions come
// out. The machine performs no I/O, starts no goroutine and reads no clock. A driver does that for it:
// package node with sockets and disks, and the simulator in virtual time.
//
// Package protocol assembles a node's machine. A client builds a smaller one from the same parts.
//
// # Writing a driver
//
// One goroutine owns the machine, and also makes every call that only reads its state. It passes Started
// first, and then loops:
//
//	for event := range events {
//		for _, action := range machine.Step(readClock(), event) {
//			perform(action) // It must not block or call Step.
//		}
//		if deadline, ok := machine.GetDeadline(); ok {
//			setTimer(deadline) // It puts TimerExpired into events.
//		}
//	}
//
// Clock.Now must never decrease. The returned slice is valid until the next Step, and its actions
// must be performed in order. Each result comes back as a later event:
//
//	Action                    The driver answers with
//	Dial                      PeerConnected, DialFailed or RelayRequired
//	Disconnect                PeerDisconnected
//	Send                      nothing, or ChunkSent if ReportsSent is set
//	SendChunk                 ChunkSent, unless the peer disconnects first
//	RunJob                    JobFinished, after Job.Run has returned in the pool of Job.GetQueue
//	JoinTopics, GossipColumn  nothing; columns from other nodes arrive as ColumnGossiped
//	Notice                    nothing; it is for logs, metrics and the event stream
//
// The driver also reports what it observes without an action: MessageReceived for each validated message, PeerConnected and
// PeerDisconnected in turns for each peer, AddressesChanged, LinkSampled and ConnectionRefused. PeerConnected states the order
// in which messages must arrive. A lost ChunkSent or JobFinished stalls the component that awaits it.
//
// There is no shutdown. A driver may drop the machine after any step, because no component relies on a write
// before its job has finished. The next machine starts from an InitialState that is read from the store.
//
// # What a step does
//
//  1. The peer table sees the event, and drops it if its peer is not connected or is being disconnected. Otherwise
//     every component sees it, in the order of AddComponents. JobFinished goes only to the callback of its job.
//  2. The notices and deferred calls that this raised are delivered, oldest first, until none is left.
//  3. The due timers run by their deadlines, and step 2 repeats after each.
//
// No handler runs inside another, so a component needs no lock. Anything may have changed between the start of
// a timer or a job and its callback, so the callback checks again what it relies on.
//
// # Writing a component
//
// A Component is a struct with a HandleEvent method, which ignores the types that it does not use. It starts
// its work at Started, not in its constructor, and acts only through the Context:
//
//	To                      Use
//	read the time           Context.Now for durations, and Context.Wall only for dates
//	wait                    Context.After, or Context.Every for periodic work
//	send a control message  Context.Send; chunks and other bulk data go through package upload
//	connect or disconnect   Context.Peers
//	use the disk or CPU     Context.StartJob, Context.RunFunction, or Context.Commit for rounds
//	reject a peer's input   Context.RejectInput
//
// A handler must be short, because all others wait for it. A job runs on another goroutine, so it may touch only its own
// fields and its Resources. The simulator charges a job only for the work that it can see: the calls
// of Resources, and the counts of a SignatureJob or a CryptographicJob.
//
// Equal events must give equal actions, which lets a seed replay a simulation. So random numbers come
// from Context.Random, and the order of a map iteration never affects an action. Every queue or map that a peer
// can add to has a bound. Assert is for conditions that no input can violate, and an InvariantChecker is for
// checks that are too slow for a real node.
//
// # How components cooperate
//
// Choose the first of these that fits:
//
//   - Call a component that the constructor received. The import shows the dependency.
//   - If that import would form a cycle, have a function field, which package protocol sets. It wraps
//     the call in Context.Defer if the receiver may call back or must see the current event first.
//   - Raise a notice with Context.Notify for a fact that concerns several components, the importers
//     of the package, or the driver. Define it in the package that raises it, and in core only if a receiver cannot import that.
//     Receivers belong above the sender in the order that package protocol gives.
//   - Add a field to Context for state that several unrelated components read. It has one owner.
//
// # Overload
//
// A node is overloaded while its timers or packets wait for over 100 ms. It does not count that time against its
// peers, and fetches only four columns of earlier rounds at once. Its second requests, dials, pings, probes, spot
// checks, record changes and temporary custody then share one budget, of about a sixth of a round's work. A node with
// four such stalls in 15 s is starved. It keeps to that budget between the stalls too, backs off its retransmissions
// to 8 s, and does not disconnect a silent peer for 80 s.
package core
