# S22: concurrent reads took a member to 1.3 GB

A model tester found this bug.

## How it showed

250 anonymous reads of 1 MB raised the memory of a member with 64 columns from 44 MB to 1,286 MB.

## Cause

A request for one row kept slices of whole stored columns while it waited for peers. Small reads were also exempt from the limit on concurrent parts.

## Fix

The requested rows are copied. Beyond the shared buffer, small reads need one of 32 tokens of their own. As for large reads, a token returns after 2 s, so that unavailable data blocks nobody.

## Cost

Small reads queue once the buffer is full.

## Test

`TestRequestForOneRowKeepsNoOtherStoredRows` and `TestConcurrentSmallReadsRequestBoundedRows` failed before the fix.
