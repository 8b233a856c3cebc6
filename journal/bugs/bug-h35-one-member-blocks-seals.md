# H35: one stopped member with many columns prevented every seal

**Found by** a model tester, on real processes. One of 20 members offered 127 columns and was killed. Nothing was accepted, although 22 of 23 nodes were up.

**Cause.** That member was one of at most two ordinary custodians of most columns. Its offer had also covered the last uncovered column, which disabled seals of reduced durability.

**Fix.** A majority of all custodians always justifies a seal of reduced durability. If members cover every column, the publisher first waits until no attestation has arrived for half a verdict timeout.
The timeout decides only the warning: such a seal meets promise 5's condition, and still needs a quorum of voters (`bug-l6-seal-without-members.md`).
The round stays in each request meanwhile, because the rounds of a backlog could otherwise evict its attestations.

The first version counted any silence. In the pinned seed 2675, a publisher that was cut off for 14 s then reduced a round's durability for no reason.
The wait now runs only while a quorum of voters is heard (`TestOutageOfThePublisherReducesNoDurability`).

**Cost.** Such a round is accepted at least 6 s late. It may be lost with the full-custody nodes, and its acknowledgement says so.

**Tests.** `TestOneStoppedMemberWithManyColumnsOnlyReducesDurability` failed without the fix, and the unchanged reproducer passed once. Two tests of the tally now expect reduced columns where they expected none.
The checker now demands this seal. It allows the warning only after a wait in which too few ordinary custodians were healthy.
