# W727: a TOML key in another letter case replaced earlier values

A model tester appended `[[Bootstrap]]` to a network file, which dropped its `[[bootstrap]]` entries, and wrote `Traffic_Budget` above the generated key, which left the node without a budget.

**Cause.** The decoder matches keys in any letter case, but finds duplicates only in the same.

**Fix.** `DecodeTOML`, which reads every TOML file, refuses a table with two spellings of one key, and names both. One spelling in any case still works.

**Cost.** Each file is parsed twice.

**Test.** `TestKeysThatDifferOnlyInLetterCaseAreRefused`.
