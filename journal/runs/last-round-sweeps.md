# Sweeps of the last round

All use the default flags of `colonnade-lab sweep`.

| Code | Seeds | Result |
|---|---|---|
| 16a36b0 | From 900,000, fewer than 600 | No violation in 4.1 core-hours. The run was stopped, so the number of finished seeds is unknown. |
| 4503fc4, with the fix of P18 and an earlier version of that of W44 | 901,000 to 901,099 | No violation. |
| d6ef96c | 910,000 to 911,999 | 2 of 2,000 failed. |
| d6ef96c, slow links | 1,910,000 to 1,910,999 | 33 of 1,000 failed. 81e0f60 failed 12 of 512 other seeds, under a less strict checker. |
| With the fixes of W69, P33 and P35 | 912,000 to 912,249 | 1 of 250 failed. |
| The same, slow links | 1,911,000 to 1,911,249 | 7 of 250 failed. |

The long tests of the simulator and of `internal/protocol` passed at 16a36b0, including seed 2675 and `TestFallBesideATCPUploadIsFollowedWithinThreeRounds`. Their earlier failures were not traced.

## Failures of the last four sweeps

Each seed is listed by its first violation. None of those is a loss or a wrong byte. The further violations were read for the ordinary seeds, and for the slow-link seeds of d6ef96c except 1910978; they include none either.

| First violation | Seeds | Cause |
|---|---|---|
| A smaller advertised set | 1910042, 1910166 | [W69](../bugs/bug-w69-disk-from-a-pending-rise.md), from the fix of W25. Fixed. |
| The same, and then `not_custodied` | 912112 | [W79](../bugs/bug-w79-restored-sample.md). Fixed. |
| `backfilling` for a stored column | 910644, 911510; not traced: 1910546, 1910978, 1911201 | [P32](../bugs/bug-p32-shared-round-refused-by-number.md), from the fix of W11. Fixed. |
| Sampled, but pending for too long | 1910035, 1910052, 1910092, 1910211, 1910421; not traced: 1910438, 1910630, 1910742 | [P35](../bugs/bug-p35-starved-record-check.md), from the fixes of W26 and W44. Partly fixed. |
| No accepted round | 1910792 | No bug. The only publisher left reached 55 of 96 voters, and an election needs 58, as at 81e0f60. |
| Late custody or sampling | 18 at d6ef96c, and 6 afterwards | Not traced. The symptoms are those of [P2](../bugs/bug-p2-slow-link-deadlines.md) and [P3](../bugs/bug-p3-links-below-the-floor.md). Many members are late in 1910189, 1910684 and 1911087. |
| A read timed out | 1910100, 1910256 | Not traced. The symptom is that of [P1](../bugs/bug-p1-reads-on-slow-links.md). |

The last two kinds are those that 81e0f60 had. They hit 2.0% of the slow-link seeds at d6ef96c, against 2.3% then. So the other rows account for the rise to 3.3%.

## Confirmation with 6,000 members

Each row is one run of `colonnade-lab simulate scenarios/reference.toml --members 6000 --scale 1`, with `kzg` and five rounds. The first is the figure recorded at that release.

| Code | Median | p99 | p99 of round 1 | p99 of the other rounds |
|---|---|---|---|---|
| 81e0f60 | | 0.74 s | | |
| d6ef96c | 0.768 s | 2.323 s | 2.355 s | 0.806 to 0.831 s |
| With the fix of [P33](../bugs/bug-p33-witnesses-wait-for-hubs.md) | 0.768 s | 0.865 s | 0.898 s | 0.806 to 0.828 s |

The remaining 0.07 s of the later rounds matches the witnesses' round trip after the seal; no run isolated it. The slowest member of round 1 waits 3.2 s, for a custody chunk. Members receive 1.12 bytes per useful byte.

## After the fixes of W79, P32, H55, W26 and P35

| Code | Seeds | Result |
|---|---|---|
| With the fix of W79 | 913,000 to 913,099 | No violation. |
| With all five, before a rebase | 913,100 to 913,199 | No violation. |
| 2735fd5, slow links | 1,912,000 to 1,912,099 | 1912071 and 1912080 store or sample late. Both also fail without the fixes of W79, H55, W26 and P35. |

