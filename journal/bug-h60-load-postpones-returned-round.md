# H60: steady load postponed the read of a returned round

## Found

A model tester showed it on real processes, with 4 small submissions a second. 65 s after a lost round had returned, its token and equal bytes with a new key still got 503. It was a regression of the last fix for [H38](bug-h38-intact-disk-awaits-lost-round.md), and was never released.

## Cause

The chain is read again only while the queue is empty, which it never was.

## Fix

Once a probe of a lost round succeeds, new submissions get a retryable 503 until the queue has drained. That costs about two rounds, or the time that a large queued submission needs.

## Test

`TestReturnedRecordIsReadUnderSteadyLoad` fails without the fix.
