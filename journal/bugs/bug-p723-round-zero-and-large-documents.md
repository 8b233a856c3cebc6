# P723: Round 0 gives 400, and `verify` refuses a large document

Open. A model tester found the first on real processes, and a model found the second by reading.

`GET /v1/rounds/0/columns/1` answers 400 `bad_request`, although the manual promises 404 `unknown_round`. `verify` refuses a valid document of over 256 MiB, which a submission of about 7,000 rounds has.

## Cause

`parseRoundID` in `internal/node/api` accepts only numbers from 1. `readDocument` in `cmd/colonnade` reads the whole document into memory, and so limits its size.

## Test

`TestColumnOfRoundZeroIsUnknown` is expected to fail. `TestGuardsOfIsolatedNode` requires 400 for `/v1/rounds/0`, so a fix changes it too. The large document has no test, because it is too expensive to build.
