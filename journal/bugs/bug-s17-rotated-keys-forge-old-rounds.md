# S17: rotated keys still forged old rounds

**Found by** a model's review of an earlier fix, and shown on real processes by a model tester. After both keys were rotated, `verify` with `updates.bin` accepted an old round that the old keys had forged.

**Cause.** A certificate is valid for any committee that its configuration's registry key has signed. The thief signs a committee of one.

**Fix.** A registry key rotation lists the hashes of the genuine committees: the acting one, the registry's, the first one, and those of all retained rounds. The first version of the command found the latter by bisecting the headers of eight members. Once a configuration's publisher key is revoked too, its certificates and proofs must have a listed committee. A forgery then needs the receipts of real voters.

The alternative was to accept such rounds only by ancestry from listed headers. It was not built, because it invalidates every document made before the rotation, and adds up to 1,024 headers to each new one.

**Cost.** After both keys are replaced, a verifier that has the updates refuses a genuine document whose committee had no retained round at the rotation. Nothing that the network still stores tells it from a forgery. The update grows by 69 bytes for each committee.

**Limits.** A rotation by an earlier release has no list, until the next rotation supplies one.

**Review.** A second model found that `--base-round` did not limit the list. So after the documented procedure for misused keys, the thief's committee counted as genuine, and could forge any old round. The list now leaves out the acting committee, and headers with a later number or term than the chosen base.

**Forged variants.** A thief could still get a committee listed through a forged variant of an old round with a low term. The command now follows parent hashes from the base, or without one from the newest round that most members have reached. It skips back to any round that the same committee has certified, since real voters' receipts cannot be forged. So it reads about one page of headers and 20 certificates for each committee, instead of the whole window. A committee whose rounds were all superseded is no longer listed.

**Rounds without a descendant.** The bisection still covers the rounds that have no proven descendant:

- Those before a header that no node supplies, unless a certificate skips it, or all that remain after five minutes. A forged variant of such a round and the genuine one are both signed by the same keys, and no readable header names either. Listing neither would invalidate the certificates of acknowledged data for good, after an ordinary fault and without any thief.
- Without `--base-round`, the whole window if that newest round has two headers. The operator then has to say which is genuine.

**The operator's record.** A second model found that this argument omits what the operator knows. Commands now add each committee that they sign to `committees.txt`. If only the bisection finds a committee and that file lacks it, the rotation refuses until `--unproven-committees` says to keep or revoke it. `--yes` does not decide, because either choice is final and can be wrong.

The file lacks what an earlier release or another directory has signed. For one retention window after the upgrade, an operator may therefore have to choose without evidence, and keeping is the earlier behavior.

**Acting and ancestor committees.** Without `--base-round`, the acting committee and those of the newest round's ancestors still counted as proven, even if a thief had signed them. They now need the file too, unless they are the committee or the first committee of the operator's registry. `TestRotationWithoutABaseListsNoCommitteeOfAThief` failed before.

That rule alone broke three tests on real processes. Two refused an honest rotation, because the file lacks the committee with which a network is provisioned. In `TestBothKeysRotateWhileTheNetworkHasAThiefsRegistry`, the thief had only added one member, and `revoke` would have invalidated the honest certificates of acknowledged data.
So an acting or ancestor committee also counts if each of its quorums needs at least two, and over a quarter, of the voters of the operator's registry (`TestUnrecordedCommitteeCountsOnlyIfItsQuorumsNeedTheRegistrysVoters`). A third would refuse once a registry has doubled, as in `TestRegistryKeyRotationKeepsTheActingCommittee`.

The cost is a refusal if a committee that the file lacks has retained rounds, and has few voters in common with the registry's or no certificate for its last eight rounds.

A model's review showed with mock nodes that a timeout counted as a missing certificate, so `revoke` left out an honest committee whose only holder replied after 6 s. The command now polls every possible holder, and fails if one is up but does not answer (`TestSlowHolderOfACertificateRevokesNoCommittee`). A rotation with `--base-round` makes no such poll, so a thief's node cannot block it.

**Committees that only the bisection finds.** A second model noted that these never got the check of their voters. An honest one that the file lacks then forced `keep`, which also listed the thief's. Without `--base-round` they now get that check, so `revoke` lists the honest one alone (`TestUnrecordedCommitteeBeforeALostRoundCountsWithTheRegistrysVoters`, with mock nodes).

The same check was built for rotations with `--base-round`, and not kept. It listed the committee without a refusal, and so would list that of a thief who controls over a quarter of the voters. No option would then exclude that thief. The second half of that test fails with it.

**What remains.** A thief who also controls over a quarter of the registry's voters can get a committee listed in which they form a quorum; `--base-round` excludes it. Any other committee that a thief controls is listed only if the operator vouches for it: with `keep`, with a `--base-round` that descends from its rounds, or by adopting the thief's registry. The thief's committee and a genuine one that the file lacks have the same signature, and the thief can produce every other message of either. Apart from their voters, the command has no evidence to tell them apart.

**Tests.** `TestRotatedKeysCannotCertifyAnOldRoundWithANewCommittee` fails without the check in `ReadElectorate`, `TestChosenBaseLeavesOutTheCommitteeOfAThief` without the limit at the base, `TestForgedVariantOfAnOldRoundAddsNoGenuineCommittee` without the ancestry, and `TestAncestrySkipsToRoundsThatAGenuineCommitteeCertified` without the skip. `TestForgedVariantBeforeALostRoundAddsNoGenuineCommittee` failed before the record.
On real processes with 700 rounds and five committees, the rotation took under a second, and the documents of all retained committees stayed valid.

**Closed** by [committee ranges](../decisions/committee-ranges.md), which replaced all of the mechanisms above.

**The thief's decisions.** A model listed this from the journal. `--base-round` kept the floor, the gaps and the index spans that the thief's committee had committed, because `encodeBase` truncated the newest proof whichever committee signed it. Acknowledged rounds before the base then stayed expired, given up or unlisted.

A rotation of both keys with `--base-round` now takes those decisions from the newest checkpoint that most answering voters of the operator's registry have kept, if the proof is of another committee than the base. Each voter checks the floor, the gaps and the spans before it votes. `TestBaseKeepsNoDecisionOfAThiefsCommittee` shows it. Clearing the floor instead was rejected, because nodes would then keep the ages that the thief's marks gave them.

**Open remainder.** The thief's decisions stay if none of those voters can be asked, or if the keys are rotated by two commands. Nothing else tells them from those of an honest successor. `TestBaseWithoutTheOperatorsVotersKeepsNoDecisionOfAThiefsCommittee` is expected to fail.
