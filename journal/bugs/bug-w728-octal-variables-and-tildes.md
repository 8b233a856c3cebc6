# W728: environment variables were octal, and `~` became a directory

A model tester set `COLONNADE_GROUP_COUNT=016` and got 14, and `--data-dir=~/colonnade` created `./~`.

**Cause.** The variables were parsed by a second flag set without the flags' decimal rule. Only three configuration keys refused a tilde that the shell had not expanded.

**Fix.** Both flag sets use the same rule. Every command refuses a flag whose value starts with `~/`, also if it comes from the environment.

**Cost.** A directory named `~` must be written `./~`.

**Tests.** `TestIntegersInTheEnvironmentAreDecimal` and `TestFlagWithAnUnexpandedTildeIsRefused`.
