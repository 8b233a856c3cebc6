# Sweep findings: late acceptance and stalled backfill

Five schedules had violations at commit 7284414 (`colonnade-lab sweep --seed N --count 1`). Each cause was found in a message trace of one affected member.
All figures are from the simulator: 48 to 96 members, scale 8, 25 Mbit/s links. All causes were in the product; no checker rule changed.

| Seed | Violations before, after | Cause | Fix | Test |
|---|---|---|---|---|
| 32346 | 44, 0 (promise 3) | A superseded variant of round 13 was unobtainable. Announcements name no variant, so members announced the other variant's columns, refused the requests, and were queried again after 4 s. A wiped member with 24 columns sent 89 refused requests a second at repair priority, which starved its background backfill. | The delay before a member is queried again doubles, up to 16 times its initial value, until it delivers. Queries to one member in 10 intervals fell from 29 to at most 3. | `TestAnnouncementsOfAnotherVariantAreRetriedWithBackoff` |
| 30712, 31688 | 7 and 1, 0 (promise 1) | No live member advertised a sampled column. The withholding publisher counted as its custodian, so the sample was never rebuilt. | Publishers do not count as custodians (commit 2bbb4ca). | `TestSampleThatOnlyAWithholdingPublisherAdvertisesIsRebuilt` |
| 31667 | 19, 0 (promise 5) | A partition left a minority with the old term's publisher. When it healed, they had no overdue round and did not poll, so they learned of the new term's round 4 only from round 5, 11 s later. | A node answers a pushed header of an older term with its newest active header, once per peer. | `TestPushOfAnOlderTermIsAnsweredWithTheNewestHeader` |
| 32497 | 6, 0 (promise 1) | Members joined at round 14 of a term that was then superseded. The new term's round 13 was released later, but by its number it preceded the join and was not sampled. | After a rewind, each header of the new term requests its own verdict. | `TestNewTermsRoundsBelowTheJoinedRoundAreAccepted` |

## Not done

Header hashes in `ColumnsQuery` and `ColumnsAvailable` would remove the refused requests altogether, but would replace one bit per round by a hash.
The fetch priorities are still strict, so many unobtainable variants on a slow link can still delay background backfill.

The verdict requests after a rewind are not persisted. If the node restarts before it accepts such a round, the round stays `pending` until someone asks for its verdict.
