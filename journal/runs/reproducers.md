# Adapted reproducers

The testers' scripts show each known bug of 81e0f60 on real processes. A script exits 1 if its bug shows, 0 if it does not, and 2 on a harness error. They are kept outside this repository.
The changes below are applied there; `reproducers.patch` of 754bae65 holds [the later ones](reproducers-after-the-redesigns.md). A model wrote the changes, and another reviewed their first version for strictness.

## Changes

| Bugs | Why the original could not judge the fix | Change |
|---|---|---|
| L1 | Both scripts waited for the unsafe acceptance. | They fail if any node ever accepts the round, and it is unreadable at the end. |
| L2, L4, L5 | They waited for the unsafe election or acknowledgement. | If that does not come, they end the fault, confirm a pending launch, require an acknowledgement, and apply the original check. L4 and L5 also fail if data was accepted during the fault. |
| L9, H1 | `--base-round` now asks for confirmation. | They pass `--yes`. |
| L10 | It asserted that at most 8 members had the certificate. | It stops the members with a copy, up to half of all. |
| W1, H6, H15, H17 | Their alt-DA networks have reduced durability, which is now refused. | The harness passes `--alt-da-allow-reduced-durability` if the binary has it. |
| W30 | Its three stopped members no longer prevent seals. | It stops 5 of 16. |
| W32 | It expected an acknowledgement within 400 s of a permanent loss. | While a retry is promised, only the first reference or 503 may answer it, and the token must stay valid. Three cases then require acknowledgements: after the round returns, within 400 s at a retention of 5 minutes, and 400 s after the hour for retries. |
| S12 | The mock sent its certificate only if that verified. | It always sends it, and `verify` also gets it directly. |
| H11 | The replacement now refuses until the lost members are named. | The refusal must sign nothing and name exactly those. The script then passes their IDs. |
| H12 | Restoring every voter now needs `network launch`. | It runs that command. |
| H21 | It waited for 2,080 gaps, but W35's fix spaces those beyond 2,048. Later, its restarts left no gaps at all. | It still makes 2,080 gaps. A retention of 60 minutes shortens their spacing to 37 rounds, which the timeouts add. The interval is 100 ms, and a paused voter ensures each gap. It now requires the acknowledgement after the rotation. |
| L4 | Its adapted control counted the round with the operator's token, which was accepted before the partition. | It ignores the rounds that were accepted by then, by their hash. |
| P10 | It could kill the publisher during a release, which leaves a round that nobody can rebuild. On a busy machine most rounds are empty, and 81e0f60 passed. | It kills it after an acceptance, checks the logs, and exits 2 unless over 240 rounds have a row. |
| L12, W2 | Retries and tokens were only logged. | They are asserted, and so is the fetch. |
| W8, W9 | Counting the loss passed without a repair. | W8 and a new case of W9 require the repair. |
| W31 | Any failure of the audit passed. | The audit must name the lost round. |
| S6, S10 | A crashed node passed, and S6 ignored memory. | The node must answer. S6 also bounds its jobs and its peak memory. |

The original trigger of W31 no longer ran to its end, which exposed [H38](../bugs/bug-h38-intact-disk-awaits-lost-round.md).

## Results

The runs used 12 jobs or more on 7 cores of a saturated machine, and those of all cases omit the slow W15 and H21.

| Run | Result |
|---|---|
| 133 cases at 5c41e0a | 130 exit 0. S18 exits 1, because that bug was open. W23 and P10 are described below. |
| 133 cases at 378a9af | 130 exit 0, including S18. W38 exits 1, because that bug is open. On the saturated cores, one script of W23 exits 1 as described below, and the other exits 2, because its setup timed out. |
| 133 cases at 83d9099 | 132 exit 0, including both of W23. W38 exits 1. |
| 134 cases at 969dd33 | 133 exit 0. W38 exits 1. |
| W15 and 133 controls at f83c197 | W15 and 131 controls exit 0. One of W23 exits 1 as described below, and L4's counted a round from before its partition, which it now ignores. |
| W15 and H21 at f2ed532 | Both exit 0. |
| 133 controls at 44550c1 | All exit 0. That run preceded the check of P10's logs. |
| The adapted scripts at 81e0f60 | Each exits 1. W31 ran with its new assertion and another way to lose the round. |

- `pruning_fails_commit.py` (W23) exited 1 in two of four runs, both on the saturated machine. No event was missing. Its members, whose `fsync` calls it delays, fell over 15 s behind and reported that as `store_failure`. Three runs on one overloaded core at d6ef96c repeated this, one of them before any round had expired. The report was true: the commit queue had been busy for up to 57 s. In the one run whose competing load was then ended, it cleared within 10 s. The script counts every `store_failure`, so it needs spare CPU time.
- `backfill_after_shorter_interval.py` (W20) exited 1 once, when a new member still lacked expired rounds after 25 s. Eight further runs passed, and the cause is unknown. Traced runs at d6ef96c, some on one overloaded core, did not repeat it. Reading the code found [a fault with that symptom](../bugs/bug-w20-shorter-interval.md#the-claimed-bound-had-no-header), which is fixed, but nothing shows that it caused that run.
- P10 exited 2, because its first minimum of 400 rounds with a row was too high. With the present one, it exits 1 at 81e0f60 and 0 at 5c41e0a, in one run each.
- H21 exits 1 at 81e0f60 and 0 at f83c197, with about 2,081 gaps, in one run each. Its control was not run again. At 10 ms, the first round of a term got no receipts for 2 s or more, so nothing was committed between the restarts. By reading, the second round overtakes it, which leaves it to backfill. At an interval of 2 s it had its receipts within 4 ms.
- The three cases of W32 exit 1 at 81e0f60, and 0 with its fix. The last version of L4 exits 1 at 81e0f60.
- S12, S13, W19, W31, W32 and W4 pass, but their journal files name cases that stay open and that the scripts do not reach.
- Since the fix of S26, a stopped publisher's token gets 503 after a key rotation. W38's script expects 200, and has not been adapted.
