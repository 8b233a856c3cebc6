// Package simulator executes a scenario's plan in virtual time, on the product's
// own state machines, and reports it like a run on real processes.
//
// Package engine drives the machines and package netmodel moves their packets.
// This package applies the plan's timeline, and derives the history, the
// per-stage trace and the promise checks from what the machines do.
//
// # The model
//
//   - Links are drop-tail queues, with the same model as in the link emulator.
//   - QUIC follows quic-go packet by packet: handshakes, HyStart, Reno, pacing and RFC 9002 loss detection.
//   - Datagrams run the product's own code, without encryption. COLONNADE_LIVE_TRANSPORT=quic turns them off.
//   - Packets, steps and jobs share the node's cores. Jobs run their real code on an in-memory store and a model of
//     the commitment scheme, which charge times fitted to a busy AMD EPYC host. The data columns hold the true
//     payload, and a wrong byte, round, column or row fails verification.
//   - Up to 320 nodes exchange the registry and records, from a preloaded start. In larger networks no records travel.
//     Instead, each node sees a change at its own moment within the product's batching period, so their plans differ
//     for a while.
//
// Not modeled: torn writes, the HTTP API, relay reservations, QUIC flow control, the CPU time of signing, of signature
// checks on the event loop and of idle wake-ups, and garbage collection.
//
// # Promise checks
//
// Package checker reads the history, whose fetches and lists come from the product's own client. The simulator also
// checks the nodes' steps:
//
//   - Promise 0: Machine.CheckInvariants holds. It is checked at most every 20 ms with 100 nodes, and less often with
//     more.
//   - Promise 1: An acceptance has a stored verdict, stored custody columns and the node's own samples, every row of
//     which it received. No request discloses a sample before the header is verified.
//   - Promise 2: Every chunk sent has the released bytes, and none leaves before its release.
//   - Promise 3: No retained round loses an advertised column. A restart requests nothing that was stored.
//
// At the end, the network runs on until no node lacks a column or verdict that it can obtain, or until it has made no
// progress for 15 intervals. That ending is repeated if a round is first accepted or acknowledged during the final
// reads.
//
// # Random fault schedules
//
// Each seed gives 48 to 96 members and faults of any kind, and may add hostile members and a dishonest publisher. Two
// seeds in three add triggered faults, restarts inside a partition, a stale majority or a standby. Seeds from
// 1,000,000 on also have slow links, falling rates and reordering. NAT, cross traffic, burst loss and rate variation
// each apply to a quarter of the seeds, unless --plain-links is set. Unless --no-customer is set, a customer retries
// and clients list its namespace. Half of the seeds then add a failover, mostly of a paused leader that resumes, and
// half add or remove members.
package simulator
