# P704: An outage's rounds are sealed slowly

Open. A model tester found it on real processes.

Most members returned after an outage of 600 rounds, and each was paused for 0.2 s in every 2 s. 100 s after they had sampled the old rounds, the publisher had accepted only 40% to 74% of them. Without the pauses it had over 90% after 72 s.

## Cause

A starved member's `handleAttestationRequest`, in `internal/protocol/sealing`, drops every request within an interval of the last one that it answered, as a repeat. But consecutive requests name different rounds, so each gets the answers of a minority, and the publisher evicts those partial counts. The tester confirmed this with a build that drops no request.

## Test

`TestStarvedMemberAnswersARequestForOtherRounds` is expected to fail.
