# H12: no election after all voters were restored

**Found by** a model tester (`history/restore_forgets_committee.py`).

**How it showed.** Members that had not started were in the registry, so the old committee still acted. All nodes were restored and their votes deleted, as the manual said. No publisher was elected again.

**Cause.** A header has only the hash of its committee. The publisher learned the seats from the registry or from the voters' grants, and neither had them.

**Fix.** It also takes the committee from each checkpoint's proof, which it stores or fetches anyway. If no node knows the committee, `status` now says so and names the remedy.

**Cost.** None of its own. Since [L2](bug-l2-wiped-quorum-second-chain.md), restoring every voter also needs `network launch`. The reproducer now runs that step of the manual.

**Test.** `TestActingCommitteeIsTakenFromAProof`, in which the publisher is wiped too.
