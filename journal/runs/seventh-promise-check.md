# Seventh promise check: batches, gateways, archives, expiry and short rounds

The [fifth](fifth-promise-check.md) and [sixth](sixth-promise-check.md) checks used `sha256`, predate these features, and were not kept. This one is in the repository, and follows [a list of the promises](promise-list.md). Its author is a model that had written none of the product, and then wrote the three fixes below.

    python3 scripts/promise-check --dir NEW_DIRECTORY [--binary PATH] [--seed N] [SCENARIO...]

**No run lost data, crashed, or served a wrong byte, list or verdict.** The check led to three fixes. **On the final code, 9c812ea0, two of three scenarios failed,** only by the deadline for backfill, while they shared saturated cores.

## Method

Each scenario runs the shipped binary with `kzg`, on loopback in its own network namespace, with stores on a disk. It has a publisher, a standby, 2 full-custody nodes and 20 members with 8, 16 or 32 columns. Two gateways and an `alt-da` server read two archives. Two archivers share a prefix on SeaweedFS, and a third writes a directory.

About 40 clients run throughout, through HTTP, gateways, alt-DA, the commands and the Go package. They submit entries and batches, abandon a quarter of their requests, send some twice at once, and repeat old keys with the same and with other bytes. They create and revoke tokens, list from random rounds, page and subscribe across servers, and read entries, ranges, certificates, verdicts and columns.

| Scenario | Rounds | Its own faults |
|---|---|---|
| `operations` | 6 rows every 2 s | Four volunteers join with three codes, one of them revoked. A member raises its custody without and with consent, and is restored. Both keys are rotated while the leader is cut off. |
| `expiry` | 4 rows every second, kept for 80 s | The S3 server and an archiver pause. Both keys are rotated, and the limits halve and return. All readers reach only a minority with the deposed leader. |
| `short-rounds` | 2 rows every 250 ms | Three stores are corrupted. A partition blocks one direction. The leader is wiped twice within a batch of 9,000 entries. |

Every scenario also has nine common faults, in an order that the seed draws. The leader is killed, paused or cut off with a minority just after a release. Both publishers are restored, or wiped with the full-custody nodes at an acknowledgement. Members are killed, paused, restored and wiped, all nodes are killed, and gateways and archivers are killed 36 times.

Each ends alike. At an acknowledgement, all publishers and full-custody nodes are wiped, with as many members as promise 5 allows. New clients list and read everything from the rest. More members are wiped, and an empty full-custody node must rebuild their columns. Then all nodes stop, both archives must supply every entry, and four damaged or missing segments must give no wrong answer.

The checker reads only the record. It computes custody, parses headers and references, and verifies columns with c-kzg. Certificates are checked by `colonnade verify`, so not independently. After each run, it must also reject about 30 copies of that record with one falsified event each.

## Runs

The host had 32 shared cores and a load of 30 to 230, and the check saturates 5 cores, so no time here is a benchmark. The faults grew between the runs: the first lacked the one-way partition, the isolated readers, the large batch, the new limits and the concurrent requests. The rotation inside a partition came with the third run, and backups of running nodes with the fourth.

| Commit, seed | Cores | `operations` | `expiry` | `short-rounds` |
|---|---|---|---|---|
| **b9d9c555, 1** | 5, in turn | Passed | **Failed:** P501 | **Failed:** P501 twice |
| edc395fe, 2 | 5, in turn | Failed by a wrong rule | Passed | **Failed:** a wrong deadline, and probably P502 |
| 53d0eb03, 3 | 5, in turn | Passed | Not started | **Failed:** two backfill deadlines, one with P502's symptom. It was stopped when the CI took its cores. |
| 31724cff, 4 | 5 | | Passed, with an admission and a custody rise before the rotations | |
| **9c812ea0, 1** | 10, two at a time | **Failed:** one backfill deadline | Passed | **Failed:** two backfill deadlines |

