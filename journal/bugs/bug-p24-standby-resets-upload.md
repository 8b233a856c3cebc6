# P24: A standby reset a customer's upload instead of replying 503

A model tester showed this on real processes. A client that sent 6 MB with a customer's token, without `Expect`, got a broken pipe from the standby.

## Cause

The body was read before a `standby` reply only after authentication. A customer's token gets `standby` or `not_ready` during authentication.

## Fix

Any 503 from the token check of `POST /v1/data` now follows the body, up to the queue's size.

## Cost and limits

A standby also reads the uploads of unknown tokens, since they may be new. It stores nothing, and such a connection can be evicted while it waits for data.

## Test

`TestUploadWhoseTokenCannotBeCheckedIsReadBeforeItsRefusal` fails without the fix.
