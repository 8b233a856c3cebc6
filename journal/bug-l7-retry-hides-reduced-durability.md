# L7: A retry at a wiped publisher hid reduced durability

A model tester showed this on real processes. A reply that warned of reduced durability was lost. After a restart with an empty disk, the same key got the same reference without the warning, and the data was then lost with the publisher and the full-custody node.

## Cause

The scan of the chain guessed the flag from the directory if the seal was not stored yet. It also read only the seal of a submission's last round.

## Fix

An entry from the chain has no flag until a retry asks for it. `sealReader` then reads the seals of all its rounds, from the store or from members. An unobtainable seal counts as reduced durability, and the next retry asks again.

Reporting reduced durability whenever the store lacks the seal is simpler, but clients treat that as an error, so every wipe would fail their retries. Fetching all seals during the scan would delay every takeover. Neither was built.

## Cost and limits

Such a retry waits for a round trip per missing seal, and 5 s if no member has one.

## Review

A second model checked the conceded limit: a warning that came only from the certificate or the checkpoint is not in the seal, so a publisher without its ledger never repeated it.
Such a warning is now an `InheritedKey`. It goes to the other publishers within a second, and into the next round, which gets a row for it if it has none. A network whose seals warn anyway pays nothing.

The warning is still lost if the publisher's disk is lost before either has happened. The bytes are then safe, since their seals are full, and the successor distributes the checkpoint again. Only the certificate may have too few copies, until its holders have fetched it.
Two designs could close that interval, and neither was built. Distributing the certificates of all rounds again at each retry would warn of outages that began after a full acknowledgement. Not counting a round whose certificate is weaker than its seal would stop all acknowledgements while members can attest but cannot store certificates.

## Test

`TestRetryAtAWipedPublisherHasTheDurabilityOfItsSeal` and `TestRetryWithoutAnObtainableSealReportsReducedDurability` fail without the fix. `TestRetryAtAWipedPublisherRepeatsAWarningThatNoSealHas` covers the later change, and `TestWarningSurvivesAWipeBeforeTheNextRound` is expected to fail.
