# Adapted reproducers

The testers' scripts show each known bug of 81e0f60 on real processes. A script exits 1 if its bug shows, 0 if it does not, and 2 on a harness error. They are kept outside this repository.
[`reproducers.patch`](reproducers.patch) holds every change to them, and `patch -p1` applies it in a copy of their directory. A model wrote the changes, and another reviewed them for strictness.

## Changes

| Bugs | Why the original could not judge the fix | Change |
|---|---|---|
| L1 | Both scripts waited for the unsafe acceptance. | They fail if any node ever accepts the round, and it is unreadable at the end. |
| L2, L4, L5 | They waited for the unsafe election or acknowledgement. | If that does not come, they end the fault, confirm a pending launch, require an acknowledgement, and apply the original check. L4 and L5 also fail if data was accepted during the fault. |
| L9, H1 | `--base-round` now asks for confirmation. | They pass `--yes`. |
| L10 | It asserted that at most 8 members had the certificate. | It stops the members with a copy, up to half of all. |
| W1, H6, H15, H17 | Their alt-DA networks have reduced durability, which is now refused. | The harness passes `--alt-da-allow-reduced-durability` if the binary has it. |
| W30 | Its three stopped members no longer prevent seals. | It stops 5 of 16. |
| W32 | It expected an acknowledgement after a permanent loss. | No reply may be a second reference or a 401 for 400 s. The round then returns, and the key and the token must work. |
| S12 | The mock sent its certificate only if that verified. | It always sends it, and `verify` also gets it directly. |
| H11 | The replacement now refuses until the lost members are named. | The refusal must sign nothing and name exactly those. The script then passes their IDs. |
| H12 | Restoring every voter now needs `network launch`. | It runs that command. |
| H21 | It exceeds the runner's timeout on a busy machine. | It is marked as slow. |
| P10 | It could kill the publisher during a release, which leaves a round that nobody can rebuild. | It kills it after an acceptance. |
| L12, W2 | Retries and tokens were only logged. | They are asserted, and so is the fetch. |
| W8, W9 | Counting the loss passed without a repair. | W8 and a new case of W9 require the repair. |
| W31 | Any failure of the audit passed. | The audit must name the lost round. |
| S6, S10 | A crashed node passed, and S6 ignored memory. | The node must answer. S6 also bounds its jobs and its peak memory. |

The original trigger of W31 no longer ran to its end, which exposed [H38](bug-h38-intact-disk-awaits-lost-round.md).
