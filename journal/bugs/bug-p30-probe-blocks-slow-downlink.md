# P30: a probe blocked the slow downlink of a node with a fast uplink

**Found by** a model, when an unrelated change shifted the random numbers of `TestFullCustodyNodeOnASlowLinkDoesNotRebuildAHealthyRound`.
With 1 Gbit/s up, 800 kbit/s down and a 4 s queue, the node accepted a round late, by up to a minute, in 29 of 100 seeds before that change and in 39 after it.

**Cause.** A downlink that seems far slower than the uplink gets a probe sized for half of the uplink. Here that was 2.7 MB, or 27 s of the real link, and it was repeated.

**Fix.** That probe takes at most a second at the measured rate. A link that is really faster does not fill, and the next probe grows. None of the 100 seeds is late now.

**Test.** `TestProbesDoNotBlockTheSlowDownlinkOfAHubWithAFastUplink` runs 16 of those seeds.

The same shift failed `TestTemporaryCustodyEndsOnceTheCustodiansAreBack`, which had passed by the phase of a timer: needless temporary custody lasted until the next maintenance, for up to 6 s. A new request now makes that maintenance due.
