# H59: full disks stopped a new term, and left a rotation suspended

**Found by** a model tester, on real processes.

**How it showed.** With the disks of all members full, a new term released no round, so nothing was pruned and the disks stayed full. With two of five voters' disks full, a publisher key rotation suspended publishing, failed after 30 s and left it suspended.

**Cause.** [H37](bug-h37-election-with-full-disks.md) reserved space only for the vote. A term's first round also waits until a member has stored the proof of its checkpoint, and a rotation counts only voters that have stored the suspension.

**Fix.** The proof and the configuration updates have reserve files too. A node writes its updates at every start, which creates that reserve before the first update.

**Cost.** Each reserve takes twice its value's size and 64 KiB. A start takes one more write, and each proof a few more metadata calls.

**Limit.** Voters whose disks fail otherwise, or were full before their upgrade, still make a rotation fail during its suspension. The error says that `network update` without a change ends it.

**Test.** `TestVoterWithAFullDiskStopsNeitherARotationNorTheNextTerm` fails without either reserve.
