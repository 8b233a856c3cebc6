# Open bugs with unmerged fixes

[`unmerged-fixes.patch`](unmerged-fixes.patch) has a fix, a test and a journal file for W70 to W77 and H53, and `git am` applies it. These fixes have had neither the full CI nor a tester, so they are not merged, and the bugs are open. They have no expected-failure tests.
The fix of W71 lets a lying member avoid some bans, which needs a review.

Two more findings have no fix and no test yet:

- Removed and never-registered nodes sample rounds but stay `pending`, as at 81e0f60, and their status blames the publisher.
- On 2 cores of a busy machine, the package `e2e` exceeded Go's timeout of 10 minutes, and its flood test reached 123 of the 128 connections that it requires.
