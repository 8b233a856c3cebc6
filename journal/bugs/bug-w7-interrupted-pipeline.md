# W7: Ctrl-C published a truncated input

A model tester found this bug.

## How it showed

After SIGINT to `producer | colonnade publish -`, the command failed, but 95 of 450 truncated inputs were committed.

## Cause

The signal kills the producer, so the pipe ends. That end raced with the signal's way through the Go runtime to the context, and the upload did not check the context.

## Fix

The upload checks its context after each read. At the end of a pipe, the command first sends itself SIGWINCH and waits for it, which queues behind a pending SIGINT or SIGTERM however late the process runs. It then allows 100 ms for the cancellation.

`signal.Reset` was rejected, because Go's handler still runs in user space and has the same race. The kernel's default action was rejected, because a container's first process ignores it.

## Cost

Publishing from a pipe takes 100 ms longer. A producer that fails without a signal to `publish` still cannot be told from one that has finished.

## Test

`TestInputThatASignalEndsIsNotComplete` failed with a reader that passes the pipe through. `TestInputOfACrashedProducerIsNotComplete` is expected to fail.

**Batches.** A model tester pressed Ctrl-C during `publish FILE <(producer)`, and 11 of 450 runs committed the truncated pipe although the command failed. Only a single input waited for the signal at its end. Each input of a batch that is no regular file now does too (`TestInterruptedPipeIsNoCompleteEntryOfABatch`).
