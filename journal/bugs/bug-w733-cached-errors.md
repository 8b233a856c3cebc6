# W733: a browser kept a 410 for data that was served again

**Found by** a model tester of the assumptions about outside software, with Chromium.

**Trigger.** A page reads an expired entry, and the gateway is then restarted with `--archive`. The browser went on answering with `expired` from its cache.

**Cause.** Errors had no `Cache-Control`, and RFC 9111 lets a cache keep a 404 or a 410.

**Fix.** Every error of a node or a gateway has `Cache-Control: no-store`.

**Cost.** None.

**Test.** `TestEveryResponseHasAShortHeaderAndNoErrorIsCached`.
