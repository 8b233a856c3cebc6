# L260: A seal does not wait for honest offers beyond the allowance

**Trigger.** Honest members offer more custody, without the stake for it, than the [allowance](../decisions/claimed-custody.md): at least 8 custodians per column, and 125 among 6,000 members. They are cut off during a round, which is sealed without them. If they later are most of the surviving half, the round is lost, although promise 5 as worded covers it. No run has shown the loss.

**Cause.** The fix for silent claimants (d63e0aae) cannot tell them from honest ones. Release 0.5.0 waited for both, and so could be stalled but kept the promise. The publisher reports `offers_exceed_allowance`, but a warning is no fix.

**Options.** Offers beyond the allowance could need the registry's consent before they are advertised, so that they make nobody a custodian. Or the tally returns to the majority of all custodians until that is built.

**Also open.** Below about 300 members, a silent fifth can still stop seals.

**Test.** `TestSealWaitsForHonestOffersBeyondTheAllowance` is an expected failure.

**Closed.** The allowance is deleted, and a seal needs the majority of all custodians again. `TestSealWaitsForHonestOffers` is a plain test. That brings back the stall by silent claimants that 0.5.0 had, as **H261**, with `TestFifthOfTheMembersStopsNoSealWithAnyOffer` as its expected failure.

**H261 is closed** by [the registry's consent](../decisions/claimed-custody.md).
