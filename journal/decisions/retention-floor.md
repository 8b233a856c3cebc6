# A committed retention floor

This supersedes the pruning rules of `storage.md`, `backfill.md` and `answers-by-proof.md`, and the fixes in the bug files L18, L31, P37, P43, P49 and S34.

## The problem

Six predicates decided expiry, from wall clocks, release times, round numbers and polls. Each fix of one clock fault caused another, and six bugs stayed open.
L18's file proves that no node can solve this alone: after a restart, a long outage and a fast clock give it the same inputs. But an outage of the whole network adds no rounds, so it need not count. What remains is time that some quorum has measured while it ran.

## Options

| Option | Result |
|---|---|
| The median of the voters' wall clocks | Not built. In a model (15 voters, 60 days, one-minute steps), five minutes of mostly fast clocks pruned rounds at an age of 0.25 days, for good. |
| Each voter votes by its own observations, with no ages in the checkpoint | Not built. A committee of mostly new members would stop pruning for a window. |
| One `age` counter, which a voter lets rise by the time for which it has known the last value | Not built, although it was the plan, and safe in the model. Every rise loses the commit's latency. Time that a publisher holds back is lost for good. Worse, a rise that only dead or restarted voters could vouch for blocks all checkpoints, in later terms too, until the others have waited as long. |
| **Marks: "round r is at least i/64 of a window old"** | Built. Each mark is true by itself, so knowledge merges by maximum, nothing is lost, and a term can drop unproven marks without retracting a decision. |

The floor is a separate field that follows the last mark by one checkpoint. If it were derived from the marks, dropping marks would lower it.

The voters report their marks in a message of their own, 256 times per window. A report inside each vote would cost up to 255 × 200 bytes per round, and the publisher's own clock would make restarted voters refuse. The publisher takes the lowest report within 1/64 of a window of the quorum's, so nearly all voters can vote at once.

## Hazards

- **Full disks.** Checkpoints without a round carry the floor, and votes and proofs use reserved space. So the floor cannot also require newer round numbers, and rounds now expire during a stall too.
- **A publisher that withholds the floor.** Voters refuse new rounds only if they know a much higher floor *and* the checkpoint retains more than 9/8 of a window. With the first condition alone, a voter that outlived an outage of the others would refuse for a window (`TestVoterThatOutlivedAnOutageOfTheOthersKeepsVoting`). The refusal stops acknowledgements and names the cause. It cannot stop a hostile publisher from filling disks, because members also store uncommitted rounds.
- **A hostile quorum.** The plan kept everything after the newest round known half a window ago. A node that had joined or returned would then have held 1.5 windows. The guard instead keeps the rounds that the node saw released less than a window ago, so it never binds for long under an honest floor. Clients have no guard.
- **Reused numbers.** A round ages only once the voter has its proof. Counting the votes that it would not retract was wrong (`bug-s50-ages-from-votes.md`). Bases and launches delete ages.
- **The upgrade.** The first ages come from wall times once, with the old safeguards. Most voters with fast clocks at that moment, and a burst of rounds in the window, still prune early (`bug-s53-upgrade-with-fast-clocks.md`). That is L18's trigger, for one start.
- **A round that is given up** ages from that decision. A hostile publisher that gets it accepted later has shortened its time.

## Wrong guesses

- I took a launch for a base. It names none, so a node that had missed one refused the reused numbers, and its old proof could prune them at other nodes. I found both by reading, after the first landing.
- The first scenario tests checked only the stores, where the guard hid an early committed floor. One of 18 deliberate faults in the code survived for that reason, and one more because each start estimated the ages again. Both fail tests now.
- The polls that compared clocks also told the fuzz test's node of new rounds, because its mock peer ignored `ChainHead`.

## Measurements

Real processes on loopback: a publisher, 2 full-custody nodes and 4 members, sha256, one-second rounds, a window of 30 s, on 3 cores of a host with a load average near 70. A client published, listed, audited and fetched throughout. Each row is one run. An age runs from a round's first appearance in any status to its pruning at a node, polled every 0.1 s. The clocks were shifted by a build that reads an offset from a file.

| Run | Prunings | Least age | Median | Most rounds at the publisher |
|---|---|---|---|---|
| No fault | 245 | 32.0 s | 32.1 s | 33 |
| All clocks a year ahead, a year behind and an hour ahead, with six kills of all nodes | 612 | 32.1 s | 34.3 s | 35 |
| 16 random kills, pauses, wipes and clock steps | 588 | 31.8 s | 33.1 s | 35 |
| All members' disks filled, and never freed by hand | 455 | 30.3 s | 33.3 s | 44 |
| Upgrade of a full window from 0246dc9, with a launch | 311 | 31.3 s | 32.5 s | 33 |
| The same from 0c6ec55, without a launch | 283 | 31.6 s | 32.7 s | 34 |
| From 81e0f60 | 304 | 31.4 s | 32.6 s | 34 |
| From a6211bf | 302 | 32.0 s | 33.4 s | 34 |

No audit reported a lost round. Lists omitted only the submissions of 0246dc9, which had no index. After each upgrade, `list` and `audit` were unavailable until the first floor was committed: for one attempt, or until the launch.
The readers paused while all nodes were killed, and from the filling of the disks on. With full disks, acknowledgements resumed once the first segments expired.
In the simulator, a preloaded window of 129,600 empty rounds was upgraded and run for 22 hours. No round was pruned early, and none stayed 1/30 of a window too long.
