# L720: Slewed clocks expired rounds early

Found by a model tester of outside assumptions, in an emulated machine whose clock ran 8.33% fast, as under chrony. An entry expired after 192 s of a window of 200 s.

## Cause

Ages came from Go's monotonic clock, and Linux applies frequency adjustments to `CLOCK_MONOTONIC`.

## Fix

The node's event loop measures what that clock gains on `CLOCK_MONOTONIC_RAW`, and passes the sum as `core.Clock.Slew`, which uptime leaves out. A slow clock is not corrected, because the raw one can be fast too. Both clocks are read by system calls, so that nodes in virtual time see no slew.

The cost is three system calls per 100 ms while the node is active.

Tests: `TestSlewedClocksPruneNothingEarly` and `TestMeterAddsUpGainsAndIgnoresLosses`. Only the emulated machine covers the system calls.
