# H723: Some faults make publishing wait for long

Open. A model listed it from the journal and the manual.

- After 2,048 unexpired gaps, as a publisher's restart loop leaves them, each interruption pauses acknowledgements for up to 127 rounds. This is the cost of the fix of [W35](bug-w35-gap-overflow.md).
- Moving most voters, or remounting their stores on exFAT, stops commits until a launch (H85).
- Rounds can stay pending after a total restore (P262).
- Registry commands wait for one voter's abandoned reservation.
- A wiped publisher acknowledged nothing for 138 s, probably while it read the keys of the last hour's rounds.
- An election needs over three fifths of the voters, so a publisher's restart can stop a network whose majority is up.

## Cause

A checkpoint holds at most 4,096 gaps, so `Contents.CanAddRound` spaces those beyond the 2,048th. Moving old gaps into a hashed, paged structure would remove the wait. The files of H85 and P262 have their causes.

## Test

`TestRoundAfterManyUnexpiredGapsCountsAtOnce` is expected to fail. H85 and P262 have tests under their own IDs. `TestTermContinuesAfterAnUpdateWithAQuorumAndNotAfterARestart` has the expected failure for the restart, whose larger quorum is what tolerates a rollback. The waits for a reservation and for a wiped publisher have no such test.
