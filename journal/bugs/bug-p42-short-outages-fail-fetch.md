# P42: short outages failed a fetch on a slow link

**Found by** a model that traced the intermittent failures of `TestFetchRangeAtEveryBoundary` and `TestFetchSpansMoreRoundsThanOneHeadersRequest` on overloaded cores.
At 0.8 Mbit/s in virtual time, with an outage of 2 s every 10 or 25 s, a fetch of 7 MB failed with the same `unavailable`, from one mock node or four. The data was arriving all the while.

**Cause.** A download requests up to 96 rows ahead, and each part had a timeout of its own. An outage leaves all waiting parts without a responsive source, which starts their timeouts. They then wait for the downlink again, behind the other parts.
A second outage 15 s or more later made a part that still had no turn fail the whole download. A starved process sees its stalls as such outages.

**Fix.** A column of any part renews the timeout of all parts of that download.

**Cost.** A lost round is reported one timeout after the rest of the 96 rows has arrived, instead of one timeout after its request.

**Tests.** `TestFetchOnASlowLinkSurvivesShortOutages` and `TestFetchFailsOneTimeoutAfterTheLastProgressOfAnyPart` fail without the fix.
