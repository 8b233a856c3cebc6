# The transport

All figures are from real sockets in one process, on a 32-core AMD EPYC virtual machine that other work kept at a
load average of 45 to 130. CPU times are therefore high and noisy.

## A swarm without the standard host

`libp2p.New` adds identify, AutoNAT and a resource manager. Reading go-libp2p 0.52 showed three mismatches:

- The QUIC configuration is a private variable: 256 streams, a 15 MB window for anyone, MTU probes on.
- `NewStream` waits for identify, and identify pushes are limited to one per 5 s for a /24.
- The swarm backs off failed addresses itself, which would turn the machine's retry into an instant failure.

So the transport builds the swarm directly, owns the `quic.Transport` and lends it to libp2p
(`LendTransport`, which takes only wildcard sockets, hence `wildcardSocket`). A 27-byte hello replaces identify.
Gossipsub learns of peers only from identify's event, so the host emits that event for each session.

`BenchmarkConnection` (496 connections), for one end: 3.5 KB sent on the link, 2.0 ms of CPU, 57 KB of heap and
stacks, 4 goroutines. The handshake is thus 7.0 KB in both directions; the design study measured 19.5 KB with the
standard host, mostly MTU probes. The cost is packets of 1,280 bytes, not 1,452: by calculation 13% more packets and
0.5% more bytes. A fixed 1,452 would not pass PPPoE or most VPNs.

## The driver pulls events

A channel of events has two faults. A peer that floods fills it for everyone. And when a peer reconnects, the
machine still acts on the old session while `PeerDisconnected` and `PeerConnected` wait in the channel, so a reply
to an old request would enter the new session. `NextEvent` runs on the event loop, serves peers in turn, and is the
point at which `Perform` switches to the new session.

## Simultaneous dials

Keeping "the connection dialed by the lower ID" fails after a restart: the old connection can be the preferred
one, and it lingers for 30 s. Letting each side decide alone can close both connections. The lower ID therefore
decides and confirms with one byte, which costs half a round trip in half of the dials. The incarnation in the hello
tells a restart from a duplicate. `TestEventContractUnderChurn` checks the alternation of events.

## Faults that the tests found

- **A Ping did not reveal a restart.** The stateless reset key is derived from the identity, and I expected the
  first packet to a restarted peer to end the old connection. The test timed out after 30 s: quic-go resets no packet
  of 42 bytes or less, and a Ping is about 30. Longer connection IDs would cost 16 bytes in every packet, so
  writes below 18 bytes get a padding frame.
- **Close waited forever** for a reader that was blocked by backpressure after its peer had gone.

## Flow-control windows

One connection, 120 ms round trip, at most 2 unsent chunks, successive transfers 1 s apart, three runs:

| Transfer | Initial window | First | Second | Third | Floor |
|---|---|---|---|---|---|
| 100 KB, 25 Mbit/s | 512 KiB | 235-237 ms | 185-186 ms | 104 ms | 94 ms |
| | 16 MiB | 235-236 ms | 185-187 ms | 104-121 ms | |
| 12.9 MB, 1 Gbit/s | 512 KiB | 1.08-1.21 s | 219-312 ms | 245-706 ms | 168 ms |
| | 16 MiB | 1.06 s | 220-348 ms | 241-564 ms | |

The window grows as fast as the congestion window, so the small one costs nothing, and it bounds what a client can
make a node buffer. The congestion window is the real limit: a new connection needs two rounds to reach the floor.

## A burst of dials

`BenchmarkColdStart`: 1,500 members dial one node at the same instant and retry after 1 s. All were connected after
3.4, 6.2 and 8.1 s, with 13, 140 and 649 failed dials. quic-go and libp2p close finished handshakes when their accept
queues (32 and 16) are full, so I put a queue of 256 between them, and expected the failures to end. They did not: 0 to
518 in eight runs, 3.2 to 6.8 s. In the two runs whose errors I logged, all 376 were handshake timeouts and none a
refusal. quic-go drops Initial packets beyond 1,024 unprocessed ones, and the dialers retransmit in step. The queue
stays because it removes a way to waste a finished handshake; its gain is within the noise.

## CPU per round

`BenchmarkRound -cpu 1`: 96 chunks (1.6 MB) between one member and 16 peers, CPU of both ends.

| Link | Paced to 25 Mbit/s | All at once |
|---|---|---|
| Loopback | 65 ms | 21 ms |
| Emulator, 25 Mbit/s | 110-123 ms | 141-148 ms |
| `tc tbf`, 25 Mbit/s | 264 ms | 234-240 ms |

The same bytes cost 3 to 12 times more when they are spread over time, so the cost is wake-ups, not copying or
encryption. The profile is flat: system calls 22%, the Go scheduler 14%, this package's reading and writing 12%.
