# Listing from checkpoints

## Problem

`list` counted a round if a certificate existed, and inferred the opposite from the holders' silence. On a devnet, one publisher crash gave `[4]` with all nodes up,
`[2, 4]` with one member down, and `[4]` again. A late certificate made a follower miss an acknowledged submission for good.

## Decision

The lister reads only the newest committed checkpoint, the headers that link to it, and their indexes. The same crash now gives `[3]` in all three readings.

| Question | Choice | Rejected |
|---|---|---|
| How is an old page of headers tied to the checkpoint? | Walk down once, keep every 4,096th ID, and read each segment again on the way up. | Keeping all headers takes 337 MB for a full window. Anchoring each page on a certificate prints the first entry at once, but a certified round that an operator discarded would be listed. Older proofs are not stored. |
| Who is asked for the proof? | `List` asks three full-custody nodes and the publishers. If the leader is silent, it asks every holder of each undecided round. | A sample of holders can miss the newest proof: at an acknowledgement, about 5 of 375 are sure to have it. |
| And by `Follow`? | After its first pass, up to six random nodes per poll, and no publisher. It waits 0.5 s, and later replies serve the next poll. | The full search would run whenever a poll falls between a release and its commit. |
| What lies below a header that no node has? | A certificate identifies the next lower header. That is evidence of presence, and the checkpoint still decides what counts. | Failing there would hide every earlier entry. |

The cost is the walk: by computation, a full window of 48-row rounds takes 108 s on 25 Mbit/s before the first entry, and its headers are read twice. Up to 4,096 rounds take one pass.

On real processes (8 nodes, loopback, `sha256`, a host load of about 300 on 32 cores), 3,005 entries took 0.14 to 0.15 s through the CLI, against 0.16 to 0.17 s before,
and 0.07 to 0.09 s through the Go client, three runs each. A network of the previous version with a given-up round and a three-round submission listed the same references after its upgrade.

## The reader in the simulator

The reader blocks on channels and timers, and the simulator needs one deterministic thread. Rewriting it as callbacks would have made every read path harder to follow, and `testing/synctest`
works only in tests and does not fix the order of goroutines. So all waits go through one scheduler, and `SteppedClient` runs the same code as coroutines inside `Step`.

## Wrong guesses

- A follower missed the last entry in seven of seven runs of the failover test, and the new polling looked guilty. The publisher of that commit still acknowledged on the certificate.
  The test passed once acknowledgements waited for the checkpoint, with no change to the reader.
- "The window is the last `RetentionRounds` rounds" is false after an update lengthens it. Rounds that were pruned earlier would have been called lost.
