# P723: Round 0 gave 400, and `verify` refused a large document

A model tester found the first on real processes, and a model found the second by reading.

`GET /v1/rounds/0/columns/1` answered 400 `bad_request`, although the manual promises 404 `unknown_round`. `verify` refused a valid document of over 256 MiB, which a submission of about 7,000 rounds has.

## Cause

`parseRoundID` accepted only numbers from 1. `readDocument` reads the whole document into memory, and so limited its size.

## Fix

Every route of a round answers 404 for round 0. `verify` reads a regular file of any size, unless its first 128 MiB are not the start of one JSON value. A pipe may be endless, so it keeps the limit, and the error says to pass a file.

## Cost

`verify` needs several times the document's size in memory, as `certificate` does.

## Test

`TestColumnOfRoundZeroIsUnknown` was the expected failure. `TestOnlyAPipedOrMalformedDocumentHasASizeLimit` uses a limit of 100 bytes. No valid document of over 256 MiB was built.
