# W16: Equal submissions were taken for retries

A model tester showed this on real processes. Five concurrent `publish` commands with equal bytes all succeeded, and one entry was listed. After a failover, any bytes of the last hour counted as a retry, as did those under a caller's key of 26 base-32 characters.

## Cause

Content matched even while the first submitter still waited. Only the ledger knew of deliveries, and generated keys were recognized by their form.

## Fix

Content matches only a submission or acknowledgement that no other request waits for or has got. Clients mark their keys with `Idempotency-Key-Generated`. Deliveries, and the generated keys of retries, go to the other publishers within two seconds, and into the spare bytes of a later round.

## Cost and limits

Without a caller's key, a retry and a new submission are identical requests. So equal bytes still count as a retry after any request for them has failed, and if the publisher's disk is lost before a delivery has left it.

## Regressions

A model tester then showed three failures of this fix on real processes.

- A retry after a link fault was published twice, because a dead connection looks like a waiting request for 15 to 30 s, or longer behind a proxy. A probe of the connection would only reach that proxy.
  Equal bytes now join a waiting request again, unless it has a caller's key. A client that can reread its data says so, and gets `taken_by_retry`. If it is alive, it resubmits under a key that matches no content; if it is dead, nobody does. That costs concurrent equal submissions a second upload.
- The generated keys of 81e0f60's clients counted as callers' keys. Their form decides again if the header is absent, and new clients always send it.
- A restart merged queued equal submissions. Those now have keys that match no content.

A model tester then found two duplicates that `taken_by_retry` caused. `alt-da` resubmitted for a batcher that had given up unnoticed, so resubmitting is now an option that only `publish` sets. And a proxy delivered a failed request after its retry, so the request that began first by its client's clock is now the one that resubmits. `TestDefaultCallDoesNotOfferToResubmit` and `TestFailedRequestThatArrivesAfterItsRetryCausesNoResubmission` cover them. A retry from another host whose clock is behind the first call's start can still be published twice, while the first connection seems to wait.

Concurrent equal requests of other clients share one entry, as at 81e0f60, since the second is exactly the retry above. A retry can still be published twice if its first request had itself been resubmitted, and then lost its connection unnoticed.

`TestRetryIsPublishedOnceWhileItsFirstRequestSeemsToWait` and `TestUnmarkedGeneratedKeyDoesNotHideARetry` show the first two. `TestConcurrentEqualSubmissionsAreEachPublished` now uses the Go client and the API, and `TestConcurrentEqualSubmissionsWithoutKeysAreEachPublished` is expected to fail.

## Review

No fix is possible without a caller's key. In each row, the publisher has the same inputs in both runs, and the runs require opposite answers.

| Inputs | Run that requires one entry | Run that requires two |
|---|---|---|
| A second request with equal bytes and no key arrives while the first connection is open. | The first client's link has failed, which TCP has not reported yet, and it retries. | Two clients submit the same bytes. |
| A successor reads a committed round without a delivery, and gets equal bytes under a new generated key. | The publisher died just before its reply, and the user repeats `publish`. | It died just after its reply, and the user publishes the same bytes again. |

Promise 6 decides for one entry, and the bytes are stored in both runs. Recording the delivery before the reply moves the second row's instant, and then publishes real retries twice. Requiring a key would break the programs that follow the docs of 81e0f60.

A second model checked this argument, and found that it holds.

## Failed attempt

A build counted each delivery among the required bytes of `countUnpackedBytes`, so that it gets a row on an idle network. It was compared with the unchanged product on real processes, with an interval of 1 s. A sole publisher was killed and wiped after a reply, and then got the same bytes without a key.

| Measurement | Unchanged | Attempt |
|---|---|---|
| Killed 0 or 1.2 s after the reply | Taken for a retry | Taken for a retry |
| Killed 3 or 6 s after the reply | Published again | Published again |
| Growth of a full-custody store for four sparse submissions | 2.39 MB | 2.39 MB |

The attempt changed nothing, because the product already writes that row. `getReservedBytes` reserves room whenever the token table has an entry, and it always has the operator's token. Only a publisher without a token, as in the unit tests, leaves the round empty. The remaining interval is `deliveryRecordDelay` and the next round's commit. The attempt was dropped.

## Test

`TestConcurrentEqualSubmissionsAreEachPublished`, `TestLaterRoundTellsASuccessorOfDeliveriesAndGeneratedKeys` and `TestStandbyLearnsOfTheLastDeliveryWithoutAFurtherRound` fail without the fix. `TestEqualBytesAreANewSubmissionAfterTheLossOfADelivery` is expected to fail.

Three of 40 sweep seeds, such as 610040, then reported a repeated retry. In the lab, each publisher has a submitter of its own, and both send the same bytes without a key. One got its reply, so the other's request was rightly a second submission. The lab now treats those replies as lost, which keeps its requests and its check unchanged.

## Closed

[Only a key identifies a retry](../decisions/retry-keys.md) now, and the checkpoint lists the rounds with full durability. That replaces the mechanisms above.
