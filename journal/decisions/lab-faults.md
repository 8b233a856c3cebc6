# Making the lab find lost rounds

At `0246dc9` the sweep passed although an acknowledged or accepted round could
be lost. The lab could not see it:

- A stand-in released prepared rounds, so no run had an acknowledgement.
- The checker ignored the publisher's acceptance, and exempted `unknown_round`.
- Faults had fixed times, and rarely hit the short window after an acceptance.
- Simulated nodes shared one directory, so none had a stale registry or record.

All times below are simulated, except core-seconds. Those come from a shared
host with a load of 50 to 70.

## The real publisher

`run`, `host`, `simulate` and `sweep` now run `protocol/publishing` and submit
data to it. The alternative, teaching the stand-in elections and
acknowledgements, would have tested a second implementation. The costs:

- A publisher's outage postpones rounds, and a round may have fewer rows than
  the scenario asks for. The history therefore records what was released.
- A seed takes 15 to 18 core-seconds instead of 8. That includes certificates
  and the directory exchange; the parts were not measured separately.

Withholding and equivocation stay outside the product, as lab behaviors.

## Directory exchange

Up to 320 nodes, the simulator runs the real exchange of signed registries and
records. Above that, one directory per node costs memory quadratic in the
members, so the simulator supplies the directory. A changed record then reaches
the other nodes within 1 s plus 1 s per 5,000 nodes. That delay is a model, not
a measurement: large runs say nothing about the exchange's traffic.

## Triggers

An event can wait for an acknowledgement, a first acceptance or a grant. In the
simulator, `engine.Interrupt` stops the run at the signal. On processes the
fault follows the lab's observation of the signal, and with `host` it fires
only on the host that saw it.

## A publisher that starves custodians

The first version of `starve` let 63 columns reach their custodians. Samplers
held other columns, the round was rebuilt, and it got a correct certificate.
The default is now 55 columns. Then 12 of 48 members accepted the round, and it
got no certificate.

## What the sweep found

| State | Failed seeds | Causes |
|---|---|---|
| First with the real publisher | 16 of 40 | The publisher accepted at the release; the replacement of a superseded round was never accepted; checker rules |
| Both product faults fixed | 6 of 32 | Checker rules |
| `7665bfe` | 3 of 262 | Seeds 10089, 10122 and 10328 |

- **10328.** A full-custody node accepted after 0.2 s; then it and the publisher
  died. Its verdict now waits for the certificate, for at most half the verdict
  timeout, so that a network without a quorum still gets verdicts.
- **10122.** A member on the publisher's side of a partition accepted a round
  that the publisher then lost. Sampling cannot detect this. It is a stated
  limit in docs/promises.md, and the checker exempts it. The round had no
  certificate and was not acknowledged.
- **10089.** A sampled column with no live custodian, full-custody node or
  publisher was never rebuilt. The sampler now rebuilds the round.

Later seeds found three more faults in the product, and others in the simulator:

- **10715.** A member with a full disk changed its address, could not write its new
  record, and was unreachable. A record with unchanged custody is now announced anyway.
- **10880.** A missed recent round began as a background task, and stayed behind all
  older rounds when it was expedited. The task is now promoted.
- **11023.** A withholding publisher counted as a sample's live custodian, so nobody rebuilt it.
- **10698.** The simulator charged a slow disk's delay for all accesses of a job at its
  start, so a fault of 14 s blocked a queue for about a minute.
- **10785.** The storage deadline applied to a member whose join lay after the run's end.
  In 11024 it applied to an empty, superseded round.
- **11316.** The checker took an unreleased second variant for the round, and missed the certificate.
- **30323.** A restored snapshot of an empty disk did not count as a new join.
- **30371, 30617.** The publisher died for good in round 1, and nothing was accepted. Such a kill now comes in round 3.

Rounds released behind a partition were accepted 10 to 27 s after the heal,
because headers spread only by periodic polls. A receipt request for an unknown
round now starts a poll, and the header is pushed on: 3 to 4.6 s.

## Checker rules that changed

Stricter: the publisher's acceptance starts promise 5, `unknown_round` is
checked like any definitive answer, and promise 6 is checked.

Adapted to terms and measured links:

- A read by number of a superseded round has no unique expected answer.
- The storage deadline starts at the first acceptance outside a partition.
- A publisher owes no verdict.
- Transfer times use a link's lowest rate.
- The false-acceptance bound skips empty rounds.