| Observation | b9d9c555 | 9c812ea0 |
|---|---|---|
| Submission requests; rounds; terms | 6,570; 980; 35 | 12,882; 2,636; 39 |
| Acknowledged entries, each listed once and read after the destruction and from the archive | 47,707 | 92,018 |
| Retries with the first references; other bytes under a used key, none accepted | 921; 275 | 1,867; 497 |
| Lists; reads; certificates, all right | 1,422; 6,101; 658 | 1,793; 10,685; 914 |
| Columns and headers verified; acceptances with the right custody and samples | 35,257; 34,027 | 48,471; 42,941 |
| Verdicts on a minority's rounds, none accepted | 180 | 220 |
| Replies that showed an expiry, none early | 3,837 | 4,150 |
| Longest rebuild, of 24 s allowed | 8.1 s | 4.5 s |
| Falsified records rejected | 93 of 93 | 93 of 93 |

## Findings

| Bug | Shown by | State |
|---|---|---|
| [W500](../bugs/bug-w500-empty-archive-confirms-expiry.md): an empty mount point as the archive made archived data `expired` | Reading; a unit test | Fixed |
| [P501](../bugs/bug-p501-stale-archive-error.md): a read failed although the network and the archive had the entry | 3 reads of the first run | Fixed, and absent since |
| [P502](../bugs/bug-p502-endless-proof-surveys.md): with short rounds, a restarted full-custody node never became complete | Two runs; a simulation | Fixed |

**The missed backfill deadlines of the last run are not traced to a cause.** Wiped publishers and full-custody nodes needed 163 s instead of 82, over 165 instead of 83, and 298 instead of 151. In the first two, they downloaded steadily at about 2 to 8 Mbit/s. The cores were fully busy, and the nodes of `short-rounds` estimated their loopback downlinks as low as 44 Mbit/s, so [CPU starvation](../bugs/bug-p4-cpu-starvation.md) is the likely cause. These runs were made to tell that from a regression, and replace no result above:

| The four full stores are wiped | Store | Backfill |
|---|---|---|
| 9c812ea0, `operations`, beside `short-rounds` (the failed run) | 71 MB | 163 s |
| 9c812ea0, `operations` without the other node faults, on 5 cores of its own | 57 MB | 25 s |
| edc395fe, the same, at the same time | 61 MB | 19 s |
| 9c812ea0, `expiry`, alone on 10 cores | 128 MB | 14 s |
| 9c812ea0, all of `short-rounds` with the same seed, alone on 10 cores; it had no violation | 114 MB | 23 s |

So give each scenario cores of its own. One pair cannot exclude a slowdown of a third.

## An hour of retries

One further run covered what the scenarios are too short for. It used edc395fe, `sha256`, 8 nodes and 150 ms rounds, and a script that is not kept. A publisher was killed every 330 s, and both were wiped after 57 minutes. All 32 retries then got their first references, the oldest after 59.9 minutes. All 32 lists of four namespaces were right, over up to 23,700 rounds, which exceeds the largest summary of the namespace index.
After the wipe, the first acknowledgement took 138 s on the overloaded host, probably because a publisher first reads the keys of every round of the last hour. That is 375 rounds at the default interval.

## Corrections to the check

Another model has reviewed the first two, which followed failures.

- The backfill deadline took its backlog from the nodes after the wipe, so 31 MB instead of 120 MB.
- A restarted alt-DA server repeats an input's earlier refusal for reduced durability. That is retryable and adds no copy, so it is now accepted once for each such refusal.
- A trial run took an HTTP entry's `round` for its last round, but it is the first.
- Keys are repeated only for half a window, because a key expires with its data. The manual did not say so, and now does.
- The recorder no longer reports the calls that its own shutdown interrupts.

## Not covered

Power loss, full disks, wrong clocks, slow or lossy links, NAT, hostile nodes, upgrades, launches after a restore, `audit`, rounds of more than 6 rows, more than 26 nodes, and Amazon's S3 itself. [The list](promise-list.md) names the other checks of most of these.
