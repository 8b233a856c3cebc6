# H20: lost segmented writes stalled a publisher

A model tester found it with a filter that drops every segmented UDP write (GSO). Small packets kept the sessions alive, but a submission of 1 MB was not acknowledged in 20 s.

**Cause.** Both send paths stopped segmenting only after an error from the kernel, and they segmented their retransmissions too.

**Fix.** Each datagram session follows one segmented write at a time. If acknowledgments show two in a row as lost whole, it writes single packets for 10 minutes. An outage or a full queue can look the same, which only costs system calls. quic-go does not expose which packets were lost, so its segmented writes are always split.

**Cost.** QUIC makes one system call per packet. That concerns reads, backfill and `COLONNADE_LIVE_TRANSPORT=quic`, but not new rounds by default.

**Test.** `TestLostSegmentedWritesAreReplacedBySinglePackets` covers both paths. Before the fix, 121 further writes were lost. `TestDeliveredSegmentedWritesContinue` guards the normal case.
