# L710: a late list dropped an entry that spans segments

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** The bucket lists new objects late. An entry that started in the previous segment was left out with a warning.

**Cause.** The archiver asked a list about a round that it had just written, and took the absence for proof.

**Fix.** An entry is left out only if its first round has expired or is omitted on purpose. If that round was stored, the archiver stores the rest and reports the loss until it is accepted. A known object that a list lacks is read before it counts as missing.

**Cost.** Each known object that a list lacks costs one more read.

**Test.** `TestLateListLosesNoEntryAndRepeatsNoSegment`.
