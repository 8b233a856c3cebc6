# W63: a retry across the upgrade from 0c6ec55 warned of reduced durability

**Found by** a model tester, on real processes, as an effect of the fix of [L7](bug-l7-retry-hides-reduced-durability.md).

**How it showed.** The former standby answered each retry of a fully durable submission after 5 s, and with the warning.

**Cause.** It searched for the seal of a round from before seals.

**Fix.** Such a round needs no seal. If its acknowledgement did warn, the former leader writes that into the chain with its keys.

**Cost.** None.

**Test.** `TestRetryOfARoundFromBeforeSealsHasTheDurabilityOfItsAcknowledgement` fails without the fix.
