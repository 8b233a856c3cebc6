# L705: a rotation with `--yes` after a restore revoked acknowledged rounds

**Found by** a model that followed the leads of earlier reports. All voters were restored while the publisher, which had later rounds, was down. `--rotate-publisher-key --yes` took the voters' newest round as the base.

**Cause.** [L24](bug-l24-rotation-trusts-restored-voters.md) added only a prompt. `--replace-committee` had the same gap, because it required the names of silent voters, but not those of silent publishers.

**Fix.** With under half of the voters intact, a rotation refuses while any member is silent, and a replacement while a silent publisher is not named as lost. Both print the `--base-round` that gives the later rounds up explicitly.

A model that attacked this fix restored the publisher too, and left the later rounds only on silent members without a seat. So if most answering voters are restored, a replacement also needs every other member's answer or name.

**Cost.** A replacement after the loss of most voters needs the publishers up, named, or `--base-round`.

**Tests.** `TestReplacementAfterARestoreNeedsTheMembersWithoutASeat` and `TestUpdatesAfterARestoreOfAllVotersNeedAConfirmation`.
