# Only a key identifies a retry

This supersedes the matching of `retries.md`, and the mechanisms in `bug-w16`, `bug-w14`, `bug-w93`, `bug-w63` and `bug-l7`, and the retry keys of `bug-w6`.
Unless a test is named, the statements below come from reading the code.

## Problem

The publisher took equal bytes for a retry until it knew that a reply had been delivered. A retry without a key and a new submission are the same request,
so each fix of one case broke another: deliveries in the ledger, in later rounds and in messages between publishers, key aliases, `taken_by_retry`, client clocks, and arrival marks.
Two expected failures remained (W16), and both dropped an acknowledged entry.

A retry's durability came from three sources: seals that were fetched on demand, warnings in later rounds, and the voters' snapshots. It was lost if the last of those was (L7).

## Matching

| Option | Verdict |
|---|---|
| The content hash is the key of a request without one (the study's design). | Rejected. Equal requests within an hour would be one entry even after a success, and a dropped entry is worse than a repeated one. |
| A request without a key has none. | Rejected. The publisher itself must recognize its queue file in the chain after a crash, a restored backup or the end of a term, so content matching would have stayed for that. |
| The publisher draws a key for such a request. | Chosen. Every submission then takes one path. It costs 40 bytes in the round, and one record of up to 113 bytes per round with data. |

Content is compared in two places only, both for what released formats have stored. A queue file without a key is obsolete if a later round has the same bytes without a key.
A round of 0.3.0 has its keys only on the publishers' disks, so a publisher without the ledger's record answers the same bytes with 503 until the entry expires.
Further keys in the ledger and in `InheritedKey` are still read, and no longer written.

A wrong guess: `MarkArrival` seemed necessary for held requests. With a key, a held request is matched like any other, and without one it is a new entry by definition.

## Clients

The key is a header, so it precedes the bytes, but a repeated command is recognized only by its bytes.

| Option | Verdict |
|---|---|
| Hash the input before every upload. | Rejected. It reads every file twice, and copies every pipe to disk. |
| Send the key as a trailer. | Rejected. Proxies drop trailers. |
| Store the key under the digest just before the last byte leaves, and hash first only while some key is released. | Chosen. An upload that never ended was never queued, so it needs no key. |

The first version copied a pipe before any request, and `TestIdleStreamDoesNotHideARefusal` hung. An empty submission now checks the token first.
A key is held by a file lock, so a killed command releases it, and concurrent commands stay separate. It is deleted after the reference is printed, with a directory sync, because a key that returned would drop the next equal submission.
Keys belong to a token, since the client does not know its namespace. A retry with a replaced token therefore needs an explicit key.

Alt-DA cannot use that scheme: the batcher may have given up unnoticed, or may retry at another server. Its key is the content hash and the number of refusals for reduced durability.
Equal inputs within an hour share one entry. A rollup's order is on its base chain, so that loses nothing.

## Durability

The study proposed a list of the reduced ranges of the last 75 minutes. The section lists the ranges with **full** durability instead, at most 32 of 16 bytes.
That needs no clock, and everything unknown warns: displaced ranges, and the rounds of a format 1 checkpoint. It replaces the seal reader, and a retry waits for no other node.

Whether a proof has enough copies is known only after the votes. The next checkpoint removes such rounds. If the publisher dies before that, its successor distributes a proof again, and warns until one has enough copies.
The warning can therefore end, but only when its cause has.

It costs needless warnings in three cases: a retry of a round from before the upgrade at a publisher without the ledger, more than 32 changes to reduced durability within the hour,
and a submission of several rounds of which an earlier proof had too few copies.

## Verifying the stored bytes (S13)

`publish --network` and `Publisher.Verifier` call `GetCertificates`. A failed download keeps the key, so the repetition verifies the same copy. Other bytes delete it, so the repetition publishes again.

## Runs on real processes

Each ran once, on a `devnet` of six processes on loopback (`sha256`, rounds of 2 s), on a busy host.

- Forty `publish - --network` commands ran ten at a time, half of them with equal bytes. Each was killed at a random time and repeated until it succeeded. After 31 kills, there were 40 distinct references, 40 entries and no key file.
- 0.3.0, 0.4.0 and 0.5.0 each acknowledged one submission and were stopped with two in the queue, one of them without a key. After the upgrade, the first key got the same reply, the queued key was retried, and three entries were listed.
