# P220: four stuck pages delayed every page of old rounds

**Found by** a model tester, from the author's hint. It was shown with a mock source only.

**Trigger.** Four or more subscribers wait at an old round whose index is unreadable. Any other page of old rounds then waited for up to its whole timeout of 40 s, also one that passes the lost round with `from_round`.

**Cause.** Every page that started 128 rounds before the checkpoint took one of four slots for its whole duration. The slots exist to bound the memory of long segments of headers.

**Fix.** Only a segment of over 256 rounds takes a slot. The first walk leaves anchors, so repeated pages need none.

**Test.** `TestSubscribersAtAnUnreadableRoundBlockNoOtherPage` failed before the fix.
