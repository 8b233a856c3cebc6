# The archive

## Problem

A trial as a new user found that a rollup cannot sync a new verifier after the 18 days of retention. The store that fixes this is somebody else's bucket, so it cannot be trusted. The bytes are easy, because a reference has their SHA-256. A list is not: the checkpoint that proves it prunes its gaps as they expire, a base makes earlier checkpoints unverifiable, and the thief of replaced keys can sign any committee. [The manual](../../docs/archive.md) has the format, and what a reader can and cannot prove.

## Choices

Only the options with figures below were built. The others were rejected by reasoning.

**Each segment has its own evidence.** It holds a proof, all counted headers, whole indexes with their cell proofs, and a certificate of its last round.

- Hashes from today's checkpoint down to the oldest round would need no old signature. But a list of the first round would read 2.6 million headers for each year, and would still not know which rounds counted.
- The archiver's signature would make it trusted.
- One record of the index proves an entry, but not that no other exists. The namespace summaries could omit rounds, but expire, and would be a second kind of evidence.
- A catch-up has one proof for 18 days, far from the segment's rounds. So the proof only decides which numbers count, and the certificate says which header has the last number.

**A segment is verified under the configuration of its time,** by replaying the updates, and then cut at every later base. The rotation's list of committees decides whether its quorum is genuine. For a committee that is not listed, or a lost certificate, the reader walks down from a later segment: a header's hash covers its committee. That walk is linear, and I did not time it on a long archive.

**A fetch asks for less than a list.** It needs the digest and a signed index, as from the network, and not the rotation's list. Otherwise an archive that ended before a rotation could refuse bytes that match their reference. The digest alone would let a sequencer and an archive invent a batch that was never published.

**No manifest.** Keys have the round range, and a reader lists from the round that it needs. Sequence numbers with a head object need two writes for each segment, and make one missing object confuse every search. Without other state, a kill has nothing to repair, two writers are harmless, and a deleted segment is written again.

**The start and the end are not the archive's to say.** A default of "its oldest round" would hide a deleted prefix, so lists start at round 1. The gateway keeps its default, so that replicas with and without an archive agree. Only the network ends a list.

**Large entries are read twice.** The first pass checks the digest and notes one for each 64 KiB, and the second passes on only chunks that match. A temporary file would need disk in a stateless gateway. Digests in the segment would be unsigned. The cell proofs of the data would cost 6% more bytes and KZG for each read.

**Reads are cached blocks of 256 KiB.** I also built exact ranges for single small entries. On S3, three runs each:

| Load | Blocks | Exact ranges |
|---|---|---|
| 19,200 reads, Zipf 1.2 | 7.3-8.0 s | 5.4-6.1 s |
| 2,000 entries in order, one request each | 0.45-0.56 s | 3.5-4.0 s |

A rollup reads in order, so blocks stay.

**The S3 library is minio-go.** It adds 2.6 MB to the binary, with the archive's own code and half an hour of other commits, and 0.8 ms and 350 kB of initialization (`GODEBUG=inittrace=1`). I did not build with the AWS SDK. The chain of credentials has only the environment and the shared file.

## Measurements

Real processes in one network namespace at commit 1714ed94: a publisher, one full-custody node and 16 members, `kzg`, 2 s rounds and 200 s of retention. SeaweedFS 4.18 ran on loopback, so no figure has a real bucket's latency. All shared 10 cores with other work, at a load average of 130 to 150 on 32 cores. The data was random: 27 frames of 1 MB, entries of 1 kB, 1 MB and 64 MB, and 60,000 of 500 bytes in 18 s.

**Writing.** Two archivers followed, to S3 and to a directory, without a failure or a warning. The one on S3 wrote 23 segments, at the flush interval of 12.5 s that this window allows. It stored 125.0 MB for 122.0 MB of entries, and by the end of the load had used 5.4 core-seconds and a peak of 147 MB. Archiving the same rounds afterwards with `--once` gave one object, in 4.5 s to a directory and 8.4 s to S3. An earlier session took 3.1 s and 3.9 s.

**Reading,** in ms, as the range of three runs, each with a new gateway. The network's column is from before expiry, and the others from after it. Every byte was checked against its reference, every list against the acknowledged entries, and every certificate document was verified. Three values are for 1 kB, 1 MB and 64 MB, and lists have the 60,000 entries.

