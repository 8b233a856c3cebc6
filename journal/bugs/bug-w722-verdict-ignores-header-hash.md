# W722: the verdict route ignored `header_hash`

A model tester asked a member for the verdict of a superseded header, and got `accepted` for the other header of that number.

**Cause.** The route parsed the hash, and passed on only the number.

**Fix.** The hash selects the variant. A header that the node does not store gives `backfilling`, as at the other routes.

**Cost.** None.

**Test.** The step "refusals" of the API's test of all routes.
