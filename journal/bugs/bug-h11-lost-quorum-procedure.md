# H11: the procedure for a lost quorum did not restore publishing

**Found by** a model tester, on real processes. With 17 of 28 members gone, `--replace-committee` exited 0, and every submission still got `not_certified`.

**Cause.** The lost members were still custodians, so too few columns had the majority that a seal needs.

**Fix.** The command takes the node IDs of the lost members, and removes them in the registry that seats the new committee. Before it signs anything, it dials every member and applies the rule for seals to those that answer. If they cannot seal, it refuses and prints the silent members.

Removing silent members automatically was rejected on paper: readers could no longer find the columns of a member that was only cut off. A named member without a record keeps its entry, because it is no custodian. It may be a publisher whose record a wiped network has lost.

**Cost.** The command dials all members, 128 at a time, and waits 3 s for each silent one.

**Test.** `TestCommitteeReplacementRemovesOnlyNamedMembersAndLeavesEnoughCustodians` fails without the fix. The reproducer now accepts a refusal that signs nothing and names exactly the lost members, and then passes their IDs.
