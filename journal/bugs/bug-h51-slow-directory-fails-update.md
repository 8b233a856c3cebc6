# H51: `network update` failed if the directory took over 3 s

**Found by** a model that ran `TestRotationDoesNotReuseTheKeyOfAFailedOne` with the race detector on a busy machine.

**How it showed.** No bootstrap node supplied the directory in time. At 6,000 members it has 1.2 MB, so a slow link fails every time.

**Cause.** The timeout for one member's answer also bounded that download. The probe of the `registry` commands had the same mistake.

**Fix.** After a failed download, both use a reader with the default timeout of 30 s.

**Cost.** On such a link, the first attempt is wasted, and a search for a missing header takes longer.

**Test.** `TestDirectoryMayTakeLongerThanThePollOfAMember`.
