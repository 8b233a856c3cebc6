# Invitations, the roster and announced releases

## The problem

A user's trial found that each volunteer sent a node ID, which the operator pasted into a sheet. The import discarded the names, warned about 378 of 6,000 valid IDs, and nothing told volunteers of an upgrade.
The waves of the manual were five manual steps each. This file supersedes the public key warning of [operator-mistakes](operator-mistakes.md).

## Where a code's use is recorded

A code must admit one node, also after a restore of the operator's directory. Only the last option was built; the others were rejected on paper.

| Option | Result |
|---|---|
| In the roster | A restore makes used codes valid again. |
| Derive the node's key from the code | The operator knows every identity key, and two users of a code share one. |
| Search for a node ID that carries a tag of the code | A tag of 24 bits takes minutes of key generation, and a removal frees the code. |
| Ask the members for their old requests | A member that is down or removed proves nothing. |
| **In the registry version that admits the node** | The voters already order and confirm registries, so concurrent and restored directories need no new mechanism. |

So a registry has signed *sections*. One command's invitations share a bitmap: 776 bytes for a sheet of 6,000, and 19 bytes for each single invitation, by the encoding. Every registry update repeats the sections, so 6,000 single invitations
within one validity would add 114 kB to each. Expired batches are pruned, and their latest expiry is kept, because a clock that is set back would otherwise revive them.
A registry with a section has a committee list, since a certificate carries a default committee as the whole registry.

The announcement of a release is a second section. It thereby spreads, persists and survives key rotations without a message of its own. As a configuration update it would have ended a term and stayed in the list of updates for good.

## Where requests wait

Durable, replicated queues at the bootstrap nodes would need a quorum, and would still not show that a node is running. Instead the node keeps its request on disk and repeats it, and holders keep it in memory.
The holder sets the interval from its request count. The request travels in a client's session with a temporary key, because a member has only 64 slots for unregistered nodes. The node signs that key, so a replay cannot keep a stopped node running.
Whether a node runs is still the holder's word. A signed time would exclude volunteers with wrong clocks, and a false claim only registers a node that was invited anyway.

The code carries the registry key's signature, which makes it 495 characters with three IPv4 contacts. A shorter code would let nodes hold requests that they cannot check, and invalid ones would then displace valid ones.

## Waves

The manual's rule was that nobody backfills, which never holds among thousands of volunteers. The rule is now two members that pass the audit for each other one, after the wave.

## Measurements

`scripts/grow-network.py` with its defaults: real processes on loopback, KZG, 12 s rounds, four submitters of 100 kB, of which two use plain HTTP without a retry. All volunteers start before the first wave.
The processes had GOMAXPROCS=2, on a host that other work shared. Each row is one run.

| Members | Cores | Code | Waves | Time to admit all | Submissions read back | Failed | Median and longest wait |
|---|---|---|---|---|---|---|---|
| 10 to 300 | 11, at a load average of up to 296 | Before the changes under "What failed" | 9 | 209 s | 108 | 0 | 12.3 s, 17.2 s |
| 10 to 300 | 4.6 obtained, at a load average of up to 400 | With budgets | 1, then stopped | Not reached | Not checked | **8** | |
| 10 to 300 | 11, without other work | fb7f9b39 | 9 | 109 s | 56 | 0 | 12.1 s, 15.9 s |
| 10 to 80 | 3 | Final | 6 | 47 s | 20 | 0 | 12.3 s, 13.2 s |

The run with 4.6 cores shared them with builds, the linter and simulations. One voter ran for 62 s and waited 1,585 s for a core, summed over its threads. The publisher twice committed nothing for 36 s and answered `not_certified`, before any admission, and `admit` waited.
The history was a few small rounds, so no wave waited long for backfill.

Wall times of the commands, one run each, on a devnet of 10 members with SHA-256, at a load average of about 100. The requests came from a program that submitted each once, so no 6,000 nodes ran.

| Seconds | 10 invitations | 6,000 invitations |
|---|---|---|
| `invite --sheet`; repeated | 0.07; 0.08 | 0.44; 0.47 |
| `invite NAME` | 0.08 | 0.14 |
| `join` | 0.12 | 0.11 |
| `requests`, with all of them held | 0.19 | 0.75 |
| `admit --dry-run` | 0.32 | 0.95 |
| `uninvite` | 0.51 | 0.42 |
| `audit`; with `--csv --down-for` | 0.14; 0.12 | 0.18; 0.19 |

A real `admit` of one wave among the 6,000 took 33 s, of which 30 s were the wait for records that those absent nodes never sent.

## What failed

- Waiting nodes reported running members as down ([W420](../bugs/bug-w420-waiting-node-reports-members-down.md)). Among 290 of them, 118 also reported the critical `catching_up`. A waiting node now omits the problems that refused connections cause.
- In a first run of 80, which also passed, 10 nodes logged `clock_offset` once they were admitted, because their headers had arrived late while they waited. A waiting node now takes no clock samples, and the next run logged none.
- Each repetition of a request began with 8 dials, as a client's does. It now begins with 3.
- I took a panic of the protocol's fuzzer for a missing network file. Its file lacked the registry key, which no parsed file can.

## Sheets

Of 60 generated variants of each sheet, 42 for `invite` and 44 for `import` gave the same result. None was misread. The others changed a value on purpose, or were refused with the cause, as is a stake with an exponent, which a spreadsheet has rounded.

One in 16 random IDs is a valid public key, and `init` has avoided those since the warning was added. So the warning stays for up to five suspects, and for a count more than five standard deviations from 1 in 16 in either direction.
A few public keys among thousands of early IDs are thus missed, until `audit` shows them as never started.
