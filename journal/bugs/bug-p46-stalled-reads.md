# P46: stalled reads added memory and delayed other reads

**Found by** a model tester's record check, on real processes.

**How it showed.** Sixty clients that stopped reading from a member's API added about 300 MB to its memory, whereas the manual states buffers of about 40 MB. Another read of 12 MB then took 20 to 33 s on saturated cores, and 1 to 8 s otherwise.

**Cause.** The reader kept its limit: a heap profile showed 20 to 24 MB of payloads. There were two other causes.

- Linux let each socket queue 4 MB, so the node downloaded and verified 240 MB that no client read. The kernel held those bytes. Their garbage also filled the collector's reserve of 256 MB, which the tester's members had because they kept 64 columns.
- Slow consumers took the rows for small parts as well as the shared budget. Each other read then needed a round trip for every row.

**Fix.** A download's socket queues 128 KiB of unsent data (`TCP_NOTSENT_LOWAT`, on Linux only). Once the shared budget is taken, a large download gets parts of four rows only after it has written four rows, and while it has waited longer for the network than for its consumer.

The socket's limit alone would disconnect a paused client whose response used to fit the buffer. It is therefore removed before the last attempt of a write, if at most 4 MB remain.

The table is for a read of 12 MB beside 60 clients at 0 or 30 kB/s, on real processes with `sha256`, on loopback and three cores, at a host load of 120 to 200. Each cell has two to four runs, which did not alternate.

| | Before | After |
|---|---|---|
| Bytes in sockets | 231–237 MiB | 9–10 MiB |
| Read at a member with 8 columns | 9.8–12.6 s | 1.2–1.4 s |
| Its resident size | 64–66 MiB | 64–67 MiB |
| Read at a member with 64 columns | 1.6–2.2 s | 0.2–0.8 s |
| Its resident size | 324–344 MiB | 106–163 MiB |

Without other clients, the read takes 0.1 to 0.3 s. Twenty-four clients also read 0.9, 3.5 or 12 MB, at first at 0 to 20 kB/s for up to 100 s. The same 20 completed with both builds, and the other four met the stall timeout.

**Cost and limits.** A slow client of a response below 4 MB counts toward the API's 256 reads until it has nearly finished. A client that pauses within the last 4 MB still gets those into its socket, after 27 s. A node with 64 columns can fill the collector's reserve under any heavy reading, which its 500 MB include.

**Tests.** `TestNodeDownloadsLittleForClientsThatDoNotRead` fails without the socket's limit, `TestLimitedSendQueueDisconnectsOnlyAClientWhoseResponseExceedsTheSendBuffer` without its removal, and `TestBlockedConsumersLeaveLargerPartsToAFastOne` without the rule for parts.
`TestStalledClientOfASmallResponseKeepsLittleInItsSocket` is the expected failure for the last 4 MB.
