# W33: a range read returned the bytes of a second header

A model tester found this bug.

## How it showed

A publisher that was one of three bootstrap nodes showed clients a second header of a reference's last round. 11 of 30 range reads were wrong.

## Cause

A reference names only its first header, and any signed child was accepted. Only a whole read checks the digest.

## Fix

A range that ends in a later round needs that round's certificate, since voters certify one header of a round. Without one, the whole data is read and its digest selects the branch, among the variants of six nodes. `TestFetchRangeReadsOnlyItsCells` now certifies its rounds, and keeps its bound.

## Cost

Such a range takes one more request. Without a certificate, as for rounds of term 0, it downloads all of the data.

## Test

`TestRangeIgnoresAnUncertifiedSecondHeader` failed before the fix.
