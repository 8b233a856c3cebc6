# L728: many headers of one number kept custodians from storing an accepted round

A model listed this from the documents. It is what [L17](bug-l17-variant-limit.md) left, and was shown only in the simulator.

**Trigger.** A publisher gives most custodians four other headers of one number and term. It then gives a fifth to a quorum of voters and one member, forges the seal, and withholds the certificate. That member accepts the round, and the other custodians refuse it.

**Cause.** A node stored a header beyond the limit only with its certificate or its child. The receipts that a member needs for acceptance are as good as a certificate, but did not admit the header.

**Fix.** A node remembers the receipt set or the certificate by which it accepted each of its last 64 rounds. When it learns that one of them is equivocated, it sends that evidence in a `ProvenHeader`. Each receiver verifies it, stores the header beyond the limit, backfills its columns, and passes the message to six members. All repeat it with a backoff, for the members that were down. A header needs a quorum, so the voters' own limits bound these variants.

**What remains.** The evidence is in memory. It is lost if every node that has accepted the round stops before it learns of the equivocation, which otherwise takes seconds. By reading, 16 headers of 16 different terms also fill the limit, and are no equivocation, so nobody spreads the evidence then. Both would need voters that collect each other's receipts without a publisher, which was not built.

**Cost.** After an equivocation, each node sends about 7 KB, or a certificate, six times, and later once in up to 64 intervals. The message is in peer protocol 4.

**Test.** `TestCustodianWithManyOtherVariantsStoresAnAcceptedRoundWithoutACertificate` and `TestCustodianWithManyOtherVariantsStoresAnAcceptedRoundWithoutAReceiptSet` failed without the fix. They show the refusal at one custodian, and not the loss itself. `TestCustodianWithHeadersOfManyOtherTermsStoresAnAcceptedRound` is expected to fail.
