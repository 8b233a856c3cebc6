# W701: overlapping reads corrupted a gateway's cache

Two model testers found this with plain range reads and pages at a healthy gateway. It served wrong bytes with status 206, gave alt-DA's final 404 for acknowledged entries, omitted entries from lists, and crashed.

**Cause.** The cache downloads the span from the first to the last uncached cell. If that span crossed the end of a row and had fewer than 64 cells, `Request.DecodePayload` got a part that its comment excluded and nothing checked. It joined whole rows of the requested columns, so the bytes were shifted, and the cache kept them as verified.

**Fix.** `DecodePayload` addresses each cell by its row and column, so it is right for every extent, and it fails if the request does not cover the extent. The reports proposed to request all 64 data columns for such a span. That would have kept the restriction, and downloaded up to 32 times the needed cells.

**Cost.** None. The same cells are requested as before.

**Tests.** `TestCachedReadsEqualThePublishedBytes` compares seeded overlapping ranges with the published bytes, with evictions and withheld columns. `TestDecodePayloadReturnsThePartOrAnError` covers the function. Both failed before the fix.
