# The reproducers after the redesigns

The scripts that show the bugs of 81e0f60 are kept outside this repository, with [their earlier changes](reproducers.md) applied.
`reproducers.patch` of 754bae65 adapts them to the launch, the one operator's token, retries by key, reserved versions and receipts; `patch -p1 -E` applies it in a copy of their directory.
A model tester wrote it, and another model read it for strictness. No case is retired, and the mocks only follow the regrouped packages.

## Changes

| Cases | Why | Change |
|---|---|---|
| All that create a network without `devnet`, and H3 | Every chain starts with a launch. | They run `network launch` once no voter is silent. Their publishers share one token. |
| All that register nodes with a higher `group_count` | An offer needs the registry's consent. | `registry add` has `--group-count=128`. |
| All | `publish` stores its keys. | Each case has its own cache directory. |
| W13, W14, W46 | Only a key identifies a retry. | The submission and its retry have a key. |
| W39, H15, H22 | Versions are times. | They compare versions instead of expecting 1 or 2. |
| W20, H13 | Their interruptions no longer hit the command between storing and sending an update. | `strace` delays the rename of `updates.bin`, and the script kills the command then. |
| H28 | A registry change now needs 11 of 17 voters, so it is refused while 7 cannot write. | The change precedes the fault, while the publisher is paused. |
| W37, S3, S21 | They gave the standby a second operator's token. | W37 revokes at a standby whose file has another token, and also requires a valid new one. S3 restores a standby with the revoked token, and also tries it after a failover. S21 requires 401 for the standby's own token, before and after it becomes a member. |
| W6 | It mixed two programs. | All nodes stop, and the standby that missed the key and the revocation starts first. It runs `token confirm`, and requires the retry's acknowledgement only at the former leader (H83). |
| L17 | It waited for an acceptance by a seal alone. | It fails if the member ever accepts the round, and under 64 columns are served. |
| W3 | A skip now exits with 3. | That status counts as a claimed list too. |
| S11 | One of 653 edited documents passed. Without the launch's update, a document is still true beside `updates.bin`. | It verifies without that file, and in 16 processes instead of 4. |

W14, W37, S3, S21, W6 and L17 were not run on a program with their bugs. The adapted W20, H13 and H28 exit 1 at 81e0f60, the first two without the launch.

## Results

All runs used real processes on 11 cores of a shared 32-core machine, and omit the three slow cases: W15, H21 and `--permanent` of W32. No control was run.

| Run | Load average | Result |
|---|---|---|
| 134 cases at 3182f63b, 16 jobs | 110 to 220 | 133 exit 0. P10 exits 2. |
| 26 cases of the operator's commands at 01c38a65, 14 jobs | about 40 | All exit 0. |
| 134 cases at c42e83b2, 12 jobs on all cores | about 15 | 133 exit 0. L1 exits 2, because of [H100](../bugs/bug-h100-second-record-dropped.md). |

P10 failed in its setup, because of the load: it needs over 240 rounds with a row, and got 173. It passed unchanged in a separate run shortly before 01c38a65, with 468, and in an earlier run at 46f93252.

## Upgrades

`TestUpgradeOfStoredNetworks` and `TestUpgradeOfReleasedBinaries` in `e2e` pass for all four releases. The second ran at 3182f63b.
A script also upgraded 0.3.0, 0.4.0 and 0.5.0 on real processes with each of six faults, and then rotated both keys. The faults were several committees, an unsent registry, a suspended rotation, 12 kills during the migration, a voter that stays down, and a former leader with an empty disk. These checks found three bugs, all after 0.3.0:

- A former leader with an empty disk imported an empty token table, although the standby had the whole one (L40, fixed).
- Two publishers exchanged the term 76 times in two minutes while the import was unconfirmed (fixed).
- Only the former leader's disk has the retry keys, so another publisher answers their retries with 503 for up to 75 minutes (H83, open).

A new node or client names the protocol version of each of the four releases, and 0.4.0 and 0.5.0 name the new one. 0.2.0 and 0.3.0 only report that they cannot connect.

At b900d387, with consent, the namespace index and outage reports, all 134 cases that are not marked slow passed in one run.
