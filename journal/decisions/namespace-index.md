# The namespace index

This supersedes the walk over all headers in [listing-from-checkpoints](listing-from-checkpoints.md).

## Problem

On 129,600 rounds, a list of 14 entries took 216 s and 86 MB at 25 Mbit/s and 60 ms. It downloaded every header twice and every index, because nothing said where a namespace occurs, and hashes link only backwards.

## Where the index lives

Only the chosen option was built. The others' numbers are computed.

| Option | Result |
|---|---|
| A namespace filter in each header | A sparse list still reads every header: 337 MB with full rounds. |
| A pointer from each entry to its namespace's previous round | One round trip or two for each round, so 6,822 take 7 to 14 minutes. A lost round hides all earlier ones, and the checkpoint needs the head of every namespace. |
| Namespaces in the header, and a Merkle tree that each member derives | It needs a header format, a table in the store, its backfill, and a request for proofs. A member that lacks one header cannot derive it. |
| One flat list of summaries in the checkpoint | With 512 rounds each, the checkpoint has 11 KB, sent to 255 voters in every round, and the unsummarized rounds cost 2.4 MB. |
| One root in the checkpoint, rewritten with its path | The smallest checkpoint, but three or four summaries for each change, and one lost round loses the whole index. |
| **Summaries in the payload, merged 8 at a time, with the roots in the checkpoint** | Chosen. Custody, proofs, rebuilding and expiry already exist for payload. Each summary is written once, and expires after the rounds that it describes. The roots take 0.8 KB on average at a full window. |

The index is optional everywhere: a range without a readable summary is scanned. That one rule covers the upgrade, lost summaries, lost headers, a base that gives up a summary's round, and a publisher that has fallen behind.

A round's own index had its records in payload order. With 10,000 entries in a round, a sparse reader would download 410 KB for one record. Version 3 groups them by namespace, for 3 bytes a namespace.

## Who vouches for it

| Option | Result |
|---|---|
| The publisher alone, with voters refusing changes to spans older than 20,480 rounds | This landed first, for a quarter of an hour. It was wrong: the threat model says that a hostile publisher endangers only the rounds concerned, and now it could hide three days of committed entries from new readers. |
| A second quorum signature over the index, stored in the payload | No vote would depend on it. But it needs a second kind of proof, 26 KB more for each reader, and its own rules for branches, gaps and revoked keys. |
| A flag in each vote | The proof has only the first quorum, and nodes keep only the newest proof, so one unflagged proof would make every reader scan. |
| **A vote condition, checked before the proposal** | Chosen. The proof then means what it meant before. The price is a way to stall, so refusals end the term after 15 s, and the next one keeps only the proven spans. Always keeping only those would have lost the whole index to a publisher with an empty disk. |

Model testers then found [W244](../bugs/bug-w244-base-takes-a-forged-index.md) and [W245](../bugs/bug-w245-follower-skips-replaced-rounds.md).

## Lists

Real processes: a publisher and 16 members on loopback, `sha256`, and a history from `colonnade-lab generate` with one row in every 19th of 129,600 rounds. The client ran in its own network namespace, behind a UDP relay with 25 Mbit/s, 60 ms and 100 ms queues that counts packet headers. The host's load average was 74 to 95 on 32 cores. Each list equalled the generator's manifest. Ranges are of three runs. HTTP is a gateway that has run for 1.5 s, with pages of 1,000.

| List | Target | CLI | Go | HTTP |
|---|---|---|---|---|
| 14 entries | 5 s, 2 MB | 1.40–1.48 s, 0.23 MB | 1.41–1.44 s, 0.23 MB | 1.07–1.11 s, 0.19 MB |
| 6,822 entries: the first | 3 s | 1.83–1.90 s | 1.88–1.90 s | 2.44–2.57 s |
| All of them | 30 s | 8.7–8.9 s | 8.8–8.9 s | 10.1–10.3 s |

The busy list downloads 20.1 MB, which takes 6.4 s: one cell and one header for each entry. A new client spends about 1.2 s on its connections, the configuration and the checkpoint.

