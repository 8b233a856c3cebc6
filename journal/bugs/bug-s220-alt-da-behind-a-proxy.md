# S220: `alt-da` spent its token for callers of a proxy that it could not recognize

**Found by** a model tester on real processes, from the author's hint.

**Trigger.** nginx runs as the server's user, with `proxy_http_version 1.1`, which is the default of newer versions. A `put` through it without a password got 200. A publisher's `alt_da_address` had the same rule.

**Cause.** The server lent its token to loopback connections of its own user and of root. Such a proxy is one, and a TCP relay can pass on exactly the bytes that a batcher sends.

**What failed.** A check of `Host` does not help, because the caller chooses it. A batcher also listens and accepts connections, so its process cannot be told from a relay either.

**Fix.** Every `put` needs its own token, as the password of its URL. The search for a socket's owner is deleted. `alt-da --token-file` only prints a notice, so that an upgrade does not stop the reads. The server logs refused puts, since the OP Stack prints only their status.

**Cost.** A batcher that relied on the server's token gets 401 until its URL has the password. That was tested with Go's HTTP client, and not with `op-batcher`.

**Tests.** `TestAltDARefusesALocalCallerWithoutAToken`, `TestPutNeedsATokenBehindAProxyThatAddsNoHeader`, and the anonymous put in `TestCustomerPublishesAndFollowsThroughAFailover`.
