# The archiver's inventory

## Problem

Testers found eleven ways in which [the archive](archive.md) lost data silently (L707 to L717), and several in which it called stored data expired (W708). The archiver had one position, which it compared with the store once. Readers took every absence for a decision.

## Choices

All options but the chosen ones were rejected by reasoning, and no speed was measured.

**Holes replace the position.** The archiver subtracts the stored and the excused rounds from the retained ones, and the newest rounds are only the last hole. A late mount, a deleted segment, an emptied bucket and a lost round then need no code of their own. Checking the previous segment before each write would have found only a loss at the end.

**Records are keys.** One list reads all of them, and no object is ever replaced. A manifest would need overwrites and a lock. Records are unsigned, because a host can always refuse. A record names its configuration, so a base cuts it like a segment. `--from-round` records only the holes that exist, so a segment that is lost later is not taken for omitted.

**An archive of release 0.6.0 gets `unexplained` records.** That release did not note which gaps were accepted. Reporting them would stop each such archiver at its upgrade, and accepting them would give a final `expired` for segments that a copy still has.

**The start is recorded after the first segment.** Until then it follows the floor. A record before it would have to move, and an archive with records and no segments could then not be told from one that has lost them all.

**A failed read defers a range that doubles.** A lost round costs a timeout, which is longer than a round. Passing a long run one round at a time would trail the floor. Retries halve the ranges, so each readable round is found.

**A survey checks up to 256 segments for up to 10 s, the newest first.** A window has 5,184 at the defaults, so checking all would delay each start and each `--once` by some 500 MB. The others count by their names until a later survey, which takes 100 minutes or more in all. The bytes of entries are not read back.

**An expired gap still ends the process,** as the manual promised, but only after the retained rounds are stored. A service that restarts therefore loses nothing more.

## Wrong guesses

A model tester attacked the first version on real processes. `flaw_test.go` has the cases.

- A segment that was damaged, or lacked an entry that spans rounds, was known only in memory, so a restart counted it by its name. A `flawed` record now has it checked at each start. The check reads the indexes, which also shows the entries that it lacks: a retained one is stored again, and an expired one is a gap.
- A mount between the first survey and the first segment put a later start record on the real volume. The store is now listed again just before that record, and only the lowest start record counts.
- A `--from-round` that stayed in a service accepted later losses too. It is now applied once.
- Never replacing an object also ended the repair of damaged updates. They are now compared, and reported.
- A new archive could store the start of an entry that then expired, and exit with a gap: 1 of 40 starts in my own run, and none of 300 after the fix.
