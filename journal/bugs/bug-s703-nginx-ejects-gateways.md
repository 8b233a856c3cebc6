# S703: one anonymous request made nginx refuse all callers

**Found by** a model tester of the assumptions about outside software, with nginx 1.22 and the manual's configuration.

**Trigger.** A read that fails after its first 100 bytes, or a path of `//` and 5,000 letters. All requests of the next 10 s got 502, although both gateways were ready.

**Cause.** nginx takes a server out of service after one response without a header, or with one of over 4 KiB, and repeats a GET at the next server. The abort of a response discarded the buffered header, and the router redirected an unclean path with a `Location` of the same length.

**Fix.** The server flushes before it aborts, and routes an unclean path as the clean one. No header repeats more than 512 bytes of the request: that also concerned `Origin`, `Colonnade-Error-Message` and the `Location` of a continued list. A request that outlasts the proxy's timeout counts as a failure too, which no server can prevent, so the manual's configuration has `max_fails=0`.

**What failed.** The first fix answered an unclean path with 404. A model tester showed that a rollup whose server URL ends with a slash then got the final 404 for retained data.

**Cost.** None.

**Test.** `TestEveryResponseHasAShortHeaderAndNoErrorIsCached`.
