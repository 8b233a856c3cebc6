# H60: steady load postponed the read of a returned round

## Found

A model tester showed it on real processes, with 4 small submissions a second. 65 s after a lost round had returned, its token and equal bytes with a new key still got 503. It was a regression of the last fix for [H38](bug-h38-intact-disk-awaits-lost-round.md), and was never released.

## Cause

The chain is read again only while the queue is empty, which it never was.

## Fix

The first fix refused new submissions until the queue had drained, which caused [H62](bug-h62-large-submission-blocks-others.md). The chain is now read again whatever the queue holds.

## Test

`TestReturnedRecordIsReadUnderSteadyLoad` fails without the fix.
