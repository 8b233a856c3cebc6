# Sharing rounds, and listing a namespace

## Problem

A 1 kB batch waited 212 s behind a 100 MB file, because data continued at offset 0 of the next round and so had to fill every round in between. Data could not be found without its reference.

## Where a submission continues

The alternatives were rejected by reasoning and not built.

| Option | Result |
|---|---|
| Small submissions before or after one spanning submission | Two large ones still cannot share. |
| A reference that lists its extents | It grows with the data, and rollups pay for its size. |
| Fragments in the index | A reader needs an extra read in each round, and neither `verify` nor the simulator has any payload. |
| **Fragments in the header** | 28 bytes for each spanning submission. References do not change. |

## Packing

Rows are encoded while submissions still arrive, so data is only appended. Shares are max-min fair over the whole round and can only fall, so a submission has at most one fragment per round. The last row stays free until the cutoff, for the index and late arrivals, and packing starts as late as the encoder allows. A submission that arrives after the other rows are packed gets at most that row.

Measured with real processes on loopback: `kzg`, a 12 s interval, 8 members, one full-custody node, `GOMAXPROCS=8`, and 1 kB every 0.27 s behind another token's 100 MB. One run each, on 32 cores at a load average of 54 to 79.

| Prover | 1 kB p50 | p99 | Worst of about 750 | 100 MB |
|---|---|---|---|---|
| `go-eth-kzg` | 7.30 s | 13.35 s | 13.84 s | 206 s |
| Vectorized | 6.52 s | 12.44 s | 12.57 s | 204 s |

## Listing

The index is in the payload, so the existing cell proofs make it complete. The hard part is a round on the chain that was never certified, such as the last before a crash: its data may not exist, and is published again. Reading it could block the list for 18 days, or list a duplicate.

A certificate for each round would decide that, but is several times the size of a header and an index cell. So each header has a bitmap of which of its 64 ancestors were certified, and only the others need a lookup. That a certificate does not exist has no proof, so a skipped round is reported to the caller. Listing 33 entries in 87 rounds took 0.09 s on loopback, process start included.

## Tokens

A token derived from the publisher key would work at a standby with no replication, but its revocation would not, and a key rotation would void it. Publishers therefore merge their tables, in which a revocation wins.

## Alt-DA ordering

The manual recommended concurrent requests. In `publishToAltDAAndL1` of `op-batcher`, each request has its own goroutine, which queues the L1 transaction as soon as `SetInput` returns; ethereum-optimism/optimism issue 18507 reports the dropped frames that follow. The server cannot repair that by ordering its replies, because the requests race on their way in too. The advice is now one request at a time.
