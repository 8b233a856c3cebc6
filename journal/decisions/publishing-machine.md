# The publisher in the state machine

This replaces most of the design in [publisher.md](publisher.md).

## Problem

The publisher acknowledged at the release, while only it had the data. Its queue was goroutines that the lab replaced with a stand-in, so no run showed that. A submission whose rounds did not fit its disk stopped all rounds. The first round with data waited 3 s for the KZG setup, and one round was encoded at a time.

## Decisions

Alternatives without numbers were rejected by reasoning and not built.

- **No checkpoint.** No term outlives its process, so a restart cannot equivocate. The price is that a restart publishes an unfinished submission from its first byte, where the checkpoint continued it.
- **Store a round 50 to 250 ms before its release, but do not wait for that.** Waiting lets a full disk stop the queue that would free it. Storing only afterwards would let each crash at a release leave a header without data. A round whose number peers can already read (the replacement of a superseded one) is stored at its release.
- **Admit an upload only if its rounds fit too.** The first test on a full tmpfs still failed: the certificate had to be stored locally before the acknowledgement that deletes the queue file. Now the members' copies suffice.
- **Verify rows when they are encoded,** not after signing. That moves the verification of a whole round out of the time between cutoff and release.
- **Estimate durations by the median of three.** The earlier decaying maximum remembered one slow row, such as the first, for minutes.
- **Acknowledgements go to an append-only ledger,** one synced line per certificate. A file each would cost 1,024 syncs in a busy round.
- **The same bytes are a retry only until a reply was sent.** Deduplicating for the whole hour would be simpler, but a customer could then not publish one message twice. An upload that finds the queue full is still hashed, or a submission of over half the queue could never be retried.
- **A deposed publisher drops its queue.** The first version kept it for an hour. But its submitters have retried at the successor, so a failback would have published everything twice.
- **Reduced durability follows a silence, not a deadline.** On a new devnet, whose links are not measured yet, a first submission of 48 rows took 3 to 6.5 s. The publisher stopped waiting for ordinary members 5 s after the release, and one test run got a needlessly reduced acknowledgement. The wait now runs from the newest receipt.

## Measurements

Real processes on loopback (`devnet`), `GOMAXPROCS=8`, random data, on a 32-core virtual machine that other work loaded to an average of 47 to 86. That makes latencies worse than on an idle host, while loopback makes certificates faster than on a real network. "Before" is commit 0246dc9.

`kzg`, a 1 s interval, one full-custody node, three alternating runs. The faster prover and the pipeline were not measured separately on real processes.

| | Before | After |
|---|---|---|
| First submission of 1 kB | 3.7, 3.4, 3.5 s | 1.6, 0.8, 0.7 s |
| Rows per round | 8 | 48 |
| 100 MB (the minimum is 17 rounds) | 10 MB took 11.2 to 11.5 s | 23.3, 16.8, 21.7 s |

In the two slower runs, late certificates in the first seconds shrank about eight rounds, down to 6 rows. Three more runs at a load of 78 to 86 took 17.3 to 20.9 s, and 2.6 to 2.9 s for the first submission, which can arrive while the encoder loads. In virtual time, rows of 135 ms (6.5 core-seconds a round) fill every round on 8 cores.

`sha256`, a 1 s interval, 8 members and one full-custody node, one run: ten submissions of 1 kB at different phases, and one of 100 MB.

| | 1 kB p50, max before | After | 100 MB before | After |
|---|---|---|---|---|
| `publish` | 0.60, 0.97 s | 0.69, 1.10 s | 17.3 s | 17.3 s |
| HTTP | 0.59, 0.96 s | 0.60, 0.89 s | 17.1 s | 17.4 s |
| Go client | 0.58, 0.92 s | 0.67, 1.08 s | 17.2 s | 17.4 s |

With a standby and a 2 s interval, `publish` with both URLs took 4.5 s when the active publisher was frozen 0.3 s into the command, and 4.5 s after a kill. Each submission was listed once.
