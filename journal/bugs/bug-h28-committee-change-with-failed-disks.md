# H28: a registry change stopped all rounds while voters could not write

**Found by** a model tester (`machines/committee_change_with_failed_disks.py`).

**How it showed.** Seven of 17 voters failed every fsync, and the other ten still committed. After one member was registered, the publisher stayed `electing`.

**Cause.** A poll needs no write, so those voters supported the new committee. The publisher ended its working term, and too few could store a grant. It cannot go back, because the others then refuse the lower term.

**Fix.** A publisher that holds a term sets `tests_store` in the polls for another committee. A voter answers after a write and fsync, and reports a failure. A hanging disk stays silent.
Reporting the last failed vote, as the report proposed, would miss new voters, which have written none.

**Cost.** Each voter does one more fsync per poll, about once a round, while a new committee is waiting. `TermPoll` and `VoterState` have a new field, and voters of earlier releases count as writable.

**What remains.** A disk that fails between the poll and the claim has the old effect. So has a configuration update, which always ends the term.

**Test.** `TestCommitteeChangeWaitsForVotersThatCanWrite`.
