# W707: stale nodes ended a list early

Three model testers showed this: behind a partition, and at a gateway that reached every node while four of nine lagged. The last page was empty with status 200, and `list` exited with 0, although an acknowledged entry was missing.

**Cause.** The search for a checkpoint ended once it decided the newest header of three nodes. Nothing showed that those were current.

**Fix.** The end of a list, and `/v1/rounds/latest`, call `Reader.ConfirmCheckpoint`, which needs one of two kinds of evidence that arrive after the call has started.

- A publisher names its term only while a quorum has renewed its lease. Voters now echo the send time of each heartbeat (`LeaseRenewal`), and the publisher relies on 90% of the lease from that time.
- Otherwise half of the voters, with intact votes, name the position of their last vote. That set includes a voter of every quorum. If it has voted beyond the known checkpoint, half of the holders of those rounds must answer too. A voter that has granted a later term of another committee does not count.

Without evidence, the proven entries are delivered, and `unavailable` replaces the empty page. Followers and fetches never end a list, so they need none.

**What was tried.** The publisher's existing bound for unknown tokens follows the releases, and lapses for a sixth of each interval. Clients would then have dialed 128 voters in a healthy network. Building a proof from the voters' signatures would be exact for a checkpoint whose publisher died before it spread the proof, but voters would then sign outside their term.

**Cost.** A last page takes one more round trip, to the publisher. While that is unreachable, it takes up to 1 s more, and dials at least half of the voters. With neither, a list can no longer end successfully, although its data is intact. Each voter sends one message of about 12 bytes for each heartbeat.

**A second process, and wiped voters.** For 1.25 intervals after it was cut off, a publisher could confirm wrongly if a second process with its identity was elected, because voters took that for a restart. A publisher now stores its last term with a state ID, and names it in its next claim if the file is the original. Otherwise the voters wait for the lease. So the first acknowledgement of a moved, restored or wiped publisher takes up to 1.25 intervals from the last heartbeat, and that after an ordinary restart no longer than before (`TestSecondProcessOfAPublisherWaitsForTheLeaseOfTheFirst`).
At first the wait also delayed the term's start, and with it the seals, so `TestPublisherWithAnEmptyDiskSealsRoundsThatItNeverSampled` failed. During a lease, voters now vote for what decides no more than their proof, which the former process has too.
A wiped voter had forgotten the lease. It now [votes only after half of the others](../decisions/dated-recoveries.md), of which one has renewed the lease and waits for it (`TestWipedVotersDoNotShortenALease`).

**Limits.** The publisher's reply is one node's word, so the holder of the publisher key can still delay the end of a list for a client whose other sources are stale too. Signed renewals would cost each client 128 signatures for a last page, and would have to cover its nonce. `TestPublisherKeyAloneEndsNoList` is expected to fail.
A second process on a snapshot of the running publisher's volume has the same inputs as a restart. Only a wait of 1.25 intervals at every restart would cover it. `TestPublisherOnASnapshotWaitsForTheLeaseOfTheOriginal` is expected to fail.

**A claim during a lease.** Only the poll checked leases, so a standby that was delayed before its claim could commit while the former publisher still confirmed lists. A voter now grants such a claim, but votes only once the lease has ended. That applies if it has a vote, a proof or a header of the leased term. Refusing the grant was rejected on paper: two candidates that split the voters would block each other for a lease. An ordinary failover waits no longer, because its poll has found the leases ended. `TestVoterVotesForNoSuccessorDuringALease` fails without this.

**A restart during that wait.** A model tester restarted the voters after they had granted the copy's term, and they voted at once, because the wait was only in memory. The vote now stores what remains of it. `TestWaitForTheLeaseOfAnEarlierProcessOutlastsARestartOfTheVoters` fails without that.

**Leases that ended early.** A model tester of this fix restarted the voters behind a partition. They had kept the lease only in memory, and elected the standby while the former publisher still confirmed an old list. A voter that starts with a grant now assumes a full lease, and an update no longer ends one. So after a power cut or an update, a standby waits up to 1.25 intervals for the former publisher. `TestLeaseOutlastsARestartAndAnUpdate` fails without either change. Another tester then shortened the interval before that restart, so the assumed lease now has the length of its own configuration.

**Tests.** `TestOnlyAConfirmedCheckpointEndsAList`, the tests in `reader/checkpoint_confirmation_test.go`, and `TestLeaseLastsBetweenRoundsAndEndsBeforeAStandbyTakesOver`. The reproducer `a18_b17_stale_side.py` took a short page for the end of a list, and now follows its cursor.
