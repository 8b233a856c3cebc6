# L724: two routine rotations invalidated saved and archived certificates

**Found by** a model that ran networks over many retention windows. After both keys had been rotated, windows apart, documents of rounds that had expired before most voters joined no longer verified. Neither command asked.

**Cause.** The rotation listed only what most voters had recorded, and a voter learns only the committees of retained rounds. The check ignored expired rounds, and did not run for the publisher key, whose rotation makes an earlier list take effect.

**Fix.** Where most voters have no record, the rotation lists a committee that at least two polled nodes name and none contradicts. Publishers and full-custody nodes count, and usually are the oldest nodes. It does not do so with `--keep-local-registry` or `--base-round`, which indicate a thief. If rounds remain unlisted, both rotations refuse, also with `--yes`, until `--discard-certificates-through` names them.

**What failed.** At first only the second rotation refused. A model that attacked the fix stopped the oldest nodes during the rotation of the registry key, which decided the loss silently, because only the first list counts.

**Rejected.** Keeping every range in the checkpoint costs up to 12 KB for each voter and round. Accepting any committee for unlisted rounds would let the old keys forge them, which is [S17](bug-s17-rotated-keys-forge-old-rounds.md).

**Cost.** Two lying voters can name the committee of expired rounds that no other polled node knows. Using that needs both old keys. A network that has replaced all its early nodes still has to choose between those certificates and the second rotation.

**Tests.** `TestOlderNodesKeepTheCertificatesOfRoundsBeforeMostVotersJoined` and `TestSecondRotationRefusesToInvalidateTheCertificatesOfExpiredRounds`.
