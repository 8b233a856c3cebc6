# P31: a given-up round without a header kept every node `backfilling`

**Found by** a model tester, on real processes. All disks were full for 25 s, so nobody stored the headers of some rounds, and a checkpoint gave those up. Every node counted their columns as missing until they expired.

**Cause.** The status left out a given-up round only if it had the header.

**Fix.** It also leaves out a given-up round whose header is missing while requests for headers fail. The node still asks for it. A round whose stored header was damaged still counts, because the node may have accepted it.

**Test.** `TestRoundWhoseHeaderNobodyStoredIsMissingUnlessItIsGivenUp` fails without the fix.
