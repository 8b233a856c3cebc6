# P15: an offline removal of the only publisher needed no confirmation

**Found by** a model tester. `registry remove --offline` removed the only publisher without a warning, and publishing stopped once the registry was sent.

**Cause.** Only records show who is a publisher. Without them, the command asked for confirmation only with `import --replace`.

**Fix.** In a launched network, every removal needs confirmation while the records cannot be read. A script that removes members offline now needs `--yes`.

**Test.** The case "removal without records" of `TestHazardsAndWarnings` fails without the fix. It replaces a case that expected no hazard.
