# W32: An unreadable round lost retry keys and tokens

A model tester showed this on real processes. A round of reduced durability became unreadable, and the publisher lost its disk. After two minutes it published a retry again, and answered a valid token with 401.

## Cause

A round that was given up was treated as empty, and never read again.

## Fix

Until that round's retry window has passed, the publisher refuses every submission that repeats no known one, and answers unknown tokens with 503. It reports the stall, so a standby that has the keys takes over. It repeats the failed read every second, and reads the chain again if that succeeds.

## Tokens

The token table was lost with its rounds and the publishers' disks. Each proposal that counts a round now carries a **snapshot**: the table as of that round, signed by the publisher key. A voter stores it beside its vote, and returns it with its grant. A new publisher merges the snapshot that names the newest counted round with rows or a later one, by number and hash.

- It needs no count of replies. A snapshot of that round has every change, including the revocations in lost rounds. Any other is ignored, so a restored or lying voter can only withhold it.
- The electors share voters with the quorum that committed the round, so no timeout is involved.
- The checkpoint and the vote's signature are unchanged. Nodes of 81e0f60 ignore the new fields.

A further copy of a token, or a token with its own signature, would not show that no lost round revoked it. Confirming changes only with full durability would leave small networks without tokens.

On real processes, with the publisher and the only full-custody node wiped after a creation and a revocation, the valid token was still refused after the loss timeout before this change. It is now admitted, and the revoked one gets 401.

## What remains

Without a usable snapshot, the token must be created again. That needs the same losses, and one of these:

- The last publisher, or all electors that voted for it, ran 81e0f60.
- The publisher key is rotated before a successor has read the snapshot. The old key's thief could sign one with tokens of his own, and nothing tells it from the real one.
- The table exceeds 1 KB, and the voters that got it are down. It goes to 256 KiB worth of voters, and at least to 3. Sending the largest table to 255 voters would add 140 MB to each round.

`TestTokenSurvivesTheLossOfItsRoundWithoutASnapshot` is expected to fail.

The first case has no fix. These changes for the others were built and dropped. The figures are from one simulation each, with 250 members, the largest table and a publisher's uplink of 1 Gbit/s.

| Change | Result |
|---|---|
| A snapshot of the old key counts if more than three fifths of the voters report it. | It admits a thief's token. He needs no lying voter: with the key he wins a term, and honest voters store his snapshot unread, also for a round before `--base-round`. |
| Every voter gets the table. | A round with rows costs 105 MB of snapshots instead of 1.25 MB, and a token change takes 1.5 s instead of 0.7 s. Below 70 Mbit/s, the snapshots alone would exceed the interval. |

Snapshots in empty rounds were dropped at first for their cost, and added for [W102](bug-w102-tokens-expire-without-commits.md). They also cover a later, empty round whose header every node has lost.

Two larger designs were built as prototypes, run once in simulation, and dropped.

- **Voters keep the table apart from the snapshot**, which has only its hash. Each round with rows sends it to voters that lack it. With 24 members and a table of 418 KB, 3 voters had it five idle minutes after a token's creation, and the token was lost with their copies. After 8 further rounds with rows, 21 had it and the token survived. So the case stays open right after every change, unless each confirmation waits for about 50 MB at 255 voters. That gain did not justify a second stored state and two new message fields.
- **A snapshot carries the records' cells with their proofs**, which no thief can forge. It needs those of every round that holds a part of the table. The token survived without a check of the signature. But with 1, 10 and 50 tokens from separate rounds, a snapshot had 4, 23 and 107 KB, and reached 60, 11 and 3 of 101 voters. The signed table has at most 2.6 KB, and reached at least 99. The design thus exchanges the case of a rotation for that of a few voters, at ordinary table sizes.

A prototype of about 90 lines sent both forms in one snapshot. In a unit test with a key rotation and the loss of all rounds, the valid token then survived and the revoked one stayed revoked.

| Tokens from separate rounds | Signed table: size, voters of 255 | Both forms: size, voters of 255 |
|---|---|---|
| 1 | 0.2 KB, 255 | 5 KB, 51 |
| 10 | 0.6 KB, 255 | 27 KB, 9 |
| 50 | 2.6 KB, 99 | 122 KB, 3 |

The signed table keeps its reach only if the cells get a second budget of 256 KiB in every round. The token was also lost if the publisher had restarted since it wrote the table, because it keeps only the cells of the rounds that it has signed since its start. A scan would have to keep the proofs of what it reads. Those two further mechanisms would only narrow one case, so the prototype was dropped.

A further model's review found that the argument for 81e0f60 holds.

## Cost and limits

After such a loss, new data is refused for up to an hour. A round costs the publisher one snapshot for each voter, which is about 300 bytes with one publisher and no customers.

## Test

`TestLostRoundHoldsBackSubmissionsUntilItReturns`, `TestTokenSurvivesTheLossOfItsRoundAndOfEveryPublishersDisk` and `TestLargestTokenTableGoesToFewVotersAndSurvivesALoss` fail without the fixes, and so does `TestSnapshotOfARoundWithALostHeaderRestoresItsTokens`. `TestSnapshotOfARevokedKeyRestoresWarningsButNoTokens` fails if a count of voters admits an old key's tokens. `TestStaleOrForgedSnapshotRevivesNoToken` fails without the check of the round or of the signature.

The tester's script expected an acknowledgement within 400 s of a permanent loss, which would be a second reference. Its replacement allows only the first reference or 503 while a retry is promised, and requires the token to be listed as valid within 400 s. It then requires an acknowledgement of the retry and of the token's submission in each of three cases. 81e0f60 fails all three.

| Case | Deadline |
|---|---|
| The round returns after 400 s. The retry must get the first reference, and be listed once. | 90 s after the return |
| The round never returns, and the retention window is 5 minutes. | 400 s |
| The round never returns. | 400 s after the retry window |

## Closed

[The token log](../decisions/token-log.md) replaces the mechanisms above. No round holds a token, and no token file enrolls itself.
