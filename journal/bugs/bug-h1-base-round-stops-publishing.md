# H1: `--base-round` stopped publishing for good

**Found by** a model tester, on real processes. After `--rotate-publisher-key --base-round N` with two committed rounds after N, every checkpoint had 0 votes. Neither a restart nor another rotation helped.

**Cause.** `getCommittedContents` compared two checkpoints by pointer, but `GetBase` allocates on each call. So a voter applied the committed round of its replaced vote to the base, and refused every proposal that lacked that round.

**Fix.** The voter compares with `IsNewerThan`. Because `--base-round` now takes effect, the command first names the committed rounds that it gives up, and asks.

**Cost.** A script that uses `--base-round` needs `--yes`. That flag is the only change to the reproducer and to `TestRecoveryFromAMisusedPublisherKey`.

**Tests.** `TestVoterAcceptsABaseBelowItsCommittedRound` and `TestBaseBelowCommittedRoundsNeedsConfirmationAndResumesPublishing` fail without the fix.
