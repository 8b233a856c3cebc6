# W38: A stopped publisher's token was refused after a rotation

A model tester showed this on real processes. The active publisher answered it with a final 401 until its owner returned.

## Cause

Its hash depended on the publisher key.

## Fix

The hash of a generated token no longer does; see [S3](bug-s3-rotation-revives-operator-token.md). Admitting it at once caused [S26](bug-s26-leaked-key-keeps-operator-token.md), so it gets a retryable 503 until its publisher has the new key.

A chosen token, and one that only 81e0f60 has recorded, have no verifier but the HMAC under the old key, and still got 401. Now an unknown secret gets the same 503 while it could be such a token. On real processes, a chosen token got 401 before this change, and 503 after it.

**Cost.** While such a publisher is down after a rotation, a mistyped token can get 503 too.

## Why the token cannot be admitted

The tester's script expects 200, and still fails. Take two runs in which the operator registers node X, X runs with the publisher key and stops, and the operator rotates the key.

- In the first, X is the operator's standby. W38 requires that its token is admitted.
- In the second, X is a member with a leaked key. S26 requires that its token is refused.

X runs the same program with the same key in both, the registry has no roles, and the operator's commands are the same. Copying the new key to a stopped machine sends no message. So every running node has the same inputs in both runs, and gives the same answer. A refusal that names its remedy is the smaller harm.

| Rule that would pass both scripts | Run that defeats it |
|---|---|
| Trust a node that has held a term. | The thief's standby takes over at the next restart of the publisher. |
| Distrust a node that has run as a member. | The thief first starts a registered node after the leak. |
| Trust the publishers of the first round. | The key leaks with the files that are handed out before the launch. |

Only a further statement of the operator separates the runs, and two exist: starting X with the new key, and putting X's token into the token file of a publisher that has the new key. Each gave 200 on real processes.

A second model checked this argument and found that it holds, and that 81e0f60 refuses the token too, with 401.

## Test

`TestOperatorTokenKeepsItsStateAcrossAKeyRotation` and `TestTokenOfAStoppedPublisherIsNotRefusedForGoodAfterARotation` fail without the fixes. `TestTokenOfAStoppedPublisherIsAdmittedAfterARotation` applies both requirements to one answer, and that of W38 is expected to fail.

## Closed

[The token log](../decisions/token-log.md) replaces the mechanisms above. No round holds a token, and no token file enrolls itself.
