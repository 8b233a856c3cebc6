# P749: the list of a large archived round took quadratic time

A model tester listed 100,000 of one archived round's 130,000 entries with `--include-data`. That took 4.9 s of CPU time, against 1.1 s before large indexes were kept as parts. The output was right.

**Cause.** For each entry, `findEntry` scanned the offsets of the parts linearly.

**Fix.** Each part's offsets are sorted and searched by bisection. The cost is one sort of 512 numbers for each part.

**Test.** None fails without the fix, because only the time differs. The tests in `large_index_test.go` check the results.
