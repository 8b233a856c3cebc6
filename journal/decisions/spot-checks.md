# Spot checks

## Problem

A member can advertise columns and drop its old rounds. Live rounds never show it, because they read only new data, and `backfilling` is a legal answer. The checks that find it must stay under 1% of a node's traffic, at any round size.

## Cost of a check

Measured on loopback with real nodes, sha256, counting the UDP packets of both directions with 28 header bytes, three times each:

| Step | Bytes | Charged |
|---|---|---|
| One cell on an open connection | 2,618 to 2,619 | 2,872 |
| Handshake and one cell | 10,336 to 10,473 | 13,112, with the idle minute |
| The idle minute until the connection closes | 494 to 934 | |

A connection costs three cells. Checking only connected peers would be four times cheaper, but a member of 6,000 is connected to few of the others, and a member that refuses connections would never be checked. So the auditor dials.

## Rate

- **A fixed timer** was rejected by arithmetic. One check per round is 0.16% of a 48-row round on an open connection, but 3% of a 2-row round (88 kB received), and 15% with a handshake.
- **A share of the bytes actually received** was rejected too: a full-custody node or one that backfills would earn many times a member's credit and spend it on members' links.
- **A share of the smallest member's 16 columns** is what runs: 0.8%, plus 4 bytes a second so that checks go on when publishing stops.

Simulated with `engine.NewNetwork`, forest, KZG sizes, seed 1, one run each:

| Members | Rows | Rounds | Received per member and round | Charged | Checks per member and round | Not passed |
|---|---|---|---|---|---|---|
| 256 | 48 | 20 | 1,771,808 B | 0.72% | 1.53 | 0 |
| 256 | 2 | 60 | 88,465 B | 0.56% | 0.06 | 0 |
| 48 | 0 | 300 | 13,613 B | nothing to check | 0 | 0 |

The last row bounds the idle allowance: 48 B a round is 0.35% of an idle member's traffic.

The price is slow coverage with small rounds. The `audit` command has no budget and covers that case. Sharing findings between nodes would be faster, but a failed read is no proof, so any member could accuse any other. It was not built.

## What a finding means

- **Per member, not per column.** Evidence per column would need 8 to 128 times the checks. A member that fails one cell counts as failed for all its columns.
- **A pass does not clear a failure.** A member with only recent rounds would alternate between both states. Rechecks draw from the failed round and older ones, and three in a row must pass.
- **Down or silent.** After 10 s without a reply the node pings. A pong means `silent`, and none means `unreachable`. The command takes its own handshake as that evidence.
- **Two margins.** A node that has just started has audited nobody, so alerts on the audited margin would fire at each restart. Alerts use the presumed margin.
- **The custodian margin is a lower bound.** The exact number is a covering problem. The 64th highest column count takes one sort, and can only understate.

## On a real network

A devnet of 33 processes (sha256, 24 rows every 2 s) ran on a shared 32-core host with a load average near 1,000. Two members were killed, and one was restarted with an empty store and a backfill rate near zero. About two minutes later, all 31 running nodes listed both killed members as `unreachable`, and 23 of the other 30 listed the third as `backfilling`. No healthy member was listed, after 4,488 checks.

## What went wrong

- The first screenshot showed 33 of 33 members live 12 s after two had been killed. Liveness came only from checks and failed dials, and nobody had redialed them. The auditor now also reads the keepalive's suspicion of connected peers.
- Check cells would have counted as downloads in `received_column_bytes`, and in the simulator's rule that a restart fetches nothing that is stored. A full-custody node stores everything that it could check, so avoiding stored columns was no option. Both now leave out the one-cell checks.
- The dashboard's timeline would have made a new node download samples of up to 60 old rounds, because asking for a verdict starts sampling. It stops at the first older pending round.
- A uniform draw found a wiped member too late. It lacked only its first 12 rounds and a round arrived each second, so the chance of a hit kept falling, and the end-to-end test timed out in 3 of 48 runs.
  Backfill always restores the oldest rounds last, so every second check now draws from the oldest sixteenth. The unchanged test then passed 48 of 48 runs, in at most 41 s. A gap elsewhere in the window is found half as often.
