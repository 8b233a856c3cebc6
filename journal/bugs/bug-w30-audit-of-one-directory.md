# W30: one bootstrap node could make `audit` pass

A model tester found this bug.

## How it showed

A bootstrap node omitted the records of three stopped members. 14 of 54 audits passed while nothing could be sealed.

## Cause

The audit used one node's directory if that had over half of the records.

## Fix

It merges the directories of two nodes, and of a third if registered members still have no record. The later sources can be any members, so a sole bootstrap node does not decide either. Reads keep one source, because they download again when a column has no custodian.

## Cost

An audit downloads up to 2.4 MB more of records at 6,000 members.

## Test

`TestAuditCoversAMemberThatTheBootstrapNodeOmits` failed before the fix.

Since [H35](bug-h35-one-member-blocks-seals.md), three stopped members only reduce durability. The reproducer now stops 5 of 16, so that again nothing can be sealed.
