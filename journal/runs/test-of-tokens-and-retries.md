# A test of the token log and of retries by key

A model tester who wrote neither read both designs against promise 6, and then tried single faults. Real runs had 7 to 9 processes on loopback, the SHA-256 scheme and rounds of 1 s, on a busy host. No speed was measured.

## Finds

| Bug | Effect | Shown on | State |
|---|---|---|---|
| [S40](../bugs/bug-s40-empty-base-revives-token.md) | `--base-round none` lost valid tokens and revived a revoked one. | Processes | Fixed |
| [S41](../bugs/bug-s41-new-log-revives-token-file.md) | A new log revoked a new reset, and revived a token file. | Processes, simulation | Fixed |
| [S42](../bugs/bug-s42-superseded-reset.md) | The publisher key could apply a superseded reset. | One replica | Fixed |
| [S43](../bugs/bug-s43-revocation-after-a-reset-not-merged.md) | A recovery dropped a revocation between two resets. | Simulation | Fixed |
| [S44](../bugs/bug-s44-revocation-on-full-custody-nodes-only.md) | A revocation was confirmed on full-custody nodes alone. | Simulation | Fixed |
| [L40](../bugs/bug-l40-import-ignores-the-standby.md) | An upgrade from 0.3.0 dropped the standby's tokens. | Processes, by another tester | Fixed |
| [W120](../bugs/bug-w120-reset-overwrites-a-pending-token.md) | A second reset overwrote a pending token. | Unit test | Fixed |
| [H80](../bugs/bug-h80-import-flaps-the-term.md) | The term changed every 1.5 s during an import. | Processes, by another tester | Fixed; now about twice in 12 intervals |
| [H81](../bugs/bug-h81-publish-needs-writable-directories.md) | Publishing needed writable directories. | Processes | Fixed |
| [H82](../bugs/bug-h82-token-change-blocks-recovery.md) | An unfinished token change blocked a recovery. | Unit test | Fixed |
| [H83](../bugs/bug-h83-retry-keys-stay-on-one-disk.md) | A retry of 0.3.0 gets 503 after a failover. | Processes | Open |

## What held

- **Faults under load,** two runs of three minutes after the fixes of S40 to S44. The faults were kills, pauses, wipes and restores of the active publisher, the wipe of both publishers with the full-custody node, wiped members, killed alt-DA servers and updates.
  One batcher used two alt-DA servers at random with short timeouts. One loop repeated `publish` with equal bytes and killed it at random. One created and revoked tokens, also the operator's, and two probed them.
  The lists equaled the 313 alt-DA replies and the 314 printed references, in order. None of 393 revoked tokens published, and no valid one got 401.
- **Alt-DA with reduced durability,** with all ordinary members down. Two puts got 503. After a wipe of the leader, a failover and a restart of the server, two more got 503 and made no copy. With the members back, the input got one commitment, also after another restart.
- **Upgrades** from 0.3.0, 0.4.0 and 0.5.0 with the standby first, which had missed two revocations. For the last two that included `revoke default`, and for 0.5.0 also a wiped leader. Each was followed by a failover. 0.2.0 kept its token after a launch; it had no idempotency keys.
- **A lost quorum:** the publisher and three full-custody voters were killed right after two revocations. The committee was replaced and the key rotated twice, the second time to an empty base. A wiped publisher with the revoked file then had the right tokens.
- **A read-only token file** refused `revoke default`, reported `token_file_refused` after a discard, and resumed after a reset.

## Judgments

Alt-DA's key merges equal inputs of one namespace for an hour. Each put still gets a commitment that returns its bytes, so a rollup loses nothing: its order is on the base chain. A program that counts alt-DA entries with `list` would see one entry for two puts. The protocol has no key, so a retry and a second put are the same request, and the manual says so.

A replacement of the operator's token that commits only after a key rotation yields a token that nobody can derive (read, not run). The old token is revoked as requested, and the 401 names the reset.

## Review of the changed tests

The entries of bf361d30 and 3fa6a69f were compared with the names of the deleted tests; the deleted bodies were not all read.

- Most deleted tests exercised tokens in rounds, snapshots, per-publisher tokens or deliveries, which no longer exist. Failover, wiped and restored disks, deposed publishers and timed-out creations have tests on simulated networks.
- Nothing tested that a base keeps the token log, which the deleted rotation tests had covered. The restored test found H82.
- The deleted `TestWipedPublisherWaitsForTheFormerLeader` and `TestStandbySendsTheTokensThatOnlyItsDiskHas` had covered L40. The importer's test has those cases again.
- The weaker answer to a retry of 0.3.0 is now the expected failure of H83.
- Keys that 0.4.0 or 0.5.0 wrote as aliases into a round that is lost within the hour remain untested and unprotected, as the author reported.
