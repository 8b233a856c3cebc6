# W723: Beside many lost rounds, `audit` calls an intact one lost

Open. A model listed it from the journal and the manual, where it is the remainder of W74. A model tester showed it on real processes.

Beside 86 lost rounds, `audit` called an intact round lost 7 s after its holder had become reachable. Beside 10 lost rounds it did not.

## Cause

`readLostRounds` in `internal/read/reader/audit_loss.go` reads at most 32 random lost rounds again, and reports the others from their first failure.

## Test

`TestReturnedRoundAmongManyLostOnesIsNotCalledLost` is expected to fail. A client draws that sample without a seed, so the test repeats the audit until one misses the round. All 24 include it with a probability below 1e-11.
