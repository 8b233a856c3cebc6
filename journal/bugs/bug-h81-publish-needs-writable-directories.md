# H81: publishing failed without a writable cache or temporary directory

## Trigger

A model tester showed three regressions against 0.5.0 on real processes, with read-only and full tmpfs mounts.

1. With a read-only home and temporary directory, as in `docker run --read-only`, `publish` refused to run.
2. After one failed call, every stream needed a temporary file for a day. A Go program in an image without `/tmp` could then publish no `bytes.Buffer`, whatever its bytes.
3. As root without `HOME`, `publish` used a key directory that another user had prepared in `/tmp`. That user could plant a key, so that a new submission counts as a retry.

## Fix

1. The command draws a key and prints it before the upload. Such a container loses its cache directory anyway, so refusing protected no retry.
2. A stream of up to 16 MiB is copied to memory.
3. The directory must belong to the user, and must not be a link.

A key directory that exists but is full still fails the command, before anything is queued. Moving to another directory would miss the keys in the first, and publish a retry twice.

## Test

`TestPublishWithoutAUsableKeyDirectoryPrintsItsKey` and `TestFailedCallMakesNoSmallStreamNeedATemporaryDirectory`.
