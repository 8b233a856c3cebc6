# S220: `alt-da` spends its token for callers of a proxy that it cannot recognize

**Found by** a model tester on real processes, from the author's hint.

**Trigger.** nginx runs as the server's user, with `proxy_http_version 1.1`. A `put` through it without a password got 200. With nginx's default of HTTP/1.0 it got 401.

**Cause.** The server lends its token to loopback connections of its own user and of root. Such a proxy is one, and a TCP relay can pass on exactly the bytes that a batcher sends. A check of `Host` would not help, because the caller chooses it.

**Open.** Only a password for every caller closes it, and that breaks the documented commands of the batcher. A second look found no other safe default: a batcher also listens and accepts connections, so its process cannot be told from a relay either. The break was proposed and declined.

**Test.** `TestConfiguredTokenIsNotSpentBehindAProxyThatAddsNoHeader` is an expected failure.
