# Test of the retention floor

A model tester that had not written the code read it against promises 3 and 5, and then tried single faults. All finds but W130 came from reading.

## Finds

| Bug | Shown on | State |
|---|---|---|
| S50: early expiry after `--base-round none` | Real processes | Fixed |
| S51: a publisher ages any number with two proposals | Simulator, one voter | Fixed |
| S52: false ages after a missed base or launch | Simulator, one voter | Fixed |
| S53: fast clocks at the upgrade | Simulator, one voter | Fixed for skipped numbers, open for bursts |
| S54: a round in an old gap | Simulator | Open |
| W131: `expired` after an upgrade that follows a missed recovery | Real processes | Fixed |
| W132: `expired` for rounds that an earlier release pruned early | Simulator | Fixed |
| L45: no uptime on full disks | Simulator | Fixed |
| W130, H85: file IDs | Real file systems; emulated IDs | Open |

## What held

Real processes on loopback: 6 to 8 nodes, sha256, one-second rounds, windows of 20 to 40 s, on a shared and loaded host. One client published, and another fetched the oldest submission of the window, listed and audited about once a second. A run fails on an early `expired`, an omitted entry or a lost round. Clocks were shifted by a build that reads an offset from a file. Each case ran once or twice, after the fix of S50, and not all after the later fixes.

| Case | Result |
|---|---|
| `retention` edited in the file of all nodes (before the fixes) | No node starts. |
| `--base-round` below the floor | Refused as expired. |
| Upgrade of a full window: 0246dc9 (right and fast clocks), 0c6ec55 (fast, slow), 81e0f60 (slow), a6211bf (right, fast, after a key rotation, after a stall of over a window) | Nothing early. With slow clocks, the stored rounds stay for one more window, so the disks must hold two. `list` and `audit` were unavailable for 1 to 5 attempts. |
| Five times: pause 4 of 6 voters, then kill them and both publishers; submissions of 50 kB and of 8 MB | Gaps crossed the floor. `list --follow` showed each acknowledged submission once. |
| All disks filled, all nodes killed every 9 s | The floor rose, and acknowledgements resumed each time that segments expired. Rounds that are given up age only from that decision, so 70 numbers were retained with a window of 40. |
| `--replace-committee`, intervals of 0.5 s and 2 s, `--rotate-registry-key` | Nothing early, and no audit blamed a member. |

The simulated scenarios `retention`, `old-disks-short-window` and `repeated-disk-faults` had no violation.

Restores of a store by `cp -a` (new and existing directory), `tar` (both), `mv` of a copy, and hard links into a new directory were recognized on ext4, tmpfs and two overlays, and no remount of the overlays was taken for one. `rsync` was not installed.

## Cost at 129,600 rounds (read, not measured)

A node does about 8,000 comparisons per checkpoint, and writes a state of a few KB once a minute. Each member fetches one proof per step of 101 minutes, and a voter at most one more. The upgrade lists the window once, in 32 pages, and holds 3 MB meanwhile.

## Review of the changed tests

The new scenarios check all nodes and the committed floor each second, which is stricter than the deleted tests of wall clocks. Three cases had lost their test, and have one again: a member that missed a key rotation and two windows, a backfill after a long range without headers, and a floor that rises after `list` has read its checkpoint.
Two deletions are weaker by design. Time in which all nodes are down or suspended no longer counts. And if the floor rises during a `list`, while a late node still supplies the whole first batch of 128 indexes, the list can still end with a truthful `expired`; the expected failure for that was deleted with the claim that P49 is closed (read, not run).
The change of the simulator's `getRetainedRounds` covers every number that was released within the window.
