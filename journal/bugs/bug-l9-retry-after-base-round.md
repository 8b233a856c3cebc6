# L9: A retry was acknowledged with a reference that had been cut off

A model tester showed this on real processes. A submission spanned rounds N and N+1. After `--rotate-publisher-key --base-round N`, its key returned the old reference, which no client could fetch.

## Cause

Stored acknowledgements were checked only by their first round. A restarted publisher also answered from its ledger before it had read the chain.

## Fix

An entry counts only once the scan has found its index entry, or this process has committed it. A submitter is answered only when the chain has been read up to a checkpoint of the publisher's own term, and unconfirmed entries are deleted then.

Checking the last round's number was considered. It fails once a new round has that number, and old ledgers do not have it.

## Cost and limits

A publisher without a term answers even a known retry with 503, until it is elected.

## Test

`TestRetryIsPublishedAgainIfOnlyItsLastRoundWasCutOff` fails without the fix.

The tester's script now passes `--yes`, because `--base-round` asks for confirmation.
