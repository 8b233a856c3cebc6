# Checkpoint format 2

**Problem.** Of the 58 bugs open at a6211bf, 12 inferred a shared fact from lossy rounds, a local clock or a poll: valid tokens, the retention floor, reduced durability, and which committee acted when. The voters already commit one statement per round, so they can commit these too. Format 1 had no room for them, and could not commit anything without a new round. Token changes therefore added rounds, and a network with full disks could not have agreed to prune.

## Order without a new round

| Option | Result |
|---|---|
| A sequence number that replaces the round in the order | This was the first plan. Stored checkpoints have none, so it would have to be derived from their round, and a base that truncates a checkpoint would have to invent one. |
| **A revision that restarts at 0 with each round** | Chosen. The order is term, round, revision. A stored checkpoint has revision 0 and keeps its rank, and "is this round decided" still ignores the revision. |

## Layout

| Option | Result |
|---|---|
| Fixed fields | Each further fact, such as the namespace index, would need format 3. |
| **Tagged sections** | Chosen. An absent section is the zero value, which is also what format 1 decodes to, so no code outside the decoder knows the format. A section costs 4 bytes. |
| Tagged sections, with unknown tags passed on | Rejected. A voter must not sign what it cannot check, and a reader must not overlook a section that restricts the others. An unknown tag is unverifiable, which bans nobody. |

## What a voter remembers

A voter stored its last signed checkpoint and the round up to which that was known to be committed, and truncated the one to the other to judge the next term's proposal. Sections cannot be truncated that way: a signed but uncommitted token would have made it refuse a valid successor for good. The vote now also stores the committed revision and sections, and any gaps that the signed floor has deleted (`bug-p60`).

Rules that depend on a voter's own state, such as having stored a log, are `election.VoteCondition`s. Rules that two checkpoints show by themselves are part of `Contents.Extends`.

## The protocol version

Old voters cannot sign format 2, so the session protocol rises from 2 to 3 and all nodes upgrade together. That made the capabilities for seals, checkpoints and chain heads dead, and with them the audit's margins for partly upgraded networks. This supersedes the notes on mixed versions in `checkpoints.md` and `seals.md`.
