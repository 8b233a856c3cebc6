# Test of receipts, custody rises, checkpoint revisions and address proofs

A model that wrote none of this code read it against the promises, and then tried single faults. The host's load was 40 to 95 on 32 cores. Real processes used `sha256` and rounds of 1 or 2 s, with one run per case.

## Finds

S55, W140, W141, H90, H91, H92, P60 and P61 each have a file, and a test that failed before the fix.

## What held

| Trial | Result |
|---|---|
| Real processes, 9 to 19 nodes, under load. One member misses a history of failovers, added and removed members, both key rotations, a reseat and a replaced committee. Another is wiped. | With a publisher up, both accept every round within 4 s. |
| The same with a history from each of 0.2.0 to 0.5.0, and for 6 members that gain a full-custody node | The same. |
| The same while all publishers are down (the present version, 0.2.0, 0.3.0 and 0.5.0) | Certified rounds are accepted. The others, one per failover and all of 0.2.0, wait until a publisher is back. |
| Simulator: 14 random kills, restarts, failovers, additions, removals and one wipe, each within 400 ms of a release | No sampled and sealed round stays pending: 60 seeds before the fixes and 120 after, with 3 to 30 members, and 3 with over 250. This found nothing that reading had not. |
| Simulator: verdicts for 600 rounds without certificates | 10 members at once need under 60 s. One with a 2 Mbit/s downlink needs 4 minutes and accepts hardly any before the end, since all searches first take two turns at nodes without a set. |
| Real processes: a rise to 40 columns, then 5 to 8 of 11 voters wiped or restored, and started before the intact ones. In two runs those reach only the publisher at first. | No definitive refusal and no smaller confirmed set. With most voters wiped, `network launch` is needed, as documented. |
| A new full-custody node starts while 5 of 11 voters are down. | It serves and advertises all columns. Its registration needed the voters back. |
| Full-cone and address-restricted NAT, with 0, 8 and 20% loss at two relays and the full-cone node, for 270 s | After the first 10 s no reachability changes, and one relay is replaced once. When the full-cone NAT starts to filter, its node is `relayed` within 13 to 31 s. |

Only read: two silent first senders of a header, which cost the first attempt's timeout, and the estimate of unscanned columns.
Not tried: 0.5.0 on the same schedules, and over 255 real processes.

## Review of the changed tests

- The checker sets no deadline while all voters cover 64 columns and the healthy ones do not. The claim holds: a member that gets a quorum's receipts for under 64 columns sees exactly what a publisher shows that has released 63. It is a loss of availability against 0.5.0, and follows from the design.
- The renamed witness tests keep their schedules and limits, and the deleted ones tested the deleted mechanism. The dropped `pending` step concerned a certified round.
- The custody tests lost only cases about peers of earlier releases. P6's test is as strict as before.

## Left as it is

- A member whose checkpoint is the first of the newest term does not ask for a later one. If a retired committee certified a round after that checkpoint's, the member may wait until it next holds a certificate, about 16 rounds. This was only read.
- `status` names no problem for an old round that awaits receipts once a later one is accepted.
- `TestVerificationClosesOnlyTheSessionWhoseMTUFell` failed once under load, and in none of 80 further runs with and without H91's fix. Its socket returns no error, so that fix is not involved. The cause was not found.
