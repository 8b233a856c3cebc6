# The bound on open rounds

This fixes [H710](../bugs/bug-h710-collapse-under-cpu-overload.md). [The runs](../runs/cpu-overload.md) have the method and all figures.

## The problem

Much of a round's CPU time does not depend on its rows: the header, attestations, receipts, the certificate, the seal and the commit. With 48 real members on one core, an empty round cost 0.23 core-seconds and a full one 1.1.
At an interval of 0.2 s, [backpressure](back-pressure.md) shrank rounds to one row, and the publisher still released 4.4 a second. Nothing was acknowledged, and the publishers deposed each other.

## The signal

| Option | Verdict |
|---|---|
| The commit | Rejected on paper. One withheld round holds back every commit for 30 s, on a network without any load. |
| A quorum of receipts | Rejected on paper. It leaves the seal and the certificate's distribution outside the loop. |
| The members' sampling reports | Nobody reports on an empty round, and empty rounds alone cause the collapse. |
| **The round is sealed and certified** | Chosen. Until then it is open. |

## The bound

| Option | Result |
|---|---|
| A fixed 2 | The tester's build kept 65% of the throughput. It would limit a healthy network to two rounds per latency. |
| The number of completions within the last 2 s | Rejected on paper. Rounds that share the CPUs finish together, so each cluster would allow a larger one. |
| Twice the least latency | Rejected on paper. A term that starts in an overload, as after every update, never sees an unloaded round. |
| `1 + open rounds × target / latency` from each completion, and a round that a later one overtakes no longer counts | 34%, 71% and 242% at factors 12, 50 and 2. Members prefer the newest round, so empty rounds overtook those with data, each opened the window, and the old ones starved until they were given up. |
| **The same, but overtaken rounds stay open, only a round in order sets the bound, and releases are spread over the latency** | 172%, 145% and 149% at factors 12, 50 and 4. The three changes were not measured separately. |

The target is 2 s, or 1.25 times the unloaded latency. That latency rises only with a round that had at most one other beside it, so a queue cannot raise it beyond the time of two rounds.
The bound at most doubles per latency, in rounds and in rows. Without the rows, an idle network at 0.1 s sent 11 full rounds at once when data arrived, and in the simulator completed none of them within 50 s. That run also had the fast timers described below.

Beyond the bound, a round follows after 5 s, and each further one after twice as long, up to four verdict timeouts. A hard stop would deadlock, because a round is given up only in favor of a later one.
Rounds before a complete one do not lengthen that pause, so the first round that completes after an outage ends it.
The pause first began at a verdict timeout. That delayed the fourth round of an outage at the default interval for no gain, which a test of lost rounds noticed.

## Fewer rounds before smaller ones

A member that has waited for its core says so in its report, which is then judged against 10 s instead of 1.7 s. From an interval of 10 s on nothing changes, since the promises' deadlines need small rounds there.
A larger budget for all reports was rejected on paper, because it would raise the waits behind slow links from 1.5 s to 4 s.

## No failover

- A publisher that delays a release on purpose keeps renewing its lease. A dead or paused one sends no heartbeat, as before.
- Voters get 2 s, or the last round's latency, to answer a heartbeat. They had a third of the lease, which is 0.33 s at a short interval.
- The timeout for a stall counts three rounds at the members' pace instead of three intervals.

## Work that no bound on rounds removes

Timers that scale with the interval ran whether or not rounds came. At 0.1 s and a round every 2 s, a simulated member had 191 wake-ups and 60 heads, pings and pongs a second, against 21 and about 5 at an interval of 2 s.
They were the spot checks, the scrub, the comparison of heads, the overlay's maintenance, the check for deep queues, and on a starved member 140 retries of a link probe. They now treat an interval below 1 s as 1 s.

## What assumed one round per interval

| Mechanism | Finding |
|---|---|
| Custody holds, and the end of a provisional record | They needed two rounds within two intervals, and would have waited for the end of the overload. They now compare the arrivals with the headers' times. |
| Retry keys | A round ages them by at most an interval, so they last longer, and their number has the same bound. |
| The retention floor | Ages are times, not counts. A submission that now outlasts the window is refused, as before. |
| A joiner's first round | It assumes more rounds than were released, and so samples more. |
| The submitter's timeout | Unchanged: a retryable error after three intervals, and at least 15 s, without a commit. |
| A client's proof of absence | I expected only a needless `unavailable`, but the check failed open, which was [W741](../bugs/bug-w741-delayed-rounds-disable-the-reach-check.md). |
| `no_new_rounds` | A tester saw members alternate between it and `rounds_not_sealed` in an outage. A member that awaits a seal now allows for the longest backoff. Capping that at 8 s instead would leave slower rounds without a bound. |

Apart from the first and the last row, these come from reading the code.

## The operator's commands

A command's timeouts double, up to eightfold, once an eighth of the voters has been heard after a request that timed out. From then on it does not advise `--replace-committee`.
The first rule counted only voters that were heard during that request. It missed those that stall for longer than the timeout, and then answer at once.

## What remains

- The bound follows the majority that seals. A minority with much slower CPUs can fall behind, as before. So can [saturated hubs](busy-hubs.md).
- Below an interval of 5 s, one stalled round limits the others to one at a time, and two to one every 5 s, until they are given up. No acknowledgement is possible in that time either way.
- A term starts with two open rounds. With a latency over 2 s it reaches a short interval only after several latencies.
- A simulated node handles each event on time however busy its host is, so it never finds itself short of CPU time, and its rounds still shrink. The tests of package `publishing` supply that lag themselves.
- A pause of all voters for over 3 s can still cause a failover at a short interval.
- Voters that get too little CPU time for a handshake look dead to a command.
- A latency from timeouts throttles idle nodes too ([P741](../bugs/bug-p741-timeouts-count-as-load.md)).
