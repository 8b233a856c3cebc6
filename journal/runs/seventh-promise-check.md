# Seventh promise check: batches, gateways, archives, expiry and short rounds

The [fifth](fifth-promise-check.md) and [sixth](sixth-promise-check.md) checks used `sha256`, predate these features, and were not kept. This one is in the repository, and follows [a list of the promises](promise-list.md). Its author is a model that wrote none of the product before it.

    python3 scripts/promise-check --dir NEW_DIRECTORY [--binary PATH] [--seed N] [--parallel 3]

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

At b9d9c555, seed 1, no data was lost and no wrong byte, list or verdict was served. Three reads failed by [P501](../bugs/bug-p501-stale-archive-error.md). Reading the code found [W500](../bugs/bug-w500-empty-archive-confirms-expiry.md). Both are fixed.
