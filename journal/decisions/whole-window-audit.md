# An audit that fails on loss

## Problem

With two acknowledged rounds unrecoverable, `audit` exited 0 nine times of nine. Eight cells per member rarely touch a given round, and a round that was found changed no exit status.
It also counted the registry's committee, and called the quorum safe while an older committee was acting and had lost its own.

## Finding lost rounds

Ten minutes on 25 Mbit/s are 1.9 GB, or 14 kB for each of 129,600 rounds. The sizes below are computed.

| Option | Bytes | Finds |
|---|---|---|
| Decode one row of every round | 22 GB | Everything |
| Every member's inventory as a bitmap | 780 MB, and 6,000 nodes read all their indexes | Loss that nodes know of |
| Inventories as runs, until each column has three claims | A few MB from a few hundred members. Only deficient rounds are asked of everyone. | The same |
| That, and the header and one cell of every round | 0.7 GB more | Also unnoticed damage, with probability above 1/2 for each lost round, and 1 if every copy is damaged |

The third is so cheap that every audit does it, which is how a known loss fails a plain audit. `--all-rounds` adds the fourth. A smaller window spends the same budget on more cells per round,
until a lost round passes with probability 1e-5. A cell that fails also makes its custodians notice the damage, so their inventories converge on the truth.
Inventories are only an upper bound: a member that sends none counts with what it advertises, and a false claim meets the spot check.

`BenchmarkAuditOfAFullWindow` runs the real reader in the simulator against modeled custodians: 6,000 members of which 600 are down, 40 full-custody nodes, 129,600 rounds of 48 rows,
and a client on 25 Mbit/s. It named both lost rounds in 361 virtual seconds (one run). The custodians' disk time and the download of the directory are not modeled.

On real processes (22 nodes, loopback, `sha256`), one bit was flipped in all 416 copies of a round's columns. `--all-rounds` named it in 0.6 s, and the next plain audits did too.
A first attempt damaged running nodes one after another, and the round stayed readable, probably because they repaired each other meanwhile. The nodes had to be paused.

## Margins

The acting committee is that of the newest term. It comes from the registry if the hashes match, else from the newest proof, else from a certificate. Without it the state is `unknown`, never `safe`.

The sealing margin is the 64th largest of the columns' margins. In a 20-member network that bound is 0 with everyone up, so the spare held columns decide `at_risk` as well.
With 7 of those members killed, 72 columns were held and all three margins were at risk. A reseat then raised the election margin from 1 to 5.

Registry commands dial candidates in the order of their rank until 255 answer. A registry of up to 255 members keeps its default committee until the first `--reseat`:
a member has no record before it is added, so reseating on `registry add` would never seat the newcomer.

## The index in the offline proof

`verify` passed a reference with another file's digest. The document now holds the cells of the last round's whole index, since entries have no fixed offsets: 2.8 kB for a small index.
Accepting documents without them, with a warning, was rejected because a forger can strip the cells. Earlier documents need `--rounds-only`.
