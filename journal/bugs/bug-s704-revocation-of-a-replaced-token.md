# S704: a revoked token published again after snapshots and `token revoke default`

**Found by** a model that reproduced the documented limits on real processes. The only voter with the revocation returned after the operator's token had been replaced.

**Cause.** The publisher merged only revocations that the present operator's token had signed, because a replaced one may have leaked.

**Fix.** It also takes a voter's or publisher's revocation of a customer's token that one of the last eight replaced tokens has signed, if the customer's token is older than that replacement. It signs the entry again with its own token, so the replicas' rule is unchanged. If the lost changes have replaced the operator's token too, the publisher follows those replacements within the report, and treats each successor like the token from which it descends.

**Cost.** A hostile voter with a leaked operator's token can revoke the tokens from before the replacement, once.

**Limit.** The revocation waits in the term's memory while the publisher's file lacks the valid token, as after a reset.

**Test.** `TestRevocationOfAReplacedOperatorsTokenIsMerged` and `TestRevocationOfALostOperatorsTokenIsMerged`.
