# S11: `verify` accepted a false value under a repeated key

A model tester found this bug.

## How it showed

A document with a false `reference` before the genuine one passed.

## Cause

The comparison with the signed data kept only a key's last value, but people and other parsers may take the first.

## Fix

The document must also have as many JSON tokens as the one that is built from the signed data.

## Cost

None.

## Test

`TestBundleWithARepeatedKeyIsRefused` failed before the fix.
