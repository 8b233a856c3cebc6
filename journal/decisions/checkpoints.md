Superseded by [checkpoint-format-2](checkpoint-format-2.md) for mixed versions.

# Checkpoints

**Problem.** A round counted if its certificate existed somewhere, and readers inferred the opposite from silence. A paused leader that resumed certified a round that `list` had already skipped, in 12 of 12 trials on real processes.
A model also showed that one rolled-back or wiped voter forks the chain, and that new members with an empty publisher start a second one. `chown -R` made intact votes look restored.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Several proposals at once | Voters then need a field that names the committed round. It was added and removed again. | One at a time. The next proposal tells a voter that the last is committed, and covers every round that became ready meanwhile. |
| Which proofs to keep | One per round, 21 KB each with 255 seats | The newest, since it decides all earlier rounds. The store needs no new item. |
| Rounds that do not count | Ranges of numbers. A reader would need their headers, which a destroyed publisher may never have sent. | Each gap has the hash of the round before it, at 48 bytes. Beyond 4,096 gaps in two windows, the oldest rounds stop being listed. |
| A submission that spans rounds | Only the rounds with its fragments must count. That also needs the given-up headers. | All rounds from its first to its last. |
| When a term starts | At its election. With a change of committee this retracts entries in the model: the first header retires the old committee before the new one has the checkpoint. | After it has committed the inherited checkpoint. |
| When to give a round up | 32 rounds and 30 s, as before. A stalled round now holds back every namespace, which would last 6.4 minutes. | 30 s after a later round is ready. Readers no longer depend on the value. Its effect on slow links was not measured. |
| Carrying the first committee | Under the registry's digest. A default committee is the whole registry, so every certificate would grow and change its format. | A list of version 1 with its own signature, before the head. Only networks that begin with an empty registry get it, so older members can still read theirs. Stripping it only prevents a start. |
| The 2 s wait for silent voters | Deleting it | Kept, outside the safety argument. It still helps three voters, who tolerate no rollback. |

Dropping the store's change time has a cost. Any number of copied stores used to be recognized, though no rollback in place was. Now both count against the overlap: 1 of 4 to 7 voters, 3 of 20, 26 of 255.

The first checkpoint of an older network is the one decision that still rests on a search. It asks every possible holder of each unvouched round's certificate, and awaits silent ones for 4 s, or for two minutes while they are the majority.
Counting a round whose holders stay silent was rejected: if it had no certificate, its data was published again, and would be listed twice.
A header that 60 fetches do not find counts, so that `list` reports the loss and publishing still starts.

## The model

A search with one step per voter needed up to 100 million states, and did not finish with a rollback. In `internal/checkpoint/model` a quorum acts in one step, and a faulty voter signs everything.
It uses the product's quorum sizes and checkpoint rules. All these searches are exhaustive and safe:

| Search | Terms, headers | States | With one more header |
|---|---|---|---|
| 3 honest voters | 3, 2 | 14,444 | 127,822 |
| 1 faulty of 4 | 2, 4 | 78,397 | |
| 1 faulty of 5 | 3, 2 | 87,301 | 1,224,566 |
| 1 faulty of 4 | 4, 2 | 114,035 | 1,171,972 |
| Committee change | 3, 2 | 157,878 | 1,558,203 |
| Rotation | 3, 3 | 18,617 | 127,939 |
| Both | 4, 1 | 55,379 | 699,836 |

It catches 13 unsafe readings. One was in the released code: a rotation asked only the committee of the newest header, although a later term of the next committee could already have certified rounds.
It does not model recovery nonces, overlapping committees, consent by half, a stolen key or the first checkpoint of an older network.

## Time to the acknowledgement

Simulated on the reference links (25 Mbit/s, round trips of 20 to 120 ms), with 48 rows, KZG costs, one seed and four rounds. Checks of receipts and votes are not charged; 128 take 8 to 10 ms, and that happens four times.

| Seconds after the release | 600 members | 6,000 members |
|---|---|---|
| Certificate formed | 0.50 to 0.51 | 0.52 to 0.53 |
| Sealed | 0.53 to 0.54 | 0.56 |
| Certificate stored, the earlier acknowledgement | 0.60 to 0.63 | 0.62 to 0.66 |
| A quorum has voted | 0.69 to 0.72 | 0.72 to 0.74 |
| Proof stored | 0.76 to 0.84 | 0.80 to 0.87 |

Proposing before the certificate is stored would save about 0.08 s. That was not needed for 1.0 s, and a round could then count without an obtainable certificate.

## What failed

- A simulated publisher equivocated, restarted, and continued from the variant that the checkpoint did not name. Voters then refused every proposal. The child of that variant now becomes a gap, which links to the committed one.
  Choosing the other parent would need its header, which the voters do not report.
- A restarted voter at first voted at once. It now waits for the newest header, and asks three holders for the proof. This is outside the safety argument, since they may be silent.
- Proofs were first pushed once per connection, as certificates were. One failed write at each receiver then stopped all later commits. Unanswered pushes are now repeated.
- With each rule removed in turn, its test failed: three fifths, the first committee, the stalled heartbeat, reports of signed checkpoints, the seal, and the voter's check of ancestry.
  The test of the voter's comparison of gaps still passed, because ancestry caught all its cases. It now has a retraction below the committed round.
