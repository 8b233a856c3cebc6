# S1: `token revoke` succeeded without a commit

A model tester showed this on real processes. A deposed publisher confirmed the revocation of a name that its successor had created again. An active one confirmed a revocation without a quorum, and missed a token whose creation had timed out.

## Cause

A request that changed nothing in the local table was answered at once, and the tokens of undecided rounds were ignored.

## Fix

Every answer, 404 and 409 included, waits until a round that was signed after the request is committed in the same term. A request covers the tokens of undecided rounds. At the end of a term it is evaluated again, with the requester's token, against the chain as then read.

## Cost and limits

A refusal takes as long as a change, and needs a quorum.

## Test

`TestDeposedPublisherAnswersNoTokenChangeFromItsStaleTable` and `TestRevocationCoversATokenWhoseCreationHasTimedOut` fail without the fix.
