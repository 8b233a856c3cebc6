# Rounds that are stored or sampled late

Figures are simulated, with 48 to 96 members at scale 8 and one run each, unless a line says otherwise. Any change reorders a run, so each cause was traced at the commit where its seed failed.

## The problem

About one ordinary sweep seed in 600 missed a deadline for custody or sampling. Most had a partition of 44 s, or no full-custody node, or both.
The traces were one line a second with a node's backfill entries, tasks and fetch queues, beside its messages.

Failures are too rare to show whether a change leaves any slack. So a scratch build also judged each history with the deadlines cut by 10 to 40%, which found three times as many cases.

| Seeds | Cause | Change |
|---|---|---|
| 70509 | A node's first process ended after 2 s, before its catch-up. The next one took itself for the first, and never sampled the rounds between them. | The time of the first start is stored at once. So is the term at the join, since a later term may continue below the joined round. |
| 70816, 100537, 101796, 102087, 104356 | After a partition, confirmation took up to three old rounds. Peers evicted them, and chunks from other late members came just often enough to prevent a stall for 12 s. | Only the newest header is confirmed, and only if it is learned early enough. |
| 71702, 102800 | A withheld round became recoverable when a partition healed. Retries were 24 to 48 s apart, and custody and samples each needed one. Reconnecting took 20 s. | The survey, below. A failed peer that returns halves the others' dial backoff. |
| 70188, 102471 | Rebuilders and custodians were cut off unnoticed, and nothing replaced them. Dead sources filled the limit on sources for 12 s. | Gathering, below. A source that is silent while other peers are heard does not count. |
| 110879 | A column had only a stalled source, and the last other column was a sample. No commit follows a sample, so the task noticed nothing for 10 s. | Each column advances the task. A recent round's peers are queried at the first column without a source. |
| 111580 | Retries restarted the pass over the holders before it could fail, so no rebuild began. | A pass ends before the next begins. Between passes only announcers are asked. |
| 111719 | A superseded variant that nobody had took the gatherings of the current one, and kept the rebuilders busy with 150 requests a second. | Gatherings are counted by variant. A node that has none of its 16 columns asks no rebuilder. |
| 110136 | A joiner with a directory of a few records rebuilt old rounds by itself, and its one due round queued behind them. | A joiner waits for its directory. A newer round's rebuild starts beside older ones. |
| 121849 | Seven nodes were in reach, so most stripes had no rebuilder. Only the publisher served most of the 64 columns, and the survey ignores its word. | A node requests one row of each column that has no custodian in reach from the publisher, and counts what arrives. |
| 1400761, 1402166 | A publisher's disk was full when it sampled its own round. The round then awaited a certificate that nothing stored, as in a term without seals. | Only the rounds of such terms wait. |
| 152197 | Backfill began 5.7 s after the release, and three of six rebuilders then took 4.5 to 8 s. One had not begun for 5 s, for a reason that was not traced. | A gathering adds another column as soon as one is delayed. The seed now passes by under 1.2 s. |
| Near misses 140542, 141207 | Announcements about one variant kept the task of a lost one asking at the highest priority, for 30 s. Eight of 11 near misses ended with this change. | Such a task loses its priority after one pass of refusals. |
| Near misses | After a partition, finding the previous header took up to 3 s, since most peers lacked it too. | Three members are asked for a recent header, and a recent parent is sought twice a second. |

## Noticing that a round has become recoverable

Peers announced only the columns that a node lacked for itself. The 64th column is rarely one of those.

| Option | Verdict |
|---|---|
| Retry often, without end | One retry costs about 100 messages and two handshakes, at every member, for 18 days. The longest backoff was only halved, to 12 to 24 s, which the liveness limit allows. |
| Retry on each new connection | Rejected on paper: retries dial, so they would sustain each other. |
| Retry when a column is obtained, or gains its first connected custodian | Built first. It passed 71702 and 102800, but 70188 and 102471 still failed. Noticing was not their problem. |
| Ask each peer once for all its columns of the round (kept) | It needs no new message, since a `ColumnsQuery` leaves a standing watch. It also names the live holders. |

With 24 members and a round that had waited for five minutes, all had sampled it 3.1 s after the 64th column returned, against 35.5 s before.

**Gathering.** A node that has waited for an interval, and has seen 64 columns announced, downloads those and rebuilds alone. That costs four times a round's download, so it stays the last resort.
Without the survey, every member would pay it for every withheld round. A member that lies about the 64th column still causes it, at doubling distances.
With rebuilders that never answer, 24 members sampled after about 14 s, and before not within eight minutes.

Gatherings first had the priority of the node's own downloads. Columns that were announced meanwhile then waited 10 s behind them on a slow link, so they now have a lower one.
Where all links are slow and no full-custody node is up, nearly every member gathers, and some miss the limit. Waiting twice the transfer time first was not kept:
of ten such seeds, the same six failed either way, with 43 violations against 54.

## The order of work on a slow downlink

At 750 kbit/s, an interval carries about 75 columns, and reconnecting after a partition takes a quarter of that. The traces showed a full link that did the wrong work first.
Custody is due after one interval, samples after three, and rounds from before a restart later still. So due custody has its own priority, newest round first.

The table covers 15 slow-link seeds that had failed. Other changes landed between its two parts.

| Change, on top of the line before | Violations | Columns missing at the deadline |
|---|---|---|
| Before | 62 | 245 |
| Newest round first, and a restart's backlog pauses for a new round | 52 | 186 |
| A header that is 8 s old is left to backfill | 43 | 167 |
| Before, later | 35 | 164 |
| Sources of lower priorities do not hold back due custody | 30 | 148 |
| Due custody never pauses for a new round (not kept) | 27 | 169 |

The last line only moves the misses to the new round. Differences of a few violations are noise.

## Cost elsewhere

These runs have 128 members, and the changes up to the first part of that table.

| Scenario | p99 before | After | Bytes per useful byte before | After |
|---|---|---|---|---|
| `restart-churn` | 0.807 s | 0.791 s | 1.31 | 1.31 |
| `fast-rounds` | 0.852 s | 0.888 s | 1.18 | 1.18 |
| `hostile` | 1.027 s | 1.031 s | 2.13 | 2.17 |
| `mass-failure` | 1.093 s | 0.936 s | 1.32 | 1.32 |
| `thin-columns-rebuild` | 2.583 s | 2.514 s | 1.51 | 1.52 |
| `rebuild` | 9.289 s | 9.207 s | 1.60 | 1.59 |
| `holdout/thin-columns-churn` | 8.869 s | 7.864 s | 1.66 | 1.68 |

## Not solved

Of 5,049 new ordinary seeds at 9604c0d, two failed and two came within a fifth of a deadline. At 875f754, eight of 4,992 had been late.
The least slack is in a round whose publisher fails during the release, without a full-custody node. The first stripe is requested after 6 to 7 s, and each slow rebuilder adds 3 s.

## Wrong guesses

- The first four seeds all restore the publisher from an old disk. That was unrelated.
- The late custody after a partition looked like slow backfill. Backfill had not started.
- The first survey took a round number for a round. Announcements name no variant, and two of the next five failures had two variants.
- The first requests to the publisher included columns that the node stored as a temporary custodian. Five of 4,500 seeds reported them as repeated downloads.
