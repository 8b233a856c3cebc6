# P715: Removing and adding a member ends its custody at once

Open. A model listed it from the journal, and a model tester showed it on real processes. The member still serves its 64 columns, but the network counts only the 8 of its stake.

The registry forgets a consent with the member, and a lower consent applies to all rounds at once. A fix must keep the old count for a window in the registry or the directory. None was tried.

Test: `TestMemberThatIsRemovedAndAddedAgainStaysACustodianForAWindow`, which is expected to fail.
