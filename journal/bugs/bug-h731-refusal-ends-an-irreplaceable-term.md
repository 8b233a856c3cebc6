# H731: a passing refusal ended a term that no election could follow

`TestBriefLossesOfTheQuorumDelayExpiryOnlyByTheirLength` failed when another change delayed the first term by 0.1 s.

**Cause.** One of three voters is down, and another has just restarted. It refuses marks until its own ages allow them, which took 18 to 24 s. After 24 s [the refusal ends the term](bug-h706-refused-proposal.md). But two of three voters elect nobody while one has not voted since its start ([W4](bug-w4-restored-voters.md)), so commits stopped until a launch.

**Fix.** A refusal says whether its voter has restarted. If the election would need a launch for that reason, the term lasts for the longest timeout, 16 intervals.

**Cost.** In that state, a real conflict waits eight times as long until `status` offers the launch.

**Test.** The one above, which fails without the fix at this timing.
