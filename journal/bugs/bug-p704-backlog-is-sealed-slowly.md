# P704: An outage's rounds are sealed slowly

Fixed. A model tester found it on real processes.

Most members returned after an outage of 600 rounds, and each was paused for 0.2 s in every 2 s. 100 s after they had sampled the old rounds, the publisher had accepted only 40% to 74% of them.

## Cause

A starved member dropped every attestation request within an interval of the last one that it had answered, as a repeat. But consecutive requests name different rounds, so each got the answers of a minority, and the publisher evicted those partial counts.

## Fix

A starved member remembers for each round when it answered, and drops a request only if all of its rounds are repeats. The publisher sends the next request when the answers to the last have ended, and keeps requests small while they yield no seals ([control-retries](../decisions/control-retries.md)).

In three runs of the tester's script, all checked rounds were accepted 16 to 19 s after the return, at the first check. Those ran without the bound on open rounds, with which the script cannot build its backlog. Among 6,000 simulated members, the rate rose from 0.32 to 18 rounds a second ([the run](../runs/control-traffic.md)).

## Cost

While a backlog is being sealed, a starved member answers every request, and has less CPU time for new rounds.

## Tests

`TestStarvedMemberAnswersARequestForOtherRounds` and `TestBacklogIsSealedAmongStarvedMembers`.
