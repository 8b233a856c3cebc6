# What the manual keeps, and what the code explains

## Problem

`docs/` had 43,800 words in 28 pages (`wc -w`), against an aim of 24,000. Each fix had added its special case to a page, so the pages on the protocol listed exceptions before they explained a model.
`protocol.md` alone had 7,000 words, and most of its byte formats also stood on their types. No test read a document.

## Options

| Option | Result |
|---|---|
| Shorten each page in place | Not tried. It would halve pages that were already dense, and keep each format in two files. |
| Move the specification out of `docs/` as one file | Not tried. It only changes the count. |
| Give each detail to its owner | Chosen. `docs/` keeps the model and what users act on. A mechanism and its formats are in its package comment, flags in `--help`, and the API's fields in `openapi.json`. |

## Result

`docs/` has 20 pages and about 22,000 words. One `protocol.md` replaces seven pages, `lab.md` replaces four, and `reading.md` gathers what three pages said about reading.
The comments of 38 packages took what the code did not state yet. That text was moved, not derived from the code again; the tree plan and the limits were compared with their constants.

The cost is that a second implementation has no single specification. It starts from the table of formats in `protocol.md`, and from the test vectors. The last whole one is `docs/protocol.md` at b9d9c555.

A script listed the code spans of the old pages that no page, package comment, command or API description had. It showed that the first draft had lost the fields of `audit --json` and the Go client's methods, which were restored.

## Checks

`cmd/colonnade/manual_test.go` checks every link and anchor, the pages that source files name, the commands and flags of the examples, the problem codes and the version. Each test was seen to fail on a changed page.

A model ran the quick start, the setup of a network, an invitation, a custody offer, a batch, the gateway, an archive, an announcement and both key rotations, as the pages give them. All worked. Writing and running them found these defects:

- A build without a Git tag reported a commit or `(devel)`, which an announced upgrade counts as older than every release. `version.Number` is now in the source.
- The example network warns of reduced durability, which its page did not say.
- `openapi.json` called `configuration_version` a count of updates.
