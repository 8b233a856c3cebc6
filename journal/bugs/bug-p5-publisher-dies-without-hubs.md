# P5: late custody if no publisher and no full-custody node supplies a column (open)

**Found by** a model's sweep, in 2 of about 5,000 seeds of an earlier version. Seeds 920066 and 921622 showed it at f2ed532b, and pass by chance in later versions. Killing the publisher at 24 moments of a release caused no violation. All figures are from simulations of 48 members at scale 8, whose downlinks have 3.1 Mbit/s.

**Seed 920066: the bytes had time.** A publisher starved some columns, and a partition began 1.8 s after the first acceptance. Two members stored their last column 0.14 s late. The one that I traced lacked 4 kB, for which each rebuilder needed 134 kB, or 0.35 s of its link, and 10 s were left. It spent 8 s on one rebuilder after another, 2.7 s each, because the connections to the other side still looked open.

**Fix.** If a stripe has not arrived after 0.6 s, the member pings its connected candidates together, and asks the silent ones last. I measured a scenario that starves columns and cuts off 60% of the members 3.8 s after the release:

| Version | Seeds with late custody |
|---|---|
| Before | 6 of 12 |
| Mark silent candidates as suspect. Many silent peers extend that timeout beyond the first hedge. | 1 of 12 |
| **Ask silent candidates last** | 0 of the same 12, and 1 of 36 |

**Cost.** Up to eight pings for each slow stripe.

**What remains.** In the one late seed, the member first spent 1.7 s on four holders on the other side, and 2.7 s on the first rebuilders. Two live substitutes then took over 5 s, during which the next round began, and the column was 0.08 s late.

**Seed 921622: the link was nearly full.** A publisher released only 64 columns, and nine members restarted 3.8 s after the first acceptance. One member had to download 64 columns of 13.6 kB to rebuild its last one. That is 2.2 s of an idle link, but TCP flows of its household shared the link throughout, and it took 9.9 s. Only a start within 2.1 s of the first acceptance would have met the deadline, and it started after 3.0 s, while holders still delivered its other columns. An earlier start would make every waiting member download 64 columns while its rebuilders are merely slow, so I did not try it.

**Tests.** `TestSubstitutesThatAreCutOffAreNotAwaitedInTurn` fails without the fix. `TestRebuildThatMeetsTheNextRoundMissesNoDeadline` searches for a seed that shows the remainder, and also runs seed 920066. `TestMembersRebuildInTimeWithoutPublisherAndFullCustodyNode` allows no violation.

**Seed 1960744: slow links make it longer.** At 2a4cf5b, a publisher released 100 columns, both full-custody nodes died 2 s later, and all members' links had 0.75 Mbit/s. Of the 64 members, 46 stored or sampled the round up to 26 s late, mostly after the rates had recovered. All caught up, except those that the schedule stopped for good.
A member's own columns take 1.2 s of such a link, and 64 columns for a rebuild take 9.3 s. All 76 violations are delays; 81e0f60 has 16 violations in that schedule. The messages were not traced.

**Seeds 9910122 and 9910257** are [two more](../runs/slow-link-seeds.md) with all links at 0.75 Mbit/s. In the second, nothing is withheld, but 40% of 48 members have left. The traced member stored the round 84 s after its release.
