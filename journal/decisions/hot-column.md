# A crowd that reads one column

This continues the note on `links/hot-column` in [busy-links](busy-links.md). All figures are simulated, with the file as it is: 96 members at scale 8, so links of 3.1 Mbit/s, `sha256`, and 6 rounds.

## Where the time goes

The late members are the column's six custodians. Each is asked 100 times a second and can answer about 25. It admits 48 clients, and the lab's other clients dial again for every read.
Its **downlink** is the limit. A round needs 245 kB of 390 kB/s, and refused dials take 110 kB/s. So the least wait is about 1.0 s, with 0.12 s for the first chunk. Giving clients a twelfth of the uplink during a round instead of a third changed little.

The table has the kilobytes that were offered to one custodian's downlink in each quarter of a second, which carries 97. It is seed 601 after the fixes, from a counter in the link model.

| After the release | First packets of dials | Other packets of clients | Members | Dropped |
|---|---|---|---|---|
| Round 1, 0 s | 33 | 13 | 72 | 1 |
| 0.25 s | 30 | 76 | 93 | 105 |
| 0.5 s | 55 | 111 | 106 | 180 |
| 0.75 s | 97 | 120 | 62 | 189 |
| 1 s | 87 | 95 | 89 | 179 |
| 1.5 s | 88 | 49 | 50 | 99 |
| 2 s | 52 | 29 | 20 | 14 |
| Round 3, 0 to 1 s | 13 to 24 | 0 to 4 | 46 to 69 | 0 |

The crowd starts with round 1. Its first 48 handshakes overflow the queue, and QUIC's timeouts and the clients' [repeats](flooded-downlinks.md) then triple the load.
Those six waits are 1% of the run's 576, so **the least of them is the scenario's p99**.

## What was kept

Seeds 601, 1,799,577,006 and the new 8101 to 8104. "Later rounds" is the longest wait in each of rounds 2 to 6.

| Each on top of the one before | p99 | Round 1 | Later rounds | Reads without an answer | p99 of reads |
|---|---|---|---|---|---|
| Before | 2.08 to 2.42 | 2.6 to 3.1 | 1.30 to 2.49 | 99 to 153 | 2.1 to 3.1 |
| A busy client is not evicted in its first minute (since replaced, see below) | 2.04 to 2.42 | 2.6 to 3.1 | 1.25 to 1.70 | 0 | 1.1 to 1.7 |
| The rate of refused handshakes and a quarter more are subtracted from the downlink | 2.05 to 2.36 | 2.6 to 3.1 | 1.08 to 1.24 | 0, and 1 in one seed | 0.8 to 1.3 |

The first change answers 8% fewer reads, because a connection is idle between two. A fixed protection for every reader had let followers lock out the operator ([H704](../bugs/bug-h704-followers-lock-out-clients.md)), so it lasted in proportion to the client's replies. Steady followers locked the operator out all the same.

**The target of 1.1 s for the p99 is missed.** It holds roughly for a crowd that is already there.

## Making room for new clients

A node cannot know whether a request or a retransmitted chunk is in transit. So any timeout either loses some, or leaves steady readers connected forever. The client knows, so the node sends `CloseRequest`, and the client finishes its requests and closes. The lab's simulated client does the same.

| Each on top of the one before | Seeds | Later rounds | Violations in a run | p99 of reads |
|---|---|---|---|---|
| The protected minute | 601 | 1.10 to 1.16 | 1 | 1.0 |
| `CloseRequest` instead, none early in a round, and a forced close after 1 s | 601, 8101 | 1.13 to 2.02 | 1 and 19 | 1.8 to 2.0 |
| A forced close after 10 s under high load | Also 9201, 9202 | 1.11 to 2.96 | 0 to 7 | 1.9 to 3.3 |
| One replacement per 192 KiB of uplink, and busy clients are asked only after a refusal | The same | 1.09 to 1.33, once 1.74 | 0 | 0.8 to 1.1 |

The last is in use, and the scenario's p99 is 1.9 to 2.4 s. A loaded node replaces 2 clients a second at 3 Mbit/s.

## What was not kept

Two to four seeds each.

| Change | Result |
|---|---|
| Subtracting 1, 1.125 or 1.4 times the refused rate | Later rounds up to 1.47, 1.34 and 1.36 s. With 1.25 it was 1.36 in that build, and mostly 1.1. |
| No hedges while dials are refused | No gain. |
| A limit of 96 clients | Later rounds take 1.4 to 4.0 s, and over 500 reads time out. |
| A limit of 16, or of 1 | p99 1.5 and 1.3 to 1.6 s, but single later rounds of up to 3.1 s, 15% fewer answers, and one address could exclude all others. |
| Admitting only 1 or 6 further clients during a round | p99 1.34 to 1.47 s. Round 2 then takes up to 2.2 s, reads have a p99 of 2.1 s, and some are lost. |
| Clients repeat packets after 1 or 2 s instead of 0.3 s, or never | p99 1.7 to 1.9 s. Up to three reads are lost, and flooded downlinks need the repeats. |

The fifth row's gain is mostly the model's. It refuses a dial at its first packet, but the transport learns only from TLS whether a peer is a member.
A real refusal received 2,596 bytes in a test, as much as an admitted handshake of the model. To refuse earlier, by address, would also turn away members behind NAT.

## Wrong guesses

- The uplink seemed to be the limit, and the unanswered reads seemed to be timeouts. Nearly all were requests that crossed an eviction.
- Lowering the downlink alone seemed enough. With the evictions, later rounds still took up to 2.8 s.
