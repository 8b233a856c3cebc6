# Retries of seals, receipts and certificates under load

This amends `seals.md`, `receipts.md` and `certificate-distribution.md`. [The run](../runs/control-traffic.md) has the figures.

## The problem

In a field run with 2,100 members, the hosts stayed 90% busy with nearly empty rounds. In 10 s a deposed publisher received 11.5 MB of seal polls and sent 16 MB of certificates. Every retry assumed that a missing answer was lost, and each new round or seal ended the backoffs.

## What changed

The first retry of a healthy round keeps its time. Later ones need a reason to expect another result.

| Retry | Rule | Cost |
|---|---|---|
| Seal poll | A new round ends the backoff only if the previous one has its seal. Delays grow by four times the queueing delay. A member with a hub asks the publisher in one poll of 12. A node reads nothing for a seal that it awaits itself. | The round after an unsealed one recovers a lost push in up to a quarter of a verdict timeout, instead of 0.25 s. |
| Attestation request | It names 2 rounds, or 4 for each seal since the last request, up to the old bound. It waits while answers arrive. Only a wholly sealed request ends the backoff. Rounds in closed gaps are left out. It goes to subscribers, hubs and voters, not to every peer. | A backlog needs two more requests to reach full speed. Among many rounds that cannot be sealed, the rotation is slower. |
| Receipt search | A hub asks the publisher once for all its members, for up to 16 rounds a second. A member with a hub leaves out the publishers and dials nobody for three attempts, and asks for no certificate in them while a path of the set is intact. An attempt waits twice the measured latency of replies. | If a member's hubs ignore it, it reaches a publisher after 7 to 16 s instead of 1 to 7 s (computed). |
| Certificate push | A stall is a third of the time that the round has needed so far, between 0.5 s and a quarter of a verdict timeout, and doubles with each repetition. | After a slow round, dead holders delay the acknowledgement by up to 3 s instead of 0.5 s. |
| Request for receipts | A round is named again after half its age, up to a verdict timeout, or when a voter connects. | A voter that stays connected and misses its own offer is asked up to 12 s later. |

`reference` with 1,000 members and `mass-failure` have the same waits and acknowledgement times as before, to the millisecond.

## Rejected

- **Keeping verified attestations at the relays,** so that a repeat needs no signature check. A hub checks about 150 for each round of a request, which at two rounds in 3 s is 0.7% of a core (computed).
- **Naming the missing signers in a request.** A bitmap needs equal directories, and five flooded copies of it cost a member more than its answer.
- **Polls that name fewer rounds.** A poll has at most 1.3 KB, and its cost is the packet and the read job.
- **Larger requests among 6,000 members.** Four rounds already seal 18 a second.
- **Changing the recounts.** They run only while a submitter waits, at most once in half an interval, and now use the same cheaper flood. They were not measured.

## Wrong guesses

- I expected the attestation floods to matter most. With those changes alone the slow network stayed down, and it recovered with the receipt searches' alone.
- My first version counted a round with enough attestations as a success. In an outage, hubs and the publisher suffice for a reduced seal that lacks only the quorum, so the requests stayed large.
- Moving a sampled round in a closed gap to the backlog made its node ignore a pushed seal, which an existing test found. It stays in the queue, and is only requested less often.

## What remains

A member that returns still downloads about 1.3 sets and 0.7 certificates for each uncertified round with rows, where one would do. A proposal is still repeated to the voters at a fixed period.
