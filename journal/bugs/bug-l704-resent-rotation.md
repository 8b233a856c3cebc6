# L704: `--yes` resent a rotation over acknowledged rounds

**Found by** a model that reproduced the documented limits on real processes. All nodes returned from snapshots that preceded a rotation, and continued. `network update --yes` sent the stored rotation, whose base revoked the new rounds.

**Cause.** The only guard was a prompt, which did not look at what the nodes had committed.

**Fix.** `checkForgottenBases` polls the members under their own configuration. The prompt remains only if half of the voters count as restored, so that nothing can be committed meanwhile, and the last committed round is the base or was released before it. Otherwise the command refuses unless `--reapply` names the update. The manual says how to sign the rotation again with the present base.

**Rejected.** Sending the suspension first would also close the race with a running publisher, but a refusal would then leave publishing suspended.

**Wiped bootstrap nodes.** The check ran only if a bootstrap node had a round, although other nodes may have continued. A second model found no reason why that could not be fixed: the command cannot tell what it would give up, so it must refuse. It now needs `--reapply` then too, unless the network was never launched.

**Limit.** A node that kept the rotation spreads it by itself when it returns. The others then report [the rounds that it supersedes](bug-l16-replacement-in-partition.md).

**Cost.** One more poll of the members, only after such a restore. After all nodes were wiped, sending a lost base again needs `--reapply` and a confirmation.

**Tests.** `TestRotationThatSnapshotsHaveLostIsSentOnlyAfterAConfirmation` and `TestRotationIsSentAgainToRestoredNodesThatHaveNotContinued`. `TestEmptyBaseResumesPublishingAfterAllStoresAreWiped` expects the refusal.
