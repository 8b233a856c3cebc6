# The last wrong answers of the sweep

## The problem

At 875f754, about one ordinary schedule in 400 failed. Six failures among 5,792 seeds read as lost data or as wrong answers, and the [fifth promise check](fifth-promise-check.md) had left one finding open.
Each seed was traced on that commit, in simulation, with 48 to 96 members at scale 8. **One was a product fault, and five were errors of the lab.** No data was lost in any.

| Seed | Report | Cause | Kind |
|---|---|---|---|
| 80191 | An advertisement shrank from 24 to 8. | A joiner confirmed a rise before it could sign a record. | Product |
| 80477 | Acknowledged data is lost. | The round was released 0.13 s after the final inventories. | Lab |
| 100008, 103842 | `backfilling` for a served column | The reply was in flight, for 7 and 20 ms, when its sender's disk was replaced. | Lab |
| 103435 | An accepted round is lost. | A withholding publisher was the only custodian of a column, and counted as up. | Lab |
| 103175 | No round was accepted. | 40% of the members were killed for good and 15% were hostile, so no seal was possible. | Lab |

## A rise that only the disk knew

The first guess was that the wiped nodes of the partition had confirmed each other's empty records. But no node ever had a record of this member.
It had dialed three bootstrap nodes, and two of them were cut off a second later. It asked one of those for the registry, with the 15 s timeout that a busy bootstrap node needs,
while the third sent it a summary several times a second. It was still provisional when its operator raised the count, and when its disk was wiped 12 s later.

- **A joiner leaves a source that is silent for 3 s if another one is alive.** In the test, with 300 records and 35 ms links, the join takes 3.3 s of virtual time instead of over 15 s.
  The long timeout stays when all sources are silent, since that is what an overloaded start looks like.
- **A rise waits until the node can sign a record.** The first change alone would pass the seed, but a joiner that reaches nobody would still confirm a rise.

The lab already excuses a rise of which no copy remains, and could have excused this one too. That was rejected, because a node knows that it is provisional and can avoid the fault.
Confirming a rise only after other members have stored the record would also cover a rise inside a partition. It needs an acknowledgement for records, and was not built.

Two later seeds, at 9778228, showed other ways for a joiner to stay alone. In 121593, both of its peers were cut off, but counted as reachable for 18 s, so it dialed only one node every 2 s.
A peer that leaves a poll unanswered for 3 s no longer counts. In 121854, it dialed nobody for 6 s around the end of a partition, because of dial backoffs. An isolated node now ends one backoff whenever it has nobody to dial, unless a bootstrap node serves over 16 members.

## Rounds that `audit` called undecided

Only the holders of a round store its certificate and its proof. With 9 of 40 members up, all holders of the newest rounds can be down.

| Option | Result |
|---|---|
| Send every proof to every member | 25 KB more for each member and round at 255 seats, computed. Not built. |
| Ask the voters for the checkpoints that they signed | At 6,000 members only 4% are voters, and a signed checkpoint may never commit. Not built. |
| Ask live members for the round's seal | Chosen. Every member already stores it, and every acknowledged round has one. |

A seal is also the right criterion, because promise 5 starts with acceptance. A member adds the seal to a reply without a certificate, so no new message is needed.
A round stays undecided only if none of 32 live members has its seal.

## A seal behind the scrub

In seed 1,201,894 of a later sweep (f8b250f), a publisher never accepted a round that it had sealed itself. Its disk took 500 ms for each access.
The history showed the seal being written twice a second, so the first guess was a flood of writes. The durations of the jobs showed the cause:
the scrub read a whole round in one job, for 64 s or more, on the only background worker. That worker also stores backfilled columns and late seals, and verifies records.

The scrub now has a worker of its own. The 48 repeated writes were retries that had queued behind it, and a seal is no longer queued twice.

## A list with two records

In seed 1,300,754 at 4bc9d6f, `list` failed with "no node supplied a committed checkpoint", 34 s after an acknowledgement. A node that had just been wiped answered first, with two records.
The client asked another, but gave up after 2 s, because a round was filling every uplink. It then had nobody to ask for the proof.
It now waits for half of its timeout. That delays only a network in which most members have never started and the other bootstrap nodes are silent.

## A sealed round that a custodian never heard of

In seed 1,300,727 at 3eda20d, a superseded round was sealed and accepted, and one healthy custodian never stored it. Seed 1,300,044 had the same symptom.
Members compare only their chains, so nothing repaired a missed header that is not on the chain.

A node now pushes a recent header of an ended term to six random members when it stores that round's seal. A custodian is then missed with a probability of about 0.3%, computed for equal connectivity.
Relaying every superseded header was rejected, because all members would download rounds that nobody accepts.

## The errors of the lab

**Inventories.** The suspected cause of 80477, a mix-up of two variants, was wrong. A standby took over just after the inventories, and acknowledged a round during the final reads.
Skipping such acknowledgements would have left them unchecked. The simulation instead repeats its ending until it covers every reference.
With only that change, the same run has the round in the inventories, and a new client fetches the submission.
Seed 1,100,699, with slow links, had the same cause for a superseded round that was first accepted then, so acceptances repeat the ending too.

**Replies in flight.** A reply shows that a node had a column at some time between the request and the reply. The checker took the later time, and so credited the new disk with it.

**Reduced durability.** A rule from before seals required 64 columns on ordinary members whenever a publisher accepts. A seal of reduced durability is defined by having fewer,
and the liveness rule demands that seal. The rule that counts each column's custodians at the first acceptance still covers these rounds.

**No acceptance.** The guard against vacuous runs now also knows that no round can be accepted once most custodians are gone for good, as promise 1 says.

**A first process of 10 ms.** In seed 100706, a joiner lost power before its first fsync, and was expected to sample a round from before its next start.
An empty disk cannot say that, so such an end now counts as a wipe.

**A seal with 63 columns.** In seed 1,400,307 at 9778228, the publisher counted 67 held columns and the checker 63. The two tallies differed by two members whose stake had risen a minute earlier.
They advertised and had stored the added columns. The checker left them out, because a partition had followed the rise, so they need not have known of it. It now counts a rise whose columns the node has all committed.

**No round for 72 s.** In seed 140423 at 70b92ff, a term began while the publisher's clock was 30 days behind. The earliest release time, which only the lab sets, was compared with that clock.
The publisher now converts it to the monotonic clock once.

**No certificate.** In seed 141651, 48 of 98 voters had intact stores and two were down, so those with empty stores [could not vote yet](../../docs/protocol.md#terms).
The checker took them for recovered, because a certificate followed their start. But the publisher had been paused throughout, and formed it from earlier receipts as it resumed.
