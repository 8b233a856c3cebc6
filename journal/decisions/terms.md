# Terms

**Problem.** A publisher restored from an old disk among a stale 45% of the members signed a round number twice, and two publishers that saw each other both kept signing.
Its witnesses were a heuristic with timeouts. The plan was Raft's election with the committee as voters. These are the points where it had to change.
Most were found by reasoning. Where a test is named, it was run with the rule removed or weakened, and failed.

## Voters that forget

| Option | Result |
|---|---|
| A member with an empty disk copies the term and header from half of the committee (the plan) | Unsafe with two or more lost disks: of 7 voters, 4 certify a round, 3 of them lose their disks and copy from each other and the 3 stale ones. `TestVoterWithEmptyOrRestoredDiskCannotHideACertifiedRound` fails with this count. A new committee of 255 also needs 32,000 exchanges, and one of 3 with a member that never started cannot begin. |
| Every start copies, since an old disk looks intact | Not live: in an odd committee it needs a quorum and one more, so 2 of 3 voters cannot restart. |
| **The publisher counts** | Chosen. Its poll is the copy. An election needs half of the voters with intact stores, or every voter that has a record. |

A recovering voter draws a nonce, and only a poll that began after the nonce arrived may confirm it. Otherwise the others' replies could predate a grant that it has forgotten.
A running publisher has its own history, so it readmits voters by the plan's weaker count. `TestVoterThatForgotAGrantSignsNothingForTheLowerTerm` fails with one reply less.
That is unsafe only with a second live publisher behind a partition and two lost disks.

A restored backup is detected by the change time of the store's `format` file, which no copy preserves. The inode number was rejected, because ext4 reuses it.
A volume's rollback stays invisible.

## Committees

- The default committee is the whole registry, which does not say who publishes. With a publisher, a standby and two members, no quorum could exist.
  Letting publishers vote would put a restored publisher into the intersection of two quorums. Instead a certificate carries their own signed records, and those seats do not count.
- Every edit of a small registry is a change of committee, and an import can add 100 members that have not started. So the publisher keeps the old committee until the new one has a margin.
- A chain of predecessors in the registry was rejected: the registry tool does not know which committee ever certified a round. A term names its committee,
  and voters report their last grant for each, so a candidate learns whose consent it needs (`TestNewCommitteeNeedsTheConsentOfTheOld`).
- With "both quorums", the dead member of the three-node network could never be removed. Half is enough when the other half has left the registry.
- Grants are not signed. Only the candidate uses them, over an authenticated connection. Claims are, or any member could end a term by reporting a higher one.

## The standby

Without a pre-vote, a standby that returns from a partition ends the term. Taking headers as heartbeats costs no message, but would replace any publisher whose first round takes longer than
the lease, forever. Heartbeats cost a voter 383 bytes a round (simulated, 256 members). A term also names its publisher's node, so that members know where the trees start.

On a devnet of 13 processes with 2 s rounds (`sha256`, host load about 45 on 32 cores, one run), the standby's term began 1.8 s after `kill -9`.
A second process on a copy of the publisher's data directory took the term once, and the first did not take it back. While both ran they competed for the members' connections, and acceptance took up to 1.9 s.

## The chain rule

It is in the store, so that a read by number is right from the first reply after a start. A set of superseded rounds in the protocol would need a scan first.
Descriptors have no room for a term, so the store reads it from the header, only for rounds with several variants.
