# Choosing identities that cover the columns evenly

## Problem

Custody follows from the node ID, so random identities leave some columns thin. The targets for the thinnest
column at 6,000 members are 80% of the mean with random identities, and 95% when `init` chooses.

All figures: `go test ./internal/provision -run xxx -bench . -benchtime 1x -cpu 8`, one run on a loaded
shared host.

## Members that join one by one

`init --cover-thin-columns` scores 1,024 new keys. A column's weight halves with each custodian above the
minimum, so the thinnest columns dominate.

| Members that choose | Thinnest column, share of the mean (375) |
|---|---|
| None (1,000 networks) | median 87.5%, worst 79.5%; 1 network missed 80% |
| 10% (1 network) | 97.3% |
| All (1 network) | 99.7% |

The random target is thus met with a probability of about 99.9%, not always. One member in ten choosing is
enough for the higher target. This assumes that each sees all earlier members; `init` therefore also counts
registered members that have not started.

## A whole network at once

The same method for a test network costs 1,024 keys a member: the all-choose run above took 50 s. Generating
keys dominates, so provisioning draws all members from one pool with 8,192 spare keys, and revises each
choice twice.

| Members | Time | Custodians per column |
|---|---|---|
| 24 | 0.05 s | 1 to 2 |
| 48 | 0.06 s | 2 to 4 |
| 256 | 0.15 s | 15 to 17 |
| 6,000 | 0.63 s | 374 to 376 |
| 24,000 | 1.1 s | 1,499 to 1,501 |

The cover is not perfect: 256 members give 16 custodians per column only on average.
