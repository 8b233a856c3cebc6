# The new planner and seal path with 1,000 real members

**The question.** The tree planner, the attestations, the link estimates and the distribution of certificates were all replaced, and were tuned in the simulator. Do they hold on real processes when a hub slows, pauses or dies, and when a tenth of the members dies? One 32-core machine carries about 280 members with `sha256`, and there every member is connected to every hub and most are voters, so it cannot show this. The smallest cluster that showed these effects before has 45 machines.

**Method.** `scripts/field` ran f6f7f1d9 with `timelines/faults.toml`, without the power loss, and then a6211bf for 124 s without faults, once each on the same 45 virtual machines: `kzg`, scale 8, seven hubs, about 28 members per 8-core machine, MTU 1,500, four sites with round trips of 20 to 120 ms. The machines had no AVX-512, and their speeds differed threefold. The median machine was 65 to 78% busy during a round, and a twentieth of them over 85% in the first three minutes, so those rounds count only for the promises. The reports are in [field-runs/](field-runs). f6f7f1d9 lacks the later changes to repair.

| Wait in seconds, p50 / p99 | a6211bf | f6f7f1d9 | Target for p99 |
|---|---|---|---|
| Healthy, rounds 5 to 9 | 0.99 / 1.35 | 1.03 / **1.68** | 0.80 |
| The same, each round's p99 without the hosts over 85% | 1.16 to 1.36 | 1.18 to 1.34 | |
| Healthy, rounds 16 to 19 | not run | 0.83 / 1.04 to 1.18 | 0.80 |
| 10% die before a release; 0.2 s after it | | 0.96 / 2.76; 1.01 / 1.93 | 1.0 |
| A hub slows; pauses; dies | | 1.14 / 1.55; 1.04 / 1.36; 0.96 / 1.61 | 0.95 |
| A quarter is cut off | | 1.09 / 3.53 | 1.1 |
| A member's CPU per round, core-s: rounds 5 to 9; 16 to 19 | 0.21 | 0.21; 0.16 | 0.09 |

No promise was broken, and all 30 acknowledged references were read after the final kills.

**The answer is no: the simulated gain did not appear, and the tail is worse.**

- Without the busiest hosts the two builds are equal. With them, the new one is 0.3 s slower at p99, and after members die their members wait 2 to 3.5 s. My guess is that leaves now choose near relays, and members of one host have no delay between them, so a slow host mostly feeds itself. That would be partly an artifact of sharing machines, and partly a real weakness, since nearness is the only criterion. It is not verified.
- In both builds, the first rounds cost a member a third more CPU than the later ones, and the median is 0.15 to 0.2 s higher. The cause was not traced. Comparisons must use rounds after the third minute.
- The median member no longer waits for a dead hub: 0.96 s, against 1.62 s for a6211bf in an earlier run on other machines.

**A fault of the script.** After the failover no data was submitted, so thin columns and the custody change ran with empty rounds. The standby's client used that node's own token file, which is not the operator's token until a request has presented that. The script now gives both publishers one token, and its report fails if a submission is abandoned. Three hosts also timed out after 3 s in the request for the custody change.

**Next.** Use half as many members per machine, delay the traffic inside a host, and compare the builds after a warm-up of three minutes.
