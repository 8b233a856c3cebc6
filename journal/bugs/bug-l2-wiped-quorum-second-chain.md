# L2: a wiped quorum started a second chain

**Found by** a model that read the journal; a model tester then showed it on real processes (`history/known02_wiped_quorum.py`).

**How it showed.** The publisher and 15 of 21 voters were wiped and started before the others. After 2 s they began at round 1. A key rotation then revoked the acknowledged rounds of the first chain.

**Cause.** `countVotes` counted a voter as silent only if the directory had its record, and a wiped publisher has none. A first committee that had not acted needed no complete answer at all, only a wait of 2 s.

**Fix.** With under half of a committee intact, every seat that is still in the registry must answer, without a timeout. That also holds without a parent, after an update's base, and for the readmission of voters in a running term.
A seat counts as removed only if the registry is at least as new as the committee. The same mistake was in two more places:

- Consent by half took seats without a record for seats that had left the registry.
- A wiped first committee of two nodes could answer completely, and start a chain while the committee that had replaced it was down. The registry's committee must now answer too, unless half of it is intact.

If under half of a committee that has signed rounds is intact, the election waits even when all answer; see [W60](bug-w60-stale-voter-skips-launch.md). That is the election's part of L4: restored nodes cannot know that the registry has grown.

A launch with an absent seat looks exactly like a wipe, so `colonnade network launch` confirms it. The confirmation lives in the publisher's memory until the next checkpoint. A stored flag or a signed update would survive the next wipe.
The publisher accepts it only while nothing else is missing, and only if it has the operator's registry version. It does not waive a voter that has a record, in a committee that has acted. `devnet` confirms once every node that it started has answered. The lab confirms in a publisher's first process.

**The model** now has disk losses that leave at least one copy. Three searches are safe: 2 losses of 3 voters, 3 of 4, and 3 with a change of committee (8,834 to 31,945 states; 90,905 to 272,929 with one more header).
It finds a retraction if a timeout replaces answers, if restored voters count as intact, if the registry's committee is not asked, or if a recovering voter adopts nothing.

**Cost in availability.** Nothing changes while half of the voters answer from intact disks. A launch needs every registered seat, or the command. After most voters lose their disks, seats that never started need the command too.
An election after most voters were wiped, restored or moved needs it even if all are up. No message changed, and nothing was added to a round.

**A first committee of publishers.** A model tester showed the second chain again, on real processes, where the first `registry add` had named only the publisher and its standby. That committee has no voter, and zero intact voters counted as half, so the registry's committee was not awaited. Elections and the registrar now require at least one intact voter. Such a committee also made a waiting publisher report `standby` and no problem; its status now describes the next committee. The model finds the retraction without that rule, and `TestFirstCommitteeOfPublishersLetsNoWipedQuorumStartASecondChain` fails.

**What remains.** If the publisher and every member of its registry are wiped, and that registry is an old copy, they are a new network with all members up. They start a chain unless a newer member reaches them first.
[L23](bug-l23-election-without-incumbent.md) extended the rule to a round of term 0 and to the base of a replacement.

**Tests.** `TestWipedQuorumDoesNotStartASecondChain`, `TestWipedFirstCommitteeWaitsForTheRegisteredOne` and the others in `election/launch_test.go`; `TestRestoredNetworkContinuesAfterTheLaunchCommand` and `TestCopiedDevnetResumes` on real processes.
The fixture of the two tests of the first checkpoint now gives its voters stored votes, as an older network has.

**Reproducers.** `known02` waited for the unsafe election. It now gives that 90 s, as before, and otherwise starts the intact nodes, and confirms the launch once all have answered, before it publishes and rotates.
