# P722: Output files lose their rename, their mode and their owner

Open. Model testers showed it on real processes.

`fetch --output` over an existing file applies the umask to its mode, and changes its owner when root runs it. A power loss soon after `fetch --output`, `certificate --output` or `--reset-operator-token` can undo the final rename.

## Cause

`replaceFile` in `internal/base/cli` passes the mode only to the creation of a temporary file, and sets no owner. Neither it nor `finishReset` in `cmd/colonnade` syncs the directory after the rename.

## Tests

`TestReplacedOutputFileKeepsItsMode` and `TestReplacedOutputFileKeepsItsOwner` are expected to fail. The lost rename has no test, because those functions do not use `vfs.FS`.
