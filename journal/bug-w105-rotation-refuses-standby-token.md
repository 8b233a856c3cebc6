# W105: a rotation briefly refuses a standby's valid token (open)

**Found by** a model tester, on real processes, in 7 of 7 rotations. 81e0f60 has it too.

**How it showed.** For up to a second of a publisher key rotation, the active publisher answered the standby's chosen token with a final 401 instead of 503. Generated tokens passed.

It has no fix or test yet.