Of the eight seeds of P35, six pass. 1910211 is [explained](../bugs/bug-p35-starved-record-check.md). In 1910630 a client now cannot connect to a member on 1.5 Mbit/s beside an upload, as in [P1](../bugs/bug-p1-reads-on-slow-links.md); that member made no dial beyond its budget.
One run each of `restart-churn` with 256 members gave a p99 of acceptance of 0.823 s before those four fixes, and 0.820 s after.

## Later sweeps

| Code | Seeds | Result |
|---|---|---|
| f2ed532 | 920,000 to 921,999 | 4 of 2,000 failed. |
| 92f34ff | 940,000 to 940,749 | 1 of 750 failed. |
| 4815aaa | 940,750 to 941,999 | No violation. |
| 92f34ff, slow links | 1,940,000 to 1,940,499 | 13 of 500 failed. |
| 4815aaa, slow links | 1,940,500 to 1,940,999 | 4 of 500 failed. |

Sweeps from 930,000 and 1,920,000 were interrupted, and have no result. The second had 12 delays or timeouts in about 500 seeds.

| First violation | Seeds | Cause |
|---|---|---|
| Late custody | 920066, 921622 | [P5](../bugs/bug-p5-publisher-dies-without-hubs.md). |
| `backfilling` for a stored column | 921889 | It passes with the fix of [P32](../bugs/bug-p32-shared-round-refused-by-number.md). |
| No accepted round | 920997 | No bug. 53 of 97 voters answered, and an election needs 59. |
| No accepted round | 940699 | A third of the voters joined late, and the publisher restarted before its first term. A logging build shows a pending launch with at least ten silent voters until the end, and the lab confirms only without any. It passes if the lab confirms despite them. This is the documented wait of L2's fix; 81e0f60 publishes in that schedule. |
| Accepted with too few copies | 1940194 | A false alarm, [T8](../bugs/bug-t8-publishers-own-commit.md). Fixed. |
| Late custody or sampling | 14 slow-link seeds | See below. |
| A read timed out | 1940012, 1940027 | See below. |

## The 16 delays from seed 1,940,000 on

A model read their histories, at the commits of the sweep. Every violation is a missed deadline or a timeout, and none is a wrong answer or a loss.
Every member caught up by itself, except that one round of 1940775 expired first, under a retention of four rounds.

The table describes the first late member. "Transfer" is the time of its due columns at the whole downlink, whereas a deadline leaves at least 12 s. "Late" is the worst of all violations.
The last column is what the history shows; no experiment confirmed it as the cause.

| Seed | Down; up, in Mbit/s | Transfer | Late | Circumstances |
|---|---|---|---|---|
| 1940012 | 0.56; 0.56 | 0.1 s | One read | Other traffic had 2.7 times the downlink's rate for 4 of the read's 10 s, as in P1. |
| 1940027 | 3.1; 3.1 | 0.04 s | Two reads | Sixteen members had just joined. The member estimated its idle uplink at 0.74. |
| 1940043 | 0.75; 3.1 | 1.2 s | 1.7 s | After a partition, 26 columns of later rounds came first. |
| 1940081 | 1.5 beside TCP; 0.19 | 0.6 s | 0.2 s | A joiner stored 26 columns of other rounds meanwhile. |
| 1940125 | 1.5; 3.1 | 2.3 s | 21 s | After a partition, the round got one column in 47 s, although live rounds took under a quarter of the link. The next round was withheld. |
| 1940143 | 0.75; 3.1 | 1.2 s | 4.7 s | One of 24 joiners, without a hub |
| 1940251 | 0.75; 3.1 | 3.5 s | 1.5 s | After a partition, 20 columns of earlier rounds arrived meanwhile. |
| 1940290 | 3.0 beside TCP; 0.19 | 0.3 s | 3.2 s | Both hubs were paused, and the publisher was wiped. |
| 1940328 | 1.5 beside TCP; 0.31 | 7 s | 22 s | Three rounds of 24 columns after a partition, without a hub |
| 1940339 | 3.0 beside TCP; 0.19 | 1.2 s | 2.5 s | A rise to 24 columns, a restored disk and a partition. Then 32 members died. |
| 1940369 | 0.75; 0.75 | 9.3 s for 64 columns | 22 s | The publisher released 100 columns and died, without a hub. The members rebuilt the others, as in P5. |
| 1940429 | 0.49; 0.49 | 1.8 s | 0.8 s | A wiped member had just started. |
| 1940775 | 1.5; 0.19 beside TCP | 2.7 s | 11 s, or expiry | A restored disk and a rise to 32 columns. A later round was sampled first. |
| 1940849 | 1.5 with bursts; 0.19 | 0.6 s | 1.1 s | After a failover, the member fetched two rounds with one number. |
| 1940895 | 1.5 beside TCP; 0.19 | 2.3 s | 4.6 s | The next round's 32 columns arrived meanwhile. |
| 1940952 | 1.5; 0.75 | 0.6 s | 1.0 s | 58 of 96 members were cut off, and the publisher stopped, without a hub. |

