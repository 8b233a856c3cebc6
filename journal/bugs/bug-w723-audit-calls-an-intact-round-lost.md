# W723: Beside many lost rounds, `audit` called an intact one lost

A model listed it from the journal and the manual, where it is the remainder of W74. A model tester showed it on real processes.

Beside 86 lost rounds, `audit` called an intact round lost 7 s after its holder had become reachable. Beside 10 lost rounds it did not.

## Cause

`readLostRounds` in `internal/read/reader/audit_loss.go` read at most 32 random lost rounds again, and reported the others from their first failure.

## Fix

Every lost round now gets a second look. For those that lacked claims, the audit requests all members' inventories again, and reads each round that now has enough. It reads all those that were claimed and unreadable. If one is readable, the audit starts again, as before.

## Cost

Beside over 32 lost rounds, an audit dials every member twice, and reads each claimed lost round twice.

## Test

`TestReturnedRoundAmongManyLostOnesIsNotCalledLost` was the expected failure.
