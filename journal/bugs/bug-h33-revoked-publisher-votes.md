# H33: a key rotation turned the other publishers into voters

**Found by** a model tester (`tester3/rotation_seats_lost_publisher.py`).

**How it showed.** With three of four voters up and the standby lost, a rotation succeeded and no publisher was elected: "an election needs 4".

**Cause.** `ApplyRevocation` cleared `IsPublisher`, so the standby's seat counted. A publisher runs no voter, whichever key it has.

**Fix.** The record keeps `HasRevokedKey`, and one method, `CanVote`, decides for elections, seating, audits and the electorate of certificates.

**Cost.** None. Verifiers already accepted a revoked countersignature in an electorate, so no format changed. The record also needs the member's own signature, so a thief of the old key can remove no other seat.

**Test.** `TestPublisherWithARevokedKeyIsNoVoter`.
