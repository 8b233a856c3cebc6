# P11: reads failed while data arrived at the full rate

A model tester found this bug.

## How it showed

Four reads of 20 MB shared 5 Mbit/s, and about 105 columns had a source. One or two failed as `unavailable`.

## Cause

Once any column had no source, the timeout ran although the other columns' queries were only waiting for the downlink.

## Fix

A read fails only if, from half of the timeout on, so many columns had no source that it cannot complete.

## Cost

On a busy link, an unavailable round is reported later.

## Test

`TestReadThatCanDecodeWaitsForTheDownlink` failed before the fix.
