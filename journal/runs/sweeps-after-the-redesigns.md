# Sweeps after the redesigns

`colonnade-lab sweep` in the simulator, with new ordinary seeds.

| Commit | Seeds | Failed |
|---|---|---|
| 9eea86d7 | 970000 to 970599 | 3 |
| a4ef40ab | 971000 to 971699 | 1 |
| 7c6438f3 | 972000 to 972699 | 0 |

a6211bf passes all four of those schedules. None showed a loss or a wrong definitive answer of the product.

- **970122** kept sampled rounds `pending`. It is H92.
- **970478** reported an accepted round as lost. The round was stored, and the committed floor was two rounds below it. The simulator had left it out of its inventories, because a superseded round with the same number was older than the window.
- **970513** dropped a submission as too slow, with a retryable error. The publisher was paused for 40 s between the signing and the release of its first round, and counted from the scheduled release.
- **971602** kept a sampled round `pending`. It passes at 7c6438f3, which has the fix of H92, but was not traced. A standby joins 5 s before the first release, and the publisher is paused after it. The median wait for that first round is 16.7 s, against 2.3 s at a6211bf. The stricter check of a starting member's record is the likely cause. It was traced later, as [P200](../bugs/bug-p200-record-check-dials-late.md).

`TestRoundsAgeFromTheirActualRelease` runs 970478 and 970513.

## Seed 7100118: the checker miscounted a dishonest member

At d84c8705 the checker found 63 held columns at round 8's first acceptance, where the publisher had counted 64. Their lists of custodians differed in one signer: a dishonest member whose custody had risen from 8 to 24 columns, and which attested all 24. The checker credits a dishonest member with whatever it attests, since the history has no commits of it, but knew only its first 8. It now uses the raised count too. The product is unchanged.

## After the new planner, seal path and queue

At 4bae67f4, 399 of the ordinary seeds 973000 to 973399 had no violation. In 973170 no live round is released, as with 681190e4; it was not traced.

At b2768dbf, 6 of the 200 slow-link seeds 8200000 to 8200199 had a violation, which is no better than the earlier 2.5%: 8200015, 8200032, 8200056, 8200112, 8200139 and 8200160. Each first violation is a missed deadline or a timeout. None was traced.

At 4bae67f4, 499 of the ordinary seeds 973400 to 973899 had no violation. In 973481 one member stores its columns after the deadline, while the publisher is wiped and the hubs are cut off. That seed passes with 681190e4, and was not traced.
