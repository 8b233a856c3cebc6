# W113: a malformed query published into the wrong namespace

**Found by** a model tester, once on real processes.

**How it showed.** With the operator's token, `POST /v1/data?namespace=rollup;x=1` succeeded, but published into `default`.

**Cause.** Go's `URL.Query` discards a parameter that it cannot parse. `header_hash` was read in the same way.

**Fix.** Every route answers a malformed query with 400.

**Test.** `TestCustomerTokenOnlyPublishesUntilItIsRevoked` has two such requests, and fails without the fix.
