# L7: A retry at a wiped publisher hid reduced durability

A model tester showed this on real processes. A reply that warned of reduced durability was lost. After a restart with an empty disk, the same key got the same reference without the warning, and the data was then lost with the publisher and the full-custody node.

## Cause

The scan of the chain guessed the flag from the directory if the seal was not stored yet. It also read only the seal of a submission's last round.

## Fix

An entry from the chain has no flag until a retry asks for it. `sealReader` then reads the seals of all its rounds, from the store or from members. An unobtainable seal counts as reduced durability, and the next retry asks again.

Reporting reduced durability whenever the store lacks the seal is simpler, but clients treat that as an error, so every wipe would fail their retries. Fetching all seals during the scan would delay every takeover. Neither was built.

## Cost and limits

Such a retry waits for a round trip per missing seal, and 5 s if no member has one. A warning that came only from the certificate or the checkpoint is not in the seal, so a publisher without its ledger does not repeat it.

## Test

`TestRetryAtAWipedPublisherHasTheDurabilityOfItsSeal` and `TestRetryWithoutAnObtainableSealReportsReducedDurability` fail without the fix.