| Request | Network | Directory | S3 |
|---|---|---|---|
| `fetch`, a new process | 75-112; 143-233; 2,032-2,718 | 81-85; 80-160; 588-629 | 114-162; 89-133; 830-979 |
| `list --json`; with data | 1,136-1,622; 2,928-3,572 | 648-790; 1,435-1,758 | 763-846; 1,619-1,730 |
| Go `Fetch`, a new client | 24-47; 116-144; 1,811-2,301 | 30-47; 34-45; 287-364 | 46-51; 63-83; 451-668 |
| Go `ListData`, a new client | 1,883-2,610 | 585-692 | 748-885 |
| HTTP, the last 500 bytes, first request | 3.9-11; 7.0-16; 17-47 | 3.6-4.7; 5.9-8.3; 185-238 | 18-38; 11-17; 297-436 |
| The same again | 0.8-0.8; 0.3-0.9; 2.4-3.8 | 0.3-0.3; 2.5-26; 0.5-2.2 | 0.8-9.3; 0.5-0.9; 0.7-1.2 |
| HTTP, all bytes, after that | 0.3-1.7; 110-134; 2,076-2,291 | 0.2-0.5; 2.7-5.9; 220-301 | 0.3-4.9; 2.1-6.6; 358-426 |
| HTTP certificates | 16-20; 8.6-32; 1,465-2,230 | 17-24; 14-23; 25-47 | 15-20; 13-17; 57-60 |
| `/v1/rounds/latest` | 9.1-20 | 6.7-16 | 4.7-18 |
| Pages of 10,000; with data | 794-1,040; 2,115-2,486 | 322-430; 910-991 | 422-569; 938-1,003 |
| Events with data | 868-1,163 | 1,041-1,136 | 1,095-1,370 |
| 19,200 reads by 64 clients, Zipf 1.2: all; p50; p99 | 1,258-1,928; 3.0-5.8; 20-28 | 7,407-8,920; 16-18; 103-120 | 6,853-10,216; 13-20; 94-133 |
| 1,000 readers of 1 MB | 1,774-2,915 | 748-1,114 | 449-650 |
| The gateway's peak memory (MB) | 254-257 | 146-198 | 141-152 |

The Zipf load is slower from the archive, because its third of the default cache holds only part of those entries and their indexes. From the directory, it took 4.5-5.1 s with `--cache-mib 64` and 0.81-0.96 s with 160.

## The gateway's acceptance runs

| Item | Result |
|---|---|
| A replica and the active publisher are killed behind nginx. | `TestGatewaysBehindNginxLoseAndRepeatNothing` passed in both runs. CI now installs nginx for it. |
| The TypeScript example | It published, listed and resumed, in both runs of the new `TestTypeScriptExamplePublishesListsAndResumes`. |
| The OP Stack's client after expiry | `op-alt-da` of optimism v1.16.3 got "not found" from a server without the archive. It read all 27 frames from S3 through a default nginx, with a median of 28 ms and a maximum of 107 ms, and from a directory in 18 ms and 54 ms. |
| 400 kB/s | That client put frames of 1 MB, one at a time, through nginx at 495, 503 and 498 kB/s, over 8 frames each. Six earlier runs gave 500 to 504, and 445 once. This needs 2 s rounds. `op-batcher` itself was not run. |

`TestArchiveOutlivesKillsRotationsExpiryAndTheNetwork` kills two archivers 12 times under load, rotates both keys, lets everything expire and then kills all nodes.

## Wrong guesses

- I copied a round's references for each page. 1,000 subscribers of an archive then took 36-51 s for 1,000 entries each, and 1.1-1.8 GB. With shared indexes and pages, and 8 pages at a time, they take 4.5-4.6 s and 249-253 MB.
- I took the last listed round for the one just before the next. Once summaries let a list pass rounds, a lost round made the archive look like another chain.
- Of 19 checks that I removed one at a time, the tests missed one: that a discarded header's certificate cannot stand for the new round of its number. The test had also rotated the key, which refused the header earlier.
- SeaweedFS skips a whole directory if a list starts after that directory's name. No key of ours is one.
- Filling a namespace found [H400](../bugs/bug-h400-customers-cannot-publish-batches.md).

[The archiver's inventory](archive-inventory.md) replaces "No manifest" in part. This supersedes no other file. It completes [gateway](gateway.md).