So the links could have carried all cases except perhaps 1940012 and 1940369, and none belongs to P3. The order of work was not changed: later rounds delay some of these members and earlier rounds others, and P2's attempts fixed no seed.
The best lead is 1940125. Recent rounds are served newest first, so the retries for a withheld round may hold back the round before it.
At 42e65fc, eight still fail: 1940043, 1940125, 1940143, 1940251, 1940290, 1940339, 1940369 and 1940895. The others pass, presumably by chance.

## After the survey of W44

At d36c057, seeds 950,000 to 950,499 had no violation. At 1e342e7, one of seeds 952,000 to 952,249 failed: 952070 accepts no live round, also at f83c197.

That is no bug. Of its 96 voters, 34 start only after the only publisher has been killed for good, and 6 others flood and are banned. A logging build shows 56 connected voters, and briefly 57, whereas an election needs 58. The publisher reports `too_few_members`.
81e0f60 accepts no round in that schedule either. Without the flooding, 2a4cf5b accepts all five rounds that precede the kill, without a violation. The first guess, that the schedule's kills leave no quorum, was wrong: the lab skips those of the members.

Five of the slow-link seeds 1,952,000 to 1,952,249 failed. They are delays, and are listed under [P2](../bugs/bug-p2-slow-link-deadlines.md#later-seeds).

## Slow links at 2a4cf5b

Of seeds 1,960,000 to 1,960,999, 25 failed. A model checked all their violations, and none is a loss, a wrong byte or a wrong definitive answer.

| Violations | Seeds | Bug |
|---|---|---|
| Late custody, sampling or acceptance on a slow link | 20 seeds | [P2](../bugs/bug-p2-slow-link-deadlines.md#later-seeds) |
| A read timed out | 1960611, 1960681, and one of those 20 | [P1](../bugs/bug-p1-reads-on-slow-links.md) |
| A late rebuild without hubs | 1960744 | [P5](../bugs/bug-p5-publisher-dies-without-hubs.md) |
| No rebuild after dropped chunks | 1960573 | The remainder of [P6](../bugs/bug-p6-dropped-early-chunks.md) with `pull` |
| `backfilling` for a stored column | 1960963 | The limit of [P32](../bugs/bug-p32-shared-round-refused-by-number.md) |

## The last ordinary sweep

Of seeds 960,000 to 961,999, two failed, and neither with a loss or a wrong answer. The first 250 ran shortly before 540a82d, the next 1,250 at that commit, and the last 500 at 67c98fd.

| Violation | Seed | Finding |
|---|---|---|
| No accepted round | 960524 | No publisher starts a term. It passes without the late joiners, the silent members or the standby's power loss, which suggests the pending launch of 940699. Removing unrelated events also makes it pass, so that is not proven. 2a4cf5b fails too. |
| A late rebuild | 961261 | [P53](../bugs/bug-p53-no-rebuild-after-a-restart.md) |

## Confirmation with 6,000 members at f3ec75b

The command is the one above, with one run each. The changelog has the first two rows.

| Code | Further flags | p99 | Median acknowledgement | The publisher's upload per round |
|---|---|---|---|---|
| 81e0f60 | | 0.735 s | 11.3 s | 18.9 MB |
| f3ec75b | | 0.799 s | 11.6 s | 32.8 MB |
| 81e0f60 | `--configure-rates --rounds 3` | 0.733 s | 11.3 s | 21.7 MB |
| f3ec75b | `--configure-rates --rounds 3` | 0.790 s | 11.6 s | 35.6 MB |
