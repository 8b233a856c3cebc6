# T4: flaky and doubtful tests

**Found by** models that ran the tests on a busy machine or read the journal.

| Test | Cause | Outcome |
|---|---|---|
| `TestProbesFollowAMessageWhileRetransmissionIsSlow` | One half relied on a sleep, and the other on a transient estimate. | It waits for an idle connection, and the second half is a test with given statistics. Both passed 60 of 60 runs, six at a time on two busy cores. The second fails without its rule. |
| `TestStoredTokenIsAdmittedWhileThePublisherStarts` | On a busy machine, the token's creation or its lookup reached the product's timeout. | It repeats a call only after that whole timeout. It passed 60 of 60 runs, twelve at a time, and fails if the lookup does not wait. |
| `TestHubThatClaimsAFastLinkLosesItsChildren` | Members try a late hub once more on purpose, and the test looked at one moment of one seed. | `TestSlowHubStaysWithoutChildrenAfterOneRetry` follows three more seeds for six rounds. In twelve seeds, the hub had no child from round 4 to round 8. |
| `thin_test.go` of `overlay` and `backfill` | None: they are deterministic. | Unchanged. |

**What remains.** `TestDialsToTemporaryCustodiansFitTheirLinks` holds in four of four seeds, but its own has the least margin: 3.54 sources against 3.5, and 94% of the handshake bound.
Two of the other tests in those files hold only for some seeds. One then lacks its six temporary custodians. In the other, a member keeps a healthy column for longer than 2 s, which was not traced.
