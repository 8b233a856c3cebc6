# Review of the datagram path, the probes and the assignment

This describes 4af177e and the changes that followed it. Its author is a model that wrote none of that code. The question was whether
an authenticated peer can crash, stall or drain a node. The figures come from the regression tests, in virtual time, before each fix.

## Faults

| Sender | Input | Effect | Fix |
|---|---|---|---|
| Any peer | Reports every packet lost, once a millisecond | 38 MB sent in 10 s for one message of 17 KB, outside the scheduler | After losses of 8 times its size, a message is sent once a second |
| Any peer | Repeats one report of a missing tail | 10,012 packets in flight after 10 s | One answer for each packet number |
| Any peer | Acknowledges no reply | Only 16 MiB of payload bounded them, however small each was | They count toward the queue's 4 MiB |
| Member | A full-custody record with 8 times the median rate | Every hub at or below the median lost its trees | A node above 8 times the members' median stays a hub |
| Member | 100 probe requests | 7.5 s of the uplink sent at once, also just before a round; no budget left for others | Under 0.4 s queued, nothing before a round, and half of the budget for a repeating peer |
| Member | A probe report with the largest age | An arrival 71 minutes before the burst | No arrival precedes the burst |
| Hub | So slow that its replies time out | It was suspect, so members did not assess it. It kept 140 of 788 children. | All connected hubs are assessed |

Ending the session after repeated losses would be simpler than the first fix, but a busy honest receiver refuses packets in the same way.

## No fault found

- **Keys and nonces.** Each direction has its own secret from the TLS exporter, and a connection has one session. A retransmission takes a new packet number. The connection ends at 2^28 packets.
- **Replay.** A packet that is repeated or older than 64 numbers is dropped before its acknowledgment is read.
- **Addresses.** Packets go only to QUIC's address of the peer. One that is not authentic gets no answer.
- **Reassembly.** Bytes, messages and ranges are bounded. A pooled buffer is delivered only once every byte is overwritten.
- **Rates** of 0, 1 and 2^63 - 1 in records cause no panic in `FuzzArbitraryMessages`.

## Open, from reading only

- A peer with an inflated rate gets all segments of a probe that the others cannot take. By answering late it can lower a fast node's estimate.
- The node's median queueing delay is over samples, not peers. A peer that causes many samples can lengthen the others' first timeouts of a round.
- A member that acknowledges slowly counts against the node's window while that is reduced.
- The queue monitor takes a `Pong` with the right nonce from any peer.

## Fuzzing

Twelve targets were added. Each target ran for 15 s on 2 cores at a load average of about 70, and the machine's two also for 75 s. None failed.
Those two reach only 35 and 75 inputs a second. They have no registry, so they do not reach the handling of a valid claim or certificate.

Pass `-fuzzminimizetime 10x` in short runs. Without it, three targets ran fewer than 50 inputs in 15 s, and with it 6,000 or more.
