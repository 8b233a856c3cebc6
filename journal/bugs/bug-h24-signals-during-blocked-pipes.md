# H24: commands ignored signals while a pipe blocked

A model tester found this bug.

## How it showed

`publish -`, `verify -` and `fetch --output -` survived SIGINT and SIGTERM on an idle or full pipe.

## Cause

A signal only canceled a context, which does not end a blocking read or write.

## Fix

These commands exit with 1 if they have not returned 3 s after a signal. That also covers named pipes and a full standard error. `node`, `devnet`, `alt-da` and `network` finish their own shutdown. The upload's temporary copy is deleted as soon as it is open. Restoring the default action after the first signal was rejected, because one SIGTERM would still do nothing.

## Cost

None.

## Test

`TestSignalEndsACommandThatWaitsForAPipe` failed without the limit.
