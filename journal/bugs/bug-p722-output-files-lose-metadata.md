# P722: Output files lost their rename, their mode and their owner

Model testers showed it on real processes.

`fetch --output` over an existing file applied the umask to its mode, and changed its owner when root ran it. A power loss soon after `fetch --output`, `certificate --output` or `--reset-operator-token` could undo the final rename. A closed terminal left the temporary file behind.

## Cause

`replaceFile` in `internal/base/cli` passed the mode only to the creation of a temporary file, and set no owner. Neither it nor `finishReset` in `cmd/colonnade` synced the directory after the rename.

## Fix

The temporary file gets the owner, the group and the mode before its content, and both functions sync the directory. A user who may not keep the group gives the new one only the permissions that everybody had. SIGHUP cancels such a command as SIGTERM does.

## Cost

One more fsync for each output file. Only root can keep another user's ownership, and extended attributes are not copied.

## Tests

`TestReplacedOutputFileKeepsItsMode`, `TestReplacedOutputFileKeepsItsOwner`, `TestHangupLetsACommandCleanUp` and `TestOutputFileSurvivesAPowerLoss`. The token's rename was checked with a power cut of a real volume.
