# W734: A stuck backfill promised "about 1s", and a restart showed an all-clear

A model tester found these faults in the dashboard of a devnet.

| Fault | Cause | Now |
|---|---|---|
| A member that could download nothing said "about 1s left" for over a minute. | Without a measurement, the estimate assumed the downlink's rate. | After an interval without progress, and at least 6 s, `backfill_seconds` is 0 and `status` says that nothing is arriving. |
| A member that restarted while 8 of 12 nodes were dead showed green margins. | Margins presume that untried members are up. | For 45 s after a start, the page shows no good margin while a member is untried. |
| The seal margin was green without a quorum. | It counts only custodians. | The page shows none while the quorum is lost. |
| A member was shown the operator's remedies. | `quorum_at_risk` had one remedy for all roles. | Only a publisher names the commands. |
| The sticky caption hid the focused column. | The cells had no scroll margin. | They have one. |
| An uncertified round opened after 4 s, with a raw error. | The view waited for the search for the certificate. | It opens first. |

Three observations are as designed. `data_lost` returns only after repeated failures, because one can be this node's own link. A member that failed a spot check stays listed until it has passed several, which probably explains a recovered publisher that stayed listed for 3.5 minutes. `disk_low` needs 64 rounds, so that a network's first submission raises none.

**Cost.** None.

**Tests.** `TestBackfillWithoutAPeerEstimatesNoImmediateEnd` and `TestDashboardShowsNoUnfoundedMarginAndAwaitsNoCertificate`. The remedy and the scroll margin have none.
