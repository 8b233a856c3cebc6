# P8: a publisher that could only send delayed the failover

**Found by** a model tester (`stress/one_way_cut_delays_failover.py`).

**How it showed.** With the active publisher's inbound UDP dropped, the takeover took 33 to 93 s against a limit of 36 s.

**Cause.** Heartbeats renewed the lease while a quorum counted as connected. That lasts until pings time out, and a node that is short of CPU time extends it.

**Fix.** A heartbeat asks for a reply if the voter has sent nothing for a heartbeat period, which is 5 s by default. A voter that leaves it unanswered for another period no longer counts. The lease then ends at most 25 s after the cut.
Counting only the voters heard within a lease, as the report proposed, gives 30 s. It would also depose a publisher whose first round is slow, because voters send nothing between rounds.

**Cost.** By calculation, one or two more replies of about 200 bytes per voter and round. The messages are unchanged. Late replies cause a failover only if most voters miss three heartbeats in a row.

**Test.** `TestStandbyReplacesAPublisherThatOnlySends`.
