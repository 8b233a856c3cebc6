# L13: `--output /dev/stdout` erased a redirected file

A model tester found this bug.

## How it showed

`fetch --output /dev/stdout >> archive` deleted the earlier content of the archive and exited with 0. A second command under the same redirection replaced the link itself.

## Cause

`WriteOutputFile` resolved the descriptor's link and renamed a new file over its target. If the resolution failed, as for a deleted target or any dangling link, it renamed over the link.

## Fix

Links are followed one at a time, and resolution stops at a descriptor. The command's own descriptor is duplicated, and another process's is opened for appending. A dangling link gets its target created. Reopening every descriptor for appending was rejected, because under `>` the shell's next command would overwrite the output.

## Cost

Output to a descriptor is not atomic, as with `--output -`.

## Test

`TestOutputToADescriptorContinuesItsFile` and `TestOutputNeverReplacesALink` failed before the fix.
