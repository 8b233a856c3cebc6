# 50,000 members

## One simulation, without the checker

`colonnade-lab simulate scenarios/scale/members-50000-faults.toml --seed 977050`: 40 hubs, scale 1, `kzg`, rates not configured, one run. The program was 024114ed with the relay scan and the seeding that are described below, so it lacks the [outage reports](../decisions/fault-repair.md).
**I stopped it in round 5, so the checker did not run,** and the simulator's own checks reported nothing either way. The figures are those that it prints after each interval.

The last column is the same scenario with 3,000 members at 0e8e8952, seed 977051. That run finished with no violation.

| Round | Members that no fault hit; all accepted | p50; p99 | The publisher's upload in that interval | 3,000 members: p99; upload |
|---|---|---|---|---|
| 1, healthy | 50,000 | 0.826; **0.886** (target 1.0) | 16.8 MB (target 20) | 0.677; 14.5 |
| 2, the first after a failover | 50,000 | 0.900; 0.948 | **21.0 MB, missed** | 0.712; 16.4 |
| 3, 10% die at the release and return after 4 s | 45,000 | 0.855; 0.915 | 17.6 MB | 0.729; 14.8 |
| 4, thin columns, and 36 of 40 hubs die at the release | 34,686 | 1.752; 1.815 | 125 MB | 1.410; 89.9 |
| 5 | Not reached | | | 0.924; 18.1 |

Round 2's interval also has the election, and 1.7 MB of replies to requests for the checkpoint. The loss of hubs at 24,000 was not run separately, and the publisher's CPU time was not recorded.

**A term's first round had three copies.** Only voters learn of a term before its first header, so the other hubs had not subscribed, and the publisher also seeded two custodians. It now sends one copy if the planned hub feeds the tree. With 400 to 1,500 members, that round's chunks took 25 to 35 MB before, and with 500 they take 13. Trees that no hub feeds still get three copies then.

## The same with the checker

b9d9c555 with the fix of H520, seed 990050, one run: **no violation**. It took 22 minutes with 16 workers on a busy host, 326 core-minutes, and `GOMEMLIMIT=78GiB`. Round 4's fault hit 10,329 of its 11,503 targets, because other events occupied the rest.

| Round | p50; p99 | The publisher's upload in that interval |
|---|---|---|
| 1, healthy | 0.804; **0.859** | 16.5 MB |
| 2, the first after a failover | 0.924; 0.979 | **28.7 MB**, of which 7.4 are link probes |
| 3, 10% restart | 0.879; 0.923 | 16.9 MB |
| 4, thin columns, and 36 of 40 hubs die | 1.694; 1.735 | 119 MB |
| 5, with four hubs | 1.390; 1.426 | 115 MB. The certificate took 8.8 s, and had reduced durability. |

`members-24000-hub-loss` ran with the checker at b9d9c555, seed 41: p99 was 0.835 s before the loss of 36 of 40 hubs, 2.06 s in that round and 1.15 s in the next, with no violation. The publisher uploaded 16, 113 and 77 MB.

## What the simulation costs

It took 364 core-minutes and 68 minutes on 3 to 8 cores of an overloaded host, with `GOMEMLIMIT=70GiB`. The live heap was 25 GB at the first release, 41 GB after one round and 53 GB at the end, and the peak 77 GiB resident. About 70 core-minutes passed before the first release. A round with faults cost 60 to 80, of which a quarter or more was garbage collection near the limit.

The profile at 6,000 members is flat, apart from work that grows with the square of the member count:

| Work of each member | Share of the CPU time | Change |
|---|---|---|
| Planning the layouts of its trees | 4% at 6,000, and 20% of the allocations | A directory keeps them, so simulated members share them. |
| Reading every relay's record to choose one | 35% of the start at 50,000 | A layout keeps the relays' keys. |
| Listing temporary custodians | 6 to 8% of the rounds with faults | A directory keeps them too. This came after the run. |

Sharing the layouts left a run of 600 members identical. I also shrank the network model's queues between runs, which showed no gain, since all hosts need them at once in a round. Memory per member did not fall: a member's connections take about 300 kB, and each of its two retained rounds over 100 kB.

## A real member

These are two runs of [`_synthetic-members/member.sh`](_synthetic-members), of 260 and 120 s, at a host load of over 100. They follow [large-directory](../decisions/large-directory.md).

| | Result | Target |
|---|---|---|
| A member's peak resident memory | 114,584 and 113,960 kB, with about 250 members heard in the first run | 120 MB |
| The longest step of three members, in thread CPU time; second run only | 14 ms | 20 |
| The publisher's | 38 ms once, in `Proposer.retryProposal` while the members joined, and 20 ms once. **Missed** | 20 |

No change aimed at the memory, and the earlier peaks of 132 to 141 MB came with 500 members heard, so these runs do not show that they are gone. The first run had five steps of 21 to 42 ms, but I had merged all nodes' logs.
The publisher also had a step of 12 to 14 ms at each change of the directory, in which it looked up every member's tag key. It now reads only the added records; that was not measured again.

## Measured again

This is one more run of `member.sh`, of 200 s, at f27c645c. All its processes shared three cores with a simulation.

| | Result | Target |
|---|---|---|
| The publisher's longest step, in thread CPU time | 19 ms | 20 |
| That of the three members; of the hub | 16 ms, and 20.0 once after a restart; 12 ms | 20 |
| A member's peak resident memory | 102 MB with 190 members heard, after a restart. Before it, 122 with 260 to 370, and 136 after 530. **Missed** | 120 MB |
| The publisher's sealing, in `BenchmarkSealing` without sockets; wall time on a shared core | 0.14, 0.17 and 0.20 s | 0.3 |

By reading, the step of 38 ms searched all 128 lists of custodians for connected holders, and found none. The publisher now searches its peers.

The member hears so many others because the synthetic ones serve no chunk, so it keeps dialing. Its live heap was 55 MB: 16 for the records, 12 for the directories' lists, and about 7 for the registry and the stored records' index. One directory's lists need 3.6 MB. The rest belongs to older ones, which, by reading, the rounds' plans, the overlay's history and the cache of margins keep for about half a minute. Dropping those would not reach the target alone, and was not built.

The replies to checkpoint requests after a failover went to voters, which each fetch a proof when a term starts. A first request now prefers a hub. With 600 simulated members and seed 1, that took the new publisher's replies from 0.8 MB to under 0.1. It was not repeated with 50,000, where it would leave about 19.3 of the 21.0 MB. A later run of that size also had 7.4 MB of link probes in that interval.
