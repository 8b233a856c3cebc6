# P750: busy hubs are taken for failed

**Fixed.** A model found it in [a run with 2,100 real members](../runs/overloaded-hubs.md), in which an interval of 2 s carried less data than one of 4 s.

**Cause.** The publisher gave a hub 70 to 130 ms to answer, however busy all hubs were. It reported live hubs as failed, and excluded them after a second report or after complaints. The others and the publisher got their work and their members' connections.
A hub that was short of CPU time also lowered its estimate of its downlink, from 138 to 7 Mbit/s.

**Fix.** [The publisher's timeouts follow the delays of most hubs](../decisions/busy-hubs.md), and it records no faults while they are busy. A hub ignores an overflow of its downlink for 2 s after its own stall.

**Cost.** For up to 100 s after most hubs have answered late, the publisher reports a failed hub up to 2 s later, and excludes none that withholds. A lossy or congested link of the publisher can have the same effect. Members still repair those rounds themselves.

**Tests.** `TestBusyHubsAreNotReportedButAFailedOneIs`, `TestComplaintsExcludeHubsOnlyOnceTheyAnswerPromptly` and `TestLossesAfterAStallDoNotLowerTheDownlinkOfAHub` fail without the fix.
