# T704: the documents contradicted each other in 17 places

**Found by** a model that listed the manual's promises.

| Subject | Resolution |
|---|---|
| Recovery without the operator | It needs a publisher and over three fifths of the voters, and `procedures.md` now says so. |
| Start of the window | Voters measure it from the commit. `protocol.md` said from the release. |
| Overshoot of the window | The figure stands once, in `protocol.md`. |
| Freshness of a list; alt-DA retries; known issues | The fixes of W707, W730 and T701 removed the weaker sentence. |
| A gateway's readiness | It needs a checkpoint, as the code and the OpenAPI file have it. |
| Exit status and sample of `audit` | The help and `monitoring.md` now list the same cases. |
| Forged seals; dependence on a hub | The short statements now name their condition, which is the network's size. |
| Failover from a frozen volume; revoked tokens; a member's memory | The program missed the promise, so the promise stayed, and P51, S704 and P725 track the bugs. |
| `verify` without members | The command falls back from the method to the function, and `publishing.md` says so. |
| `PUT /v1/custody`; error lists | The OpenAPI file now has the missing replies. Only `audit` reports the state `unconfirmed`, so the node's schema was right. |
| Columns of an import | The help uses the manual's spelling. Both are accepted. |

**Test.** None: these are sentences. The tests of the HTTP API check each reply against the OpenAPI file.
