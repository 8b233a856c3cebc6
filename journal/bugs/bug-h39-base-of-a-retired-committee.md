# H39: a base before changes of the committee stopped publishing

**Found by** a model tester, on real processes.

**How it showed.** After `--rotate-publisher-key --base-round N`, no publisher was elected if most voters of round N had left since, or if five later committees had made them forget theirs.

**Cause.** The election asked for the consent of the base header's committee, while the command had checked the acting one.

**Fix.** If those differ, the update names the acting committee as its replacement. Its consent is then needed instead; see [L23](bug-l23-election-without-incumbent.md).

**Cost.** Such an update grows by one committee.

**Test.** `TestBaseOfARetiredCommitteeResumesPublishing` fails without the fix.
