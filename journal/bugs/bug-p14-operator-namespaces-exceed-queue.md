# P14: The operator's namespaces exceeded the queue limit

A model tester showed this on real processes. Twelve namespaces queued 45.8 MiB with `max_queue_mib = 4`.

## Cause

The operator counted as one share, but each of its namespaces got that share.

## Fix

All namespaces without a customer's token use one share together.

## Test

`TestOperatorsNamespacesHaveOneShare` fails without the fix.
