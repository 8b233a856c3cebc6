# W17: A later small upload was listed before an earlier large one

A model tester showed this on real processes. A small upload began after the publisher had received all 20 MB of another, and was listed first.

## Cause

The sequence number was taken after the file's sync.

## Fix

It is taken at the end of the body. Each upload enters the queue only after its predecessor in the namespace has, or has failed.

## Cost and limits

An upload waits for the syncs of earlier ones in its namespace.

## Test

`TestSlowSyncKeepsTheOrderOfANamespaceAndDelaysNoOther` fails without the fix.
