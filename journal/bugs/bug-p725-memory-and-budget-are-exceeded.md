# P725: members exceed their documented memory and their traffic budget

Open. A model listed both from the journal's measurements.

**Memory.** The manual gives a member 100 MB. Among 6,000 real members the median was 98 MB and the most 117 MB, and members reached 127 MiB with rounds of 256 rows. No fix was tried, and no test shows it, because the resident size depends on the machine.

**Budget.** A member continues its required work beyond `traffic_budget`, and warns. Stopping would break promise 3, since it has advertised its columns for the window. A hard limit would have to refuse that advertisement in advance, which the stake does not allow.

**Test.** `TestMemberBeyondItsBudgetDownloadsNoRound` is expected to fail.
