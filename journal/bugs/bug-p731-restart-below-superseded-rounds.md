# P731: After a restart, a node with superseded rounds above the chain ignored new rounds

Found by a model tester of the core. A hub stored rounds of a cut-off publisher, and restarted after the standby had taken over from a lower round. The median acceptance at all members rose from 0.09 s to 1.13 s until the chain passed the superseded numbers.

## Cause

Confirmation took every number up to the highest stored one for archived, and left it to backfill. Only `ChainRewound` lowered that bound, and the header that is loaded at the start raises none.

## Fix

The bound never exceeds the chain's height. That has no cost.

Test: `TestNodeThatRestartsBelowSupersededRoundsActivatesNewOnes`.
