# W34: the upgrade to checkpoints omitted a round whose holders were silent

**Found by** a model that read the documented assumptions. It affects only a network that upgrades from a version without checkpoints.

**Cause.** The first checkpoint counts a round that no later header vouches for only if its certificate is found. The publisher took 4 s of silence as proof that none exists, or two minutes if most holders were silent.

**Fix.** While most holders are silent, the publisher waits without a timeout. It waits a minute for a silent minority, which outlasts a restart. `not_acknowledging` names the nodes and the remedy.
It also waits without a timeout for the publisher that signed the round, until that answers or leaves the registry. 0c6ec55 wrote the certificate there before it acknowledged, so that node's answer is evidence, and the minute only covers the loss of its copy.

**Still open.** If the round's publisher has lost its copy or left the registry, and the other nodes with the certificate are a minority that stays down for over a minute, the round is not listed. Its data stays fetchable.
That state is indistinguishable from a round that was never certified, and both alternatives fail in that far more common case:

- Waiting for every holder stops publishing while any one member is down, which is always so in a large network.
- Counting a doubtful, readable round lists a submission that has no certificate and can never get one, because voters sign only in the current term. Its retry would be acknowledged with that reference, which breaks promise 6.

**Check.** A second model confirmed the indistinguishability, and examined two more designs on paper. Both move the wrong answer to the common case of a round that was never certified:

- Listing the round without matching retries to it publishes its retry twice.
- Voters could sign again for the old term, so "never" above describes today's protocol. A certificate must not precede the checkpoint that makes its round final, and a crash between the two leaves a counted round without one. Voters would also have to sign for a term below their grant.

**Attempts.** A third model built three rules in `advanceSearch`. Each makes the expected failure pass and `TestFirstCheckpointCountsTheCertifiedRoundsOfAnOlderNetwork` fail, so all were discarded.

| Rule | Result in that test |
|---|---|
| Wait for every holder. | The publisher gets no term. |
| Wait for every holder unless the round's publisher has answered or is the one that searches. | The same. The operator could only remove the silent holders, which gives the round up as the minute does. |
| Count the round if a holder is still silent after the minute. | The checkpoint counts round 6, which the test expects it to omit. |

**Cost.** Such an upgrade publishes nothing for a minute if some round is uncertified and one of its holders is down. If that is the round's publisher, the operator must start or remove it.

A further model checked the argument again after the wait for the round's publisher was added, and found that it holds.

**Tests.** `TestFirstCheckpointWaitsForARestartingHolder` and `TestFirstCheckpointWaitsForThePublisherOfARoundUntilItLeavesTheRegistry` failed without the fix, as did `TestFirstCheckpointWaitsWhileMostHoldersAreDown`, which now waits ten minutes instead of one.
`TestFirstCheckpointCountsARoundWhoseOnlyHolderStaysDown` is expected to fail.

**Closed.** The publisher now [waits for every source or the operator](../decisions/unconfirmed-results.md).
