# Test of the namespace index, the archive, backfill and invitations

A model tester that had written none of this code read it and tried the faults below. The host had 32 shared cores and a load of 120 to 350. Real processes ran on loopback, with `sha256` unless stated.

## Finds

| Bug | Shown by | State |
|---|---|---|
| [W250](../bugs/bug-w250-archive-ignores-a-launch.md): after a restore and a launch, an archive listed the given-up entries and stored no new ones | Processes | Fixed |
| [W245](../bugs/bug-w245-follower-skips-replaced-rounds.md): a follower could omit entries after `--base-round` | Reading; its author's test | Fixed |
| [W248](../bugs/bug-w248-damaged-segment-reports-expiry.md): a damaged segment gave a final `expired` | Unit test | Fixed |
| [W249](../bugs/bug-w249-stale-archive-judges-a-newer-cursor.md): a stale archive judged a later cursor | Mock nodes | Fixed |
| [S246](../bugs/bug-s246-revoked-key-needs-no-consent.md): a revoked publisher key exempted records from consent | Unit test | Fixed |
| [S240](../bugs/bug-s240-reset-precedes-the-intact-voter.md)'s rest and [S251](../bugs/bug-s251-restart-after-a-base-without-a-checkpoint.md): a restart during a recovery admitted a revoked token | Simulation | Fixed |
| [H252](../bugs/bug-h252-silent-voter-hides-refusals.md): an uncheckable span and one silent voter stopped commits | Simulation | Fixed |
| [H247](../bugs/bug-h247-holder-keeps-a-void-request.md): a waiting node was never admitted after a key rotation | Processes | Fixed |

The forged span that `--base-round` keeps is [outside the threat model](../bugs/bug-w244-base-takes-a-forged-index.md).

## Lists and subscriptions

Each network had 5 members, a full-custody node and 2 publishers. Twelve customers, two of them with the same tag, sent single entries and batches of up to 150 under their own tokens, and repeated each with its key at a random publisher. Some entries spanned rounds, and batches had repeated bytes.

Two `list --follow`, and four pagers and four event streams that changed between the gateway and the members, ran throughout. An archiver was killed after every third fault. One namespace was listed after each fault, and at the end all were through the CLI, the gateway and a member, and four through the archive with their bytes. Five batches of each were retried. The run with expiry instead compared the retained entries, and the four whole histories through the archive. Each result had to equal the acknowledgements, in order.

The faults were: a killed or paused publisher, both publishers restored from an early copy, both killed with the full-custody node, four members cut off or killed, a wiped member, a removed and re-added voter, rotations of one or both keys, a launch after all stores were copied, and a killed gateway.

| Seed | Setting | Faults | Rounds | Entries |
|---|---|---|---|---|
| 976100 | 500 ms | 22 | 495 | 14,326 |
| 976101 | A window of 90 s | 22 | 426 | 13,883 |
| 976102 | Upgraded from a6211bf under load; launches | 8 | 322 | 6,316 |
| 976103 | 250 ms, one row; launches | 30 | 1,251 | 17,539 |
| 976105 | 250 ms, faults in quick succession | 60 | 1,567 | 25,649 |
| 976106 | 300 ms; then 50 rounds deleted from every node | 6 | 349 | 4,917 |
| 976107 | `kzg`, 1 s, one row | 11 | 183 | 5,575 |

Nothing was omitted, repeated or reordered, and acknowledgements resumed after every fault. The first four runs used c75995c7, and the others 0e41db31, whose last checkpoints had an index without holes; that of 976105 had three roots of level 2. After the deletion, four lists failed with a correct prefix, and `--skip-lost` omitted one run of entries at most and exited with status 3. That step was run twice, because the script first misread the output.

In the simulator, 24 scenarios put one fault at each of rounds 32 to 37, around the first span's commit: a wiped publisher, 30% of the members wiped, 60% cut off, or three removed. None had a violation, nor had sweep seeds 976200 to 976229.

Lying nodes were covered only by reading: every summary and header is named by a hash under the proof. The Go client ran only through the CLI, and only one released binary was upgraded.

## Recoveries of tokens

Two networks of nine members, one of them dead, had ten key rotations and ten committee replacements. Up to two voters were wiped before each, and both publishers were killed one to three times just after it. Publishing resumed each time, all 229 acknowledged entries were listed once, and a revoked token stayed revoked.

## The archive

| Fault, on real processes with a directory | Result |
|---|---|
| 60 times, an expired segment had a flipped bit, or was truncated, zeroed, replaced by another or deleted. | Each list was a correct prefix with the right bytes. It ended with `expired` after a deletion, and otherwise with `unavailable`. One flipped bit was in unused bytes. |
| A second archiver on the directory | Refused. |
| A retained segment was deleted. | Stored again. The first one needs `--from-round`, which the manual now says. |
| `--base-round` under a running archiver, and then expiry | The list had exactly the entries that count. |
| A restore or a wipe of all nodes, and a launch | W250. Both pass since the fix. |

S3, and two archivers on one prefix, were only read. An archiver that is reading a round when it is given up waits for that read's timeouts before it continues from the base.

## Backfill and packed catalogs

A running member with 34 segments had logs deleted, truncated, replaced by another member's, and overwritten at the same size with another segment's or member's bytes. Of about 1,500 reads of headers, columns and certificates, 56 got `backfilling`. None got a final refusal, and no header or column had wrong bytes. As before, `status` counts a damaged column only once a read has found it.

The member was then wiped four times, with up to three kills during the backfill, and cut off once it reported completeness. It served every header and certificate that was requested, and a random column of each round. Seals were not read back. Reading found no fault in the batches or the coder.

## Invitations and announcements

The manual's commands worked as written, apart from H247.

| Attempt | Result |
|---|---|
| Two nodes with one code, admitted from two copies of the directory at once, an offline copy and a restored copy | One was admitted. The offline copy got a conflict. After its removal, neither was admitted. |
| A revoked and an expired code, from a directory restored to before the revocation | Both refused. |
| A network file with another parameter | Refused, and nothing was written. |
| Names with formulas, quotation marks, line breaks and escape characters | Quoted or removed in both CSV outputs. A right-to-left override stays. |
| An altered file, and a withdrawn announcement with an old `registry.bin` | `verify-release` refused both. |
| A roster restored to before an invitation | `uninvite NAME` misses that code, which the manual now says. |

The limits on a holder's work were only read. A dishonest bootstrap node can delay each collection of requests by five minutes.

## Review of changed tests

| Change | Finding |
|---|---|
| The removal of the allowance, 0513716f | The deleted tests were of that mechanism. One also showed that offers which the registry backs are awaited, so `TestSealWaitsForHonestOffers` now runs with consents too. |
| Consent, ed086a50 | As strict, with smaller networks. Both tests fail if `ApplyLimit` does nothing. The simulated one lowers the consent after the offer; `membership` tests the other order. |
| The list's window, 022389e6 | The same assertions at the new boundary. |
| S240's test, the packed state in 48f39cbe | Stricter. |
| 8b2dfe9a and e1fbb5d1 | Only the setup changes. |
| The queue, the gateway, the floor, b6c86159 and 330bbf58 | Reviewed in [test-of-entries](test-of-entries.md) and [test-of-the-late-fixes](test-of-the-late-fixes.md), and not again. |

Nobody else has reviewed this tester's two changes, to `TestAlteredOrTruncatedSegmentsGiveNoWrongAnswer` and `TestSealWaitsForHonestOffers`. Both only add cases and assertions.
