# H21: many gaps prevented a rotation

**Found by** a model tester, who made 2,080 of the permitted 4,096 gaps with a restart loop. A key rotation or committee replacement then suspended publishing and failed.

**Cause.** An update had at most 128 KiB, and the largest base checkpoint takes 256 KiB in base64.

**Fix.** An update may have 512 KiB. The operator's own changes are limited to 96 KiB before anything is signed, and the largest base fits into the rest. A reply with several updates keeps the old limit.

**Cost.** Nodes and clients of earlier releases refuse an update above 128 KiB, so they must be upgraded before a rotation with about 2,000 gaps or more.

**Test.** `TestLargestBaseFitsAnUpdateAndItsReply` fails with the old limit.

The [reproducer](../runs/reproducers.md) uses a short retention, so that the spacing of [W35](bug-w35-gap-overflow.md) lets it reach 2,080 gaps.
