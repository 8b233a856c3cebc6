# L29: `--base-round` signed a superseded header

**Found by** a model, on real processes.

**How it showed.** A deposed publisher was cut off from the members, but not from the operator. In about one of five attempts, `--base-round N` took its header, which made the acknowledged round N invalid.

**Cause.** The headers of that round came from the first node that had one.

**Fix.** They come from all members that answered the scan, most of which must reply. The certificate then decides, as before.

**Cost.** One more request to each of those members.

**Test.** `TestBaseRoundIsTheCertifiedHeaderWhicheverMemberAnswersFirst` fails without the fix.
