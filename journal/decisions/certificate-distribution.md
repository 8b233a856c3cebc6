# Distributing certificates and proofs

**Problem.** Before an acknowledgement, most custodians of one column must store the certificate (25 KB) and the checkpoint's proof (21 KB), or promise 6 fails. The publisher dialed 63% of them after the quorum and sent both copies itself. That cost 0.17 s, and 12.8 MB a round at 6,000 members, growing with the network.

All figures are simulated `reference` at scale 1 with default flags and seed 1, one run each.

| Change | Members | Certificate durable, s | Acknowledgement, s | p99, s | Publisher's upload, MB |
|---|---|---|---|---|---|
| Before | 1,000 | 0.83 | 1.035 | 0.727 | 19.6 |
| Dial at the release | 1,000 | 0.66 | 0.861 | 0.739 | 22.0 (three rounds instead of four) |
| Dial half an interval before it | 1,000 | 0.66 | 0.860 | 0.730 | 21.0 |
| Before | 6,000 | 0.90 | not measured | 0.739 | 32.8 |
| Also √n forwarders | 6,000 | 0.77 | 1.031 | 0.739 | 20.1, with 1.7 MB of copies and about 5 of link probes |

**A wrong guess.** I expected 40 handshakes at the release to be free, since members' downlinks are idle then. They cost the median member 6 ms. The remaining 3 ms at p99 are the certificate's bytes, which now reach 6% of the members before their samples end.

**Choice.** The publisher plans routes. It sends up to 128 copies itself if that takes less than a hop, and otherwise names √n forwarders with their receivers. Confirmations that pass a forwarder are signed. The old direct pushes remain as the fallback after a stall, so no forwarder is trusted. The routes need no tree, and work without hubs, because about 16 holders of any round are voters and so connected to the publisher.

**Rejected.**
- *One distribution after the votes, to a column that is fixed for the term* (the prototype's 0.77 s). Its proposal leaves before the certificate is durable. If the publisher and the hubs die then, a successor commits the round and acknowledges a retry whose certificate no longer exists. The prototype avoided that by sending a 202-byte aggregate with each proposal; 255 Ed25519 certificates are 6.4 MB. A fixed column also needs a second rule for who keeps old certificates.
- *Votes in parallel with the certificate's distribution* has the same hole, unless successors certify old rounds again.

**The limit.** Three round trips follow the quorum of receipts (0.50 s): the certificate takes 154 ms, since it queues behind chunks at both ends, the votes 95, and the proof 108. Leaving the committee and the public keys out of the pushes would save about 20 ms (estimated).

The simulator now charges holders for verifying the 128 signatures, which it did not before.

**A side effect.** The earlier certificate moved the checkpoint's proposal to about 0.67 s, just before the voters' last chunk. Their vote, with three fsyncs, then held the one commit worker, and the time after the last chunk rose from 8 to 19 ms at p99. I first blamed the larger verification batches, wrongly. Votes now have their own worker, which lowers p99 at 1,000 members from 0.707 to 0.702 s. The simulator lets the two fsyncs overlap fully, as an SSD nearly does.
