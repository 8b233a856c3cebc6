# W52: a restart replaced an offer by an older, refused `group_count`

**Found by** a model tester (`tester1/refused_count_overrides_offer.py`).

**How it showed.** `group_count` 32 was refused for lack of space. With a larger disk, an offer of 64 succeeded. After a restart the required count was 32.

**Cause.** A refused count was not recorded as applied, so each start took it for a new change.

**Fix.** Every offer records the configured count that it replaces. This costs nothing.

**Test.** `TestOfferReplacesAConfiguredCountThatWasRefused`.
