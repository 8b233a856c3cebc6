# W68: a lost quorum was reported as a misused key

**Found by** a model, on real processes, from a model tester's lead.

**How it showed.** Half of the voters were down for 40 rounds. `--rotate-publisher-key` said that the key may have been misused, and offered only `--base-round`, without a round to name.

**Cause.** An honest publisher also releases rounds without a quorum, and the message named one cause.

**Fix.** It names both causes, the remedy that gives up nothing, and the last committed round. The refusal stays, because a thief's uncertified rounds look the same, and a base among them could make genuine rounds expire.

**Test.** `TestRefusalOfUncertifiedRoundsNamesALostQuorumAndTheLastCommit`.
