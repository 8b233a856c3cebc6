# W106: a rotation revokes the token of a standby of 81e0f60 (open)

**Found by** a model tester, on real processes, in 2 of 2 runs.

**How it showed.** A running standby of 81e0f60 got the new key after the upgraded leader. Its valid token was revoked, and so was its next one, until it was upgraded.

**Cause,** by reading. Without the key, 81e0f60 signs a plain member's record, so `isFormerPublisher` holds.

It has no fix or test yet.
