# W140: a round from before seals was `unavailable` while it awaited receipts

**Found by** a model tester on real processes, after upgrades from 0.2.0 and 0.3.0. It was never released.

**Trigger.** A member has the columns and samples of an uncertified round from before seals, and no publisher is up.

**Cause.** Such a round records its sampling only with its verdict, and only that record ended the deadline.

**Fix.** The start of the search for receipts ends it too, so the round is `pending`. It still shows no `sampled_at`, and a restart samples it again: the store's listing does not say whether a sampled round needs a seal.
