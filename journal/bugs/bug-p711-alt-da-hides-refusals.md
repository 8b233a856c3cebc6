# P711: `alt-da` logged a refused put as published, and started with an empty token

**Found by** a model tester that acted as a new user, on real processes.

**Trigger.** A put has reduced durability, or `--token-file` is empty. The batcher prints only the status, and the server's log had `published`, or nothing.

**Cause.** The server logged the publisher's reply before its own check, and logged only the publisher's refusals.

**Fix.** The routes that nodes and gateways share log every refused put, at most once a second, and `published` follows the check. Since [S220](bug-s220-alt-da-behind-a-proxy.md) the server has no token.

**Cost.** None.

**Test.** `TestRefusedPutIsLogged`.
