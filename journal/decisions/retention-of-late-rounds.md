# Gaps close, and the upgrade trusts only uptime

This supersedes the hazards "The upgrade" and "A round that is given up" of `retention-floor.md`. A model that had not written the floor checked the arguments of S53 and S54. Neither shows that its bug cannot be fixed.

## S54: a round in an old gap

The bug file shows that *release times* give no rule, and that holds. Its claim that a refusal by age only bounds the loss does not: the floor can wait for as long as the refusal does. The trigger needs no hostile publisher either. An honest one that returns days later with the only copy of a given-up round has the same effect (read, not run).

| Option | Result |
|---|---|
| Each node keeps a late round for a window from its storage | Not built. `expired`, serving, backfill and the store's segments all rest on one floor, and a joiner cannot tell a late round from an old one. |
| Members refuse a given-up round above some age | Not built. A member's ages are lower bounds, so a stale one would accept, and one that was down would refuse what all others accepted. |
| Voters refuse by age, and the floor has slack | Not built. Marks end at one window, and the leader knows only the committed ones. |
| **A gap closes k rounds after its end, and expires with that round** | Built. It needs no clock, state or format change, and a stall extends the grace by itself. |

A voter signs for a round in a gap only while it has no proof of round `Last + k`, so its age for that round starts after it signed. Every quorum that raises the marks includes such a voter. So the floor enters the gap at least a window after a quorum has stored the round.
A voter that has accepted the round keeps signing, which by induction adds no round and serves the members that were down. The leader applies the same rule to seals, because publishers and small networks accept without receipts.
A second header under a counted number had the same flaw, and gets no receipts now.

`k` is 1/64 of the window (6.75 hours by default), so a gap costs 1.6% of the disk for a while. Its minimum of 64 rounds keeps ordinary stalls within the grace in short windows.

What remains:

- A given-up round that is first stored after its gap has closed stays `pending`. Promise 5 wins over the liveness of promise 1 here. The round was never acknowledged, and its data is published again. The lab's checker does not know gaps, and would report such a round.
- If most voters are replaced or wiped after a gap has closed, a member that has not yet accepted its round cannot.
- The window runs from storage by a quorum, and not from the first verdict. A publisher can withhold the seal of any stored round for days. A member that then gets it has the inputs of one that was down while the others accepted, which must accept.
- Where members rely on the seal alone, because the voters cover under 64 columns, a hostile publisher can forge it as before.

## S53: fast clocks at the upgrade

The bug file is right that no stored wall time or count can prove an age. But it names the fix itself, and rejects it only for its disk.
The upgrade now reads only the uptimes in `round-ages`, which 0.5.0 measured monotonically. A step dates the round that it names and the earlier ones. 0.5.0 applied it to the *later* ones, which a node that was up but cut off may have stored much later.

Stores of 0.4.0 or earlier have no uptime, and their rounds start at age 0. Keeping the wall times for those would have been as safe as those releases, and would have left the loss open. The cost is a second window of disk, once, and the changelog says how to avoid it. Rounds that the lab preloads have no uptime either.

## Checks

Three deliberate faults (no refusal, no hold of the floor, no exception for accepted rounds) each fail tests in `gap_test.go`.
In a sweep of seeds 5354000 to 5354029, two schedules had a member on a slow link miss the storage deadline. 5354002 does so without this change too. 5354010 does not, but with the old upgrade code alone restored its report equals the earlier one byte for byte. So the gap rules play no part. Its three preloaded rounds are far from expiry, so the changed store reads at the start probably shift the schedule.
