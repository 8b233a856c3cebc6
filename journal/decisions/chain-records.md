Superseded by [token-log](token-log.md) for the tokens.

# Retry keys and tokens in the chain

This replaces the tentative records and the replication of `retries.md`.

## Problem

Retry records and tokens lived on the publishers' disks and were copied without confirmation. With real processes, a key that was acknowledged while the standby was down was published twice, a restored queue was published again,
a revoked token worked after a failover, and a wiped publisher refused valid tokens.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where does a key travel? | In one record at the end of the round that holds its index entry, 40 bytes each. It counts exactly if its submission does. | An ordinary submission of the reserved namespace could span rounds, and count without the data. |
| How is a table of up to 4,096 tokens written? | Entry by entry, oldest first, once per 256 rounds: in 680 reserved bytes and the last row's padding. Merging is a union in which revocation wins. | A whole table takes up to four rows, and would split a submission that fits one round. |
| Where does a reader stop? | Once a token exists, every round with an index names the round where the table starts. | Without the pointer, a network with no tokens reads its whole window. A count of tokens never completes if a publisher dies while it migrates its table. |
| How long is an hour? | The sum of the gaps between releases, each capped at one interval. | Any clock lets one wrong publisher expire all keys. |
| What about a queue older than what is read? | Each file names the round that was committed at its upload, and is dropped if that is too old. | Reading back to it can take 129,600 indexes. |
| Does a second key join bytes that await a reply? | Only a key in the form that the client generates, which differs for each call. | Joining any key, as before, gives one key two references unless the alias is committed too. |
| How is a token change confirmed early? | By one extra round of one row, while no other is in flight. | Releasing the next round early shifts the schedule, and leaves the encoders too little time. |
| How does the operator's token reach a standby? | As an HMAC under the publisher key, and only if there are several publishers. A standby announces its own, so that replacing its file takes effect. | A plain hash is public, and the operator may have chosen a guessable secret. |

## Measurements

Real processes on loopback: a devnet with one full-custody node, host load 170 to 450 on 32 cores, one run each.

- With 12 s rounds and `sha256`, 10 of 11 token changes took 0.09 to 0.13 s. One came while the next round was being packed, and took 3.3 s.
- With 3 s rounds and every write failing at the leader, the standby acknowledged the refused submission after 4.9 s.
- A network that 0c6ec55 had stored kept its tokens, its revocation, its queue and its keys.

## A wrong guess

A publisher at first skipped any unreadable round below its last stored acknowledgement. But the queue's directory can outlive the store that holds the tokens, and it has no acknowledgements of other publishers.
It now skips at once only its own rounds, and only up to the round that the stored table names.

## Three faults of the first version

Fault tests on real processes found the first two, and a review the third.

| Fault | Chosen | Rejected |
|---|---|---|
| A paused leader resumed, admitted a revoked token from its stale table, and published the queued data after a failback. | The token is checked again before packing. The name of the queue file has 56 bits of its hash, since the whole hash would exceed 255 bytes. | Refusing requests while no round was committed lately rests on a timeout. The namespace does not identify a token, because a name can be created again. |
| Keys from before the upgrade were only on the publishers' disks. | The first rounds carry them, 53 bytes each, with the position of their submission. The old index supplies the rest, including the age. | A note in the upgrade steps would leave the promise broken for an hour. |
| A round that was given up took its revocations with it. | The publisher revokes every token that no later round confirms. Each record counts the revoked tokens, and a standby stores how far it has read, so this happens only if a revocation is really missing or the newest record is lost. | Suspending those tokens needs a third state that every publisher must carry on after the lost round expires. |

## What remains

- Any other counted round is given up if it stays unreadable while two minutes of new rounds are committed. Its keys and new tokens are then lost with it. Waiting for ever would turn one lost round into the end of publishing.
- A submission cannot span terms, so a restart repeats a large one from its first byte. Released clients refuse a reference whose rounds change term.
- Usage is still counted per publisher.
