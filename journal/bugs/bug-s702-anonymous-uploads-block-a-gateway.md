# S702: a caller without a valid token blocked all submissions through a gateway

**Found by** a model that reviewed the design, on real processes.

**Trigger.** 1,100 slow uploads to `POST /put` with an invented token. Every customer got `too_many_submissions`, while the gateway was ready.

**Cause.** The key of an alt-DA input is its digest, so the gateway received the input, in one of its 1,024 slots, before a publisher had seen the token.

**Fix.** The gateway has the publisher check each token first, and keeps an acceptance for a minute. See [the admission of submissions](../decisions/admission-of-submissions.md).

**What failed.** Concurrent requests first shared one check. A model tester showed that a later one then failed with the first one's timeout, so each now has its own. Another kept out unseen tokens with 2,600 random ones, because the excess of checks was refused. It now waits (`TestInvalidTokensDoNotKeepOutTheFirstRequestOfAValidOne`).

**Cost.** One further request to the publisher for each token and minute.

**Test.** `TestEachRequestWaitsItsOwnTimeoutForTheCheckOfItsToken`, `TestUploadsOfOthersDoNotKeepOutACustomer`, `TestPublisherAndGatewayAnswerSubmissionsAlike`.
