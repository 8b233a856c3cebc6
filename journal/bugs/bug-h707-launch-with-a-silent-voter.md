# H707: no launch was possible while one voter was down

A model tester with a record check found this. Six of seven voters were restored and the seventh stayed down. No launch became pending, although the manual says that it gives up what absent nodes know.

**Cause.** A launch waived only the seats without a record.

**Fix.** A launch waives the silent voters that it has shown, and no voter that falls silent later. It is offered only once the replies have not changed for 3 s, so that a script does not give up a voter that merely starts last. The waiver does not count toward the consent of half of an outgoing committee.

**Cost.** None beyond what the operator confirms.

**Test.** `TestLaunchGivesUpTheSilentVotersThatItNames`.
