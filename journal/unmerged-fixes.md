# Findings that were left unmerged

The fixes of W70 to W77 and H53 are merged, and each has its own file.

Two more findings have no fix and no test yet:

- Removed and never-registered nodes sample rounds but stay `pending`, as at 81e0f60, and their status blames the publisher.
- On 2 cores of a busy machine, the package `e2e` exceeded Go's timeout of 10 minutes, and its flood test reached 123 of the 128 connections that it requires.
