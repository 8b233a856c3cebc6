# L728: many headers of one number keep custodians from storing an accepted round

A model listed this from the documents. It is what [L17](bug-l17-variant-limit.md) left, and is open. No fix has been tried.

**Trigger.** A publisher gives most custodians four other headers of one number and term. It then gives a fifth to a quorum of voters and one member, forges the seal, and withholds the certificate. That member accepts the round, and the other custodians refuse it.

**Cause.** A node stores a header beyond the limit only with its certificate or its child. The receipts that a member needs for acceptance are as good as a certificate, but do not admit the header.

**Test.** `TestCustodianWithManyOtherVariantsStoresAnAcceptedRoundWithoutACertificate` is expected to fail. It shows the refusal at one custodian, and not the loss itself.
