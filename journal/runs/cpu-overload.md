# Throughput under CPU overload

These runs belong to [the bound on open rounds](../decisions/open-rounds.md).

## Real processes

The tester's script runs all nodes on one core, with `sha256`, 6 rows and loopback links. 32 clients submit 60 kB each in a closed loop. It measures the throughput at an interval of 4 s, which the rounds' size limits to 192 kB/s,
and then sets the interval to a full round's CPU time divided by a factor. Each row is one run, while other work used the machine's other cores. Recovery is in intervals after the update back to 4 s.

| Build | Factor, members, publishers | Throughput, kB/s | Longest pause, s | Rounds in 48 s | Core-s per round | Failovers | Update back, s | Recovery |
|---|---|---|---|---|---|---|---|---|
| cf7e2472 | 12, 48, 2 | 0 | 48 | 211 | 0.23 | 2 | 42 | 11.9 |
| First bound | 12, 48, 2 | 64 | 11.2 | 188 | 0.26 | 0 | 53 | |
| | 50, 40, 2 | 135 | 12.0 | 192 | 0.25 | 0 | 30 | 0.8 |
| | 2, 48, 2 | 464 | 4.2 | 43 | 1.11 | 0 | 15 | 0.6 |
| Overtaken rounds count | 12, 48, 2 | 331 | 5.0 | 44 | 1.09 | 0 | 28 | 0.7 |
| | 50, 40, 2 | 278 | 3.7 | 29 | 1.65 | 0 | 32 | 0.7 |
| | 4, 64, 2 | 278 | 4.3 | 35 | 1.38 | 0 | 33 | 0.0 |
| Rows bounded, most timers slowed | 150, 48, 2 | 427 | 3.5 | 50 | 0.96 | 0 | 20 | 0.6 |
| | 6, 40, 3 | 565 | 3.1 | 62 | 0.77 | 0 | 15 | 0.6 |
| | 1.3, 48, 1 | 630 | 2.2 | 40 | 1.08 | 0 | 5 | 0.7 |
