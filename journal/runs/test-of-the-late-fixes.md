# A test of the late fixes

A model tester that had written none of them examined the fixes of S53, S54, S70, L54, W130, W160 and H100. The host had 32 shared cores and a load of 30 to 150.

## Finds

| Bug | State |
|---|---|
| [W130](../bugs/bug-w130-file-ids.md): a power loss could hide a restore | Fixed |
| [L200](../bugs/bug-l200-readmission-without-the-registry.md): a readmitted voter lacked the registry | Fixed |
| [H100](../bugs/bug-h100-second-record-dropped.md): the remainder | Fixed |
| [H200](../bugs/bug-h200-empty-pages-starve-the-network.md): a scan starved the network | Fixed |
| [P200](../bugs/bug-p200-record-check-dials-late.md): seed 971602 | Fixed |
| [P201](../bugs/bug-p201-retransmissions-pass-the-mtu-check.md): the MTU check | Open |

The promises did not name two limits that the fix of S54 leaves, and now do: a round that is first stored in a closed gap stays `pending`, and a withheld seal shortens the time after the verdict.

## What held on real processes

Both scripts ran at 0ed9b48e, with one-second `sha256` rounds and a publishing customer. Neither was run on a program with the bugs.

| Fix | Faults | Result |
|---|---|---|
| L54, L200, W130 | Five voters for 200 s. One directory added and removed members, and another removed, added and reseated voters. Nodes were cut off in turn, and voters were restored 20 times from copies or hard links. | 31 committees acted. All 164 commands succeeded, no confirmed change was lost, and all 151 acknowledged entries were listed once. An earlier run lost no change either, but its script called `list` wrongly. |
| S54 | Nine voters, a window of 40 s, and four partitions of 25 to 55 s that cut off publishers with the full-custody node. | Of 276 expired rounds, none expired within 40 s of its first observed acceptance, apart from the two that preceded the observation. Three stayed for 87 to 89 s, as a gap should. The run does not show that a closed gap refused a round. |

## By reading only

- **S53, W160** and the two commits of the API tests: no fault was found.
- **S70:** the reset waits for any quorum, which may consist of restored voters. A revocation could thus be missed if a base discards it, most voters are restored too, and the only intact one answers the push late. That was not run.
- **Not examined:** a handover with full disks or during an interrupted rotation. `downloadSuccessor` still has no test.

The changed tests of b6c86159, 330bbf58 and 846680ab are as strict as their designs allow. The checker's change in 69429543 extends to a dishonest member's raised columns the credit that its first ones had.

## Sweep

Of seeds 2000100 to 2000129, two failed with these fixes. 2000115 misses a slow link's storage deadline, as at 681190e4. In 2000128 a client could not connect to a member whose downlink had fallen below its cross traffic, which is the symptom of P1. It passes at 681190e4 and at 0ed9b48e.

## The reproducers

| Run at da82c632 | Result |
|---|---|
| 134 controls | 132 exit 0. |
| W45's control | It exited 1, because its retry had no key and so was a new entry. With a key, the case and its control exit 0 on later code. |
| W10's control | It exited 2: a request for a verdict after the failover got an error, which the script does not log. That was not traced. It and the case exit 0 on later code. |
| The slow cases H21, W15 and `--permanent` of W32 | All exit 0. Their controls were not run. |

At ceb4b224, 133 of the 134 other cases exit 0. W1's script exits 2, because alt-DA now refuses its proxied `PUT` without a password. The gateway's author sends that `PUT` directly, which is as strict, since the read under test still passes the proxy.
W13 and W45 now submit 100,000 bytes, because only a large submission has its own file in the new queue. They were not run on a program with their bugs. At d2339882, those two, W1 and their controls exit 0.
