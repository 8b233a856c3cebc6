# P501: a read failed although the network and the archive had the entry

The record check found this on real processes, in 1 of 2,650 reads of a run. No release had it.

**Trigger.** For a minute after the archive has replaced the network, a reader tries the archive first. It lacks a new entry, so the read goes to the network, which stalls for a second while members are paused. The archiver stores the entry meanwhile. The read failed with `unavailable`.

**Cause.** The hedge found the entry in the archive and canceled the network's read. The transfer then reported the archive's earlier error, without reading it again.

**Fix.** After any failure of the network but `expired`, which is immediate, the transfer reads the archive again.

**Test.** `TestArchiveThatFailedFirstIsReadAgainAfterTheNetworkStalls` failed before the fix.
