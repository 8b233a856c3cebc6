# The simulator's own CPU time

**Problem.** One round of 24,000 members took about an hour of CPU time, and 50,000 must run too. A profile of `reference` with 2,000 members was flat: no function had over 7%, and the top ones were single loads (a span's class, a map's control word, a heap comparison). So the time goes to cache and TLB misses, and 14% to marking.

| `reference`, 2,000 members, scale 1, two rounds, 8 workers; one run each, host load 6 | CPU, s | Peak memory, GB |
|---|---|---|
| Before | 245 | 3.6 |
| A collection target of 300% | 192 | 4.7 |
| Also `MADV_COLLAPSE` on the heap twice a second | 169 | 4.2 |

**Choice.** Both, with a memory limit of half the machine, so that 50,000 members still fit. Go does not ask for huge pages itself, and many distributions give them only on request. The results of a run do not change.

**Not tried.** Longer windows, which would keep a node in the cache for more events, need a larger least delay than the scenarios have.
