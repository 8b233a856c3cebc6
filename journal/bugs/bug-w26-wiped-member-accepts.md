# W26: a wiped member accepted with too few columns

**Found by** a model that read the journal; a model tester showed it on real processes (`history/known13_wiped_member_accepts.py`).

**How it showed.** A member that advertised 24 columns was wiped, and reached only a node that had missed the rise. It accepted a round with 8.

**Cause.** A verdict did not wait for the record check. The new test found a second cause: a stored sampling pinned the low count, so the round was accepted with 8 columns even after the recovery.

**Fix.** A node that starts with an empty or copied store accepts nothing until its record check succeeds. It recognizes a copy as [a voter does](bug-w4-restored-voters.md), and remembers the state across restarts. The recovered count is then the least that any pending round may use.

**Cost.** A new or restored node's first verdict waits for most of its sample, normally 8 members. Full-custody nodes do not wait. Making every start wait would also cover snapshots of a volume. It was not done, because an intact member could then accept no sealed round while most members are out of reach.
In one simulated run of `restart-churn` with 256 members, the commit with this fix and those of W25, W27 and H25 raised the p99 of acceptance from 0.82 to 0.85 s.
After it, 188 ordinary seeds had no violation. One of 32 slow-link seeds (1640023) stored a round late, as it did before these changes.

**Test.** `TestWipedMemberAcceptsOnlyWithItsAdvertisedColumns`.

**Check by another model.** The argument against waiting at every start holds only for a wait without an alternative: a network can go on while most of one member's sample is gone for good. Every start of an ordinary member now waits until the record check succeeds or two consecutive rounds arrive live. That covers a snapshot that starts among stale nodes, and `TestMemberFromASnapshotAcceptsOnlyWithItsAdvertisedColumns` now passes.
It costs a restarted member's first verdicts the time of the check. While no rounds are released and most members are down, its sampled rounds stay `pending`, and `members_down` says why. `TestRestartedMemberAcceptsLiveRoundsWhileMostMembersAreDown` shows that it accepts again with the next rounds.

## Live rounds without the record

A member from a snapshot still accepted with the old count if live rounds reached it while no node with the newer record did. That needs a quorum of voters outside the nodes that stored the rise, so a committee that is smaller than the registry.

**Fix.** A rise now also waits until the voters without its record, and the member itself, are no quorum, in the registry's committee and in the acting one. Every sealed round then has a running voter with the record, which spreads it.

**Cost.** A rise dials up to 255 more members, and replies `not_ready` while half of the voters are out of reach. A voter counts itself among them, so its rise fails with 2 of 5 voters down.

**Test.** `TestMemberFromASnapshotAcceptsLiveRoundsOnlyWithItsAdvertisedColumns` now uses an elected publisher and a committee of three, and fails without the fix.

## Unsealed live rounds

A model tester restored only the member, and let it reach a publisher without a quorum. That publisher's rounds arrived live, which ended the wait, and the member accepted earlier sealed rounds with 16 of its 48 columns.

**Fix.** The wait ends only once a live round, or a later one of its term, is sealed. Terms from before seals keep the old rule.

**Cost.** A restarted member whose sample is mostly down accepts nothing, old rounds included, until the network seals a round.

**Test.** `TestUnsealedLiveRoundsLetNoMemberFromASnapshotAccept` fails without the fix.

## A seal that overtakes the record

The record reaches the member by reconciliation, and not with the seal. With the voters' summaries delayed in a simulation, a member accepted four rounds with 8 of its 24 columns.

**Fix.** After the live seal, the member also waits until a quorum of voters has shown its copy of the record, and until it has applied a newer one. The voters without the record are no quorum, so one of those has it. The member dials the voters only while its record check is still open after that seal, so an ordinary start makes no further connection.

**Cost.** A restarted member that lacks a majority of its sample needs up to 153 more handshakes before its first verdict. If it reaches neither that majority nor a quorum of voters, its rounds stay `pending`, and `members_down` says why.

**Test.** `TestSealThatOvertakesTheRecordLetsNoMemberFromASnapshotAccept` fails without the fix.

**Earlier publishers.** A model tester showed that under a publisher of 0c6ec55, with half of the voters down, a restarted member then reported `unavailable`. Terms from before seals keep the old rule again (`TestRestartedMemberAcceptsLiveRoundsOfATermWithoutSealsWhileMostVotersAreDown`).
A publisher of 81e0f60 seals without a quorum. There the member stays `pending` until most of its sample or a quorum of voters answers, as promise 1 allows.

## What remains

If those voters return from snapshots too, no running node has the record. `TestMemberAndVotersFromSnapshotsKeepARise` restarts the same nodes from snapshots taken at the same point, once with a rise after it and once without.
Without the rise, promise 1 requires the member to accept with 8 columns, since the network seals rounds and the other members may never return. With it, the member must not. No input differs, so no rule satisfies both, and the test is expected to fail.
A second model checked this argument, and found that it holds.
A model tester found that one such voter from a snapshot is enough, if the others with the record are cut off.

## Narrowed

[A wider overlap and a quorum of readmitted voters](../decisions/custody-rise-overlap.md) remove the triggers that were not impossible.

What remains is a limit of the threat model in `docs/promises.md`, and no longer a known issue.
