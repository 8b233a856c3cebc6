# P41: the search rarely reaches the temporary custodian of a column

**Found by** `TestRetriesReachATemporaryCustodianThatIsNotConnected`, which began to fail with the fix of [P5](bug-p5-publisher-dies-without-hubs.md). A member still lacked a column after 120 s, although a temporary custodian had it.

**Cause.** That fix had only changed the random draws: without it, another member of the same network took 100 s. Each step of the search drew one missing column, and dialed a temporary custodian only if that column had few connected custodians. The member also lacked eight samples, so 20 draws missed the one column that needed the dial, while the steps' backoff grew.

**Fix.** Each step draws the column for a temporary custodian among those with few connected custodians. A client's search uses the same function. In the test's network, with each of 26 members in turn, three took 24 s or more before, and none takes more than 5 s.

**Cost.** A step still makes at most three dials, but makes the third more often.

**Test.** That test is unchanged, and fails without the fix.
