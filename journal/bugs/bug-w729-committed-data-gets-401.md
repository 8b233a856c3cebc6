# W729: committed data got 401 after a revocation

**Found by** a model tester that followed earlier leads, on real processes.

**Trigger.** A token is revoked while its entry is being published, and the term ends between the commit and the reply. The entry was listed, and its submitter got 401.

**Cause.** The end of a term clears all progress. The next term dropped the submissions of revoked tokens before it looked for them in the chain.

**Fix.** It looks in the chain first.

**Cost.** None.

**Test.** `TestCommittedSubmissionOfARevokedTokenIsAcknowledgedInTheNextTerm`.
