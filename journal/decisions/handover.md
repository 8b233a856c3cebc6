# A handover carries the registry and the reservations

This closes [L54](../bugs/bug-l54-handover-carries-no-registry.md), and supersedes "the election stays unchanged" in [reserved-versions](reserved-versions.md).

## The problem

A command asks only the acting committee, and an election told a new committee nothing about registries. The model of reserved versions had assumed that the chain is carried, which was true only for configurations.
The simulator now shows the loss: with registry pages dropped, a committee of seven started its term while only two of its voters had the confirmed registry.

## Options

| Option | Result |
|---|---|
| Grants carry a registry head, and the new committee waits for the highest. | Rejected on paper. One voter could name a registry that nobody has. Ignoring that voter after a timeout would also ignore a slow honest one. |
| New voters grant no reservation until they have the registry. | Rejected on paper. Each voter would need a proof of what the old committee had. |
| The new committee must have the publisher's current registry. | Rejected on paper. A script that changes the registry continuously would starve the election. |
| The candidate reads each voter's state after its grant, and wins only once a quorum of the new committee has stored the highest. | Chosen. |

The candidate uses the commands' `ReservationRequest`, so no message, stored format or rule of a voter changes. It only wins later, so the checkpoint model is unchanged.
A report counts only if the candidate has its registry. A liar is then a silent voter, and no timeout is needed. Committees with the same seats skip the exchange, as in a key rotation.

## The same mistake elsewhere

All of this comes from reading the code.

| State | Finding |
|---|---|
| Reservations | Not carried. A repeated `registry send` could confirm version 4 at the new committee, although the old one had reserved version 5, which a single node held. They are signed, so the candidate now forwards them. |
| Configuration | A term names its version. But a voter could confirm an update while the write of its grant was in progress. A report with another version now does not count. |
| A command during a handover | It counted old voters that had granted the term of a committee which it did not know, such as that of a superseded registry. Those replies no longer count, until a proof supplies that committee. |
| Token log, retention floor, committee ranges | They are sections of the checkpoint, which each term commits again before it starts. |

A handover now needs a write of the registry, and full disks free space only during a term. So the registry has reserved space, as the vote has.

## What remains

- A readmitted voter counted as intact without a check of its registry or reservations. That is [L200](../bugs/bug-l200-readmission-without-the-registry.md), which is closed.
- A voter that has an unfinished rotation of the registry key counts as silent in a handover, until the command is repeated.
