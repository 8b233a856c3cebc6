# W41: the dashboard showed stale figures as current

**Found by** a model tester in Chromium, in seven cases.

| How it showed | Fix |
|---|---|
| An open round and the uptime looked current while the node was down. | The round's view says that the node does not answer, and the uptime is marked. |
| Rounds stayed green after a wipe or a failover, because only the newest two were read again. | The newest cached acceptance is read at each poll, and a change discards all older ones. Each is also read again after a minute. |
| A panel whose request failed froze without a mark. | It is dimmed and marked as out of date. An error page of `/metrics` no longer counts as a sample. |
| The sealing margin, a lower bound, was shown as an exact green 0. | It says "or more", and 0 has a neutral color. |
| Pending rounds gave "No accepted round yet". | They are counted. |
| A standby said that another publisher is active, but knew only of its lease. | It names the lease. |
| "Stored rounds are still served" stood under "Published data cannot be recovered". | The remedy speaks of this node's columns. |

**Cost.** About one more request a second for each visible tab.

**Test.** `TestDashboardShowsNothingStaleAsCurrent` covers the first five.
