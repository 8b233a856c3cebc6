# Guards against operators' mistakes

## `init` and the network file

After a power loss `config.toml` was empty and the node started on the defaults. `init` now syncs every file, and writes the configuration last.

| Option for the network file | Result |
|---|---|
| Always run from a copy | Breaks the documented setup: a bootstrap entry needs the public key that `init` prints, so the first nodes' copies would list none. |
| Refresh the copy from the original at each start | An old download would silently overwrite a newer file in the data directory. |
| Run from the copy, unless the file has no bootstrap node yet | Kept. Those first nodes fall back to their copy if the original is lost. |

## Harmful registry changes

The thresholds follow the promises where there is one: half of a column's custodians, 64 columns, a quorum of the old committee. For a rise of custody there is none, and
records do not state disk sizes. A limit in bytes would let the same typing error pass on a network with small rounds. A factor of 4 lets 256 become 1,024 and catches an additional digit
in any stake from 106 to 1,023. A long import of members that have not started is only a warning, because the old committee keeps working until the new one has a quorum.

A dry run of an import takes 0.27 s for 6,000 members and 4.9 s for 100,000, offline, at a load average above 40 on 32 cores (one run each).

## A public key in place of a node ID

Both are 32 bytes in hex, and the format of neither could change. A value whose SHA-256 is a known node ID is refused. For a new member nothing is known, but every
public key is a point of the prime-order subgroup, and only 1 in 16 hashes is (347 of 6,000 and 6,222 of 100,000 random values). Checking only that the point is on the curve would flag 1 in 2.

`init` now draws keys until the node ID is not such a point, so new identities are never flagged. Older ones can be, so a refusal needs a majority of the new IDs, and `--yes` overrides it.

## Spreadsheets

67 variants of a member sheet with a total row (delimiters, encodings, titles, number formats) gave 54 equal results and 13 refusals that name the cause, and no misreading.
A row is a total if it has no node ID and is labeled so, or is last and equals the sum. Skipping every row without an ID would silently drop a member whose ID is missing.
