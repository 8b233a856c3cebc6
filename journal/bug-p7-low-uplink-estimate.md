# P7: an uplink estimate far too low after a partial partition (not reproduced)

A model listed it from this journal: the fix in [outages-and-pacing.md](outages-and-pacing.md) covers only a node that loses all its peers.

I cut off an unmeasured full-custody node on 125 Mbit/s for 8 s, together with 1, 3 or 8 of its 24 members, in four seeds each. In 9 of 12 runs its assumed 25 Mbit/s fell within 20 s of the partition's end, at worst to 7.8 Mbit/s. That is above the rate at which a node is shaped, which had caused the outage. I changed nothing. The low first probes in `scenarios/asymmetric.toml` were not examined.

`TestPartialPartitionDoesNotMakeAnUnmeasuredUplinkCongested` reports a fall below a quarter as a known bug.