| Other cases, one run each unless stated | Result |
|---|---|
| The publisher is stopped, and there is no hub | A new client takes 5.5 s for 14 entries, and 5.8 s and 13.4 s for the busy list, which misses two targets. The gateway's times do not change. The 4 s are probably waits for the dead node before the list starts; they were not traced. |
| No index, as after an upgrade | 27 s and 26 s, with the first entry after 18 to 20 s. The 52 MB take 16.7 s, and the client used 10 s of CPU. Over HTTP, the busy list took 49 s and 83 MB. |
| 250 kbit/s with 2 s queues, and 500 kbit/s with 100 ms | 600 rounds with an entry took 65 s and 31 s, and a scan of 3,000 rounds 54 s and 27 s. The links were 80% to 95% full. |
| `kzg`, an entry in each of 4,096 rounds | 1.5 s for 8 entries. For all, 1.9 s and 6.7 s, with 5 s of CPU. |
| 3,000 entries of 1 kB with their data, `kzg`, loopback, three runs | 0.25–0.33 s through all three interfaces. On the 25 Mbit/s link, 2.7–2.9 s, of which the bytes need 1.2 s. |
| 3,000 namespaces in 18,000 rounds, in memory | 14 entries cost under 0.6 MB of headers and cells (`TestListCostsWhatItReturnsAmongThousandsOfNamespaces`). |

The adaptive window came last. Of the second table, only the slow links and the CLI without an index were measured with it.
Rounds of 48 rows were not measured. Their headers have 2.6 KB, so a busy list costs 4.7 KB a round. A scan keeps 8 MB of headers, and downloads the rest twice.

| Change | Gain by itself |
|---|---|
| The expected size of a header follows the replies, instead of `max_blobs` | A scan of 32,400 rounds fell from 22.1 s to 10.2 s, and a busy list of them from 6.1 s to 4.4 s. The fetch window had reserved six times the bytes that came. |
| The next subtree's summaries are read ahead | The busy list fell from 14.5 s to 11.3 s. |
| 256 rounds in flight instead of 128 | It fell to 8.8 s. A member keeps 32, because small reads compete with its rounds. |
| The window starts at 16 rounds, and follows the time that reads take | With the fixed 256, none of the four lists on slow links finished in 200 s. It delays the first entry by 0.2 s. |
| Single headers lower the expected size too, 64 at a time | With pages alone, the busy list took 18.3 s, and its first page over HTTP 4.3 s. |

## Faults

A devnet with rounds of 1 s, 16 members, a hub and a standby took keyed submissions in two namespaces for 400 s. Every 18 s a publisher and a member were killed, and every third publisher and fourth member lost its store. All 44 lists between the 44 faults had every earlier acknowledgement in order, and so had two more without publishers and hub. The roots covered rounds 1 to 369 of 384. No round was given up in that run.

`FuzzListsMatchWhatWasPublished` runs the builder, the check and the lister through gaps, new terms, bases, expiry, failed reads and lost rounds. About 230 further seeds found nothing. A sweep's schedules are too short to reach a span.

## Cost to new rounds

Simulation, 96 members, with and without the builder. The figures are the p99 of acceptance and of acknowledgement, in seconds.

| Scenario | Without | With |
|---|---|---|
| `reference`, 40 rounds, scale 8, three seeds | 0.766, 0.780, 0.780; 0.886, 0.945, 0.879 | 0.766, 0.780, 0.780; 0.886, 0.945, 0.876 |
| `fast-rounds`, 50 rounds, scale 1 | 0.759; 0.936 | 0.760; 0.936 |
| `fast-rounds`, 80 rounds, scale 8, three seeds | 0.827, 0.841, 0.896; 0.909, 0.976, 1.006 | 0.852, 0.878, 0.926; 0.998, 1.072, 1.012 |

With rounds of 1 s, the voters' reads of 32 directories overlap the following rounds. At scale 8 each of those cells costs as much as eight, which probably explains the last row. These runs have one or two roots, so they do not show the 0.8 KB of a full window's checkpoint.

## Wrong guesses

- Summaries seemed safe as the publisher's statement, like the durability section. That section only adds a warning, while a summary decides what a reader sees.
- A window that was tuned at 25 Mbit/s seemed safe, because the fetch engine paces requests. But a client never measures its link. `TestAuditOfAllRoundsOnASlowLinkLosesNoIntactRound` failed at 250 kbit/s, which led to the lists on such links.
  That test also failed when only the expected size of single headers was lowered, so an audit has little margin there.
- Canceled reads seemed free. A server ignored the cancellation of a request for headers, so a gateway that ends many pages early could have been banned by a slow member. A test showed it.
