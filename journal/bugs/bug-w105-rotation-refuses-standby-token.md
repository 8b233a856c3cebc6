# W105: a key rotation gave a standby's valid token 401

## Found

A model tester showed it on real processes, in 7 of 7 rotations. The chosen token of a running standby got 401, which is final, for up to a second.

## Cause

The leader kept the standby's announcement under the old key. Once the standby had the new key, that announcement made its token seem recorded under the new one.

## Fix

The leader deletes the announcement of a node that lacks the current key, so the token gets 503 until its new entry is committed. The tester's script then showed no 401.

## Test

`TestAnnouncementUnderARevokedKeyMakesNoTokenUnknown` fails without the fix.
